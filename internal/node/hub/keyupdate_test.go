package hub_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"net"
	"regexp"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/transport"
)

// sender writes a client's TLS 1.3 records itself (RFC 8446, 5.2 and 7), since crypto/tls never begins
// a key update. Other libraries do.
type sender struct {
	conn     net.Conn
	secret   []byte
	sequence uint64
}

// connectSender returns a client whose reading half is still that of crypto/tls.
func (e *echo) connectSender() (*sender, *tls.Conn) {
	var keyLog bytes.Buffer
	e.config.KeyLogWriter = &keyLog
	e.smallBuffer = true
	client, _ := e.connect(nil)
	secret, _ := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog.String())[1])
	if client.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		e.t.Skip("this processor prefers another cipher")
	}
	return &sender{conn: client.NetConn(), secret: secret}, client
}

func (s *sender) derive(label string, size int) []byte {
	label = "tls13 " + label
	key, _ := hkdf.Expand(sha256.New, s.secret, string([]byte{0, byte(size), byte(len(label))})+label+"\x00", size)
	return key
}

func (s *sender) record(kind byte, content ...byte) error {
	block, _ := aes.NewCipher(s.derive("key", 16))
	aead, _ := cipher.NewGCM(block)
	nonce := s.derive("iv", 12)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^s.sequence)
	s.sequence++
	header := []byte{23, 3, 3, 0, byte(len(content) + 1 + aead.Overhead())}
	_, err := s.conn.Write(aead.Seal(bytes.Clone(header), nonce, append(content, kind), header))
	return err
}

func (s *sender) data(content ...byte) error { return s.record(23, content...) }

// updateKey asks the other side to update its key too. The message goes in two records, pause apart.
func (s *sender) updateKey(pause time.Duration) error {
	_ = s.record(22, 24, 0)
	time.Sleep(pause)
	err := s.record(22, 0, 1, 1)
	s.secret, s.sequence = s.derive("traffic upd", sha256.Size), 0
	return err
}

func TestAFrameSurvivesAKeyUpdateThatComesInPieces(t *testing.T) {
	s, client := newEcho(t).connectSender()
	_ = s.data(0, 0, 0, 2, 'h')
	_ = s.updateKey(50 * time.Millisecond)
	_ = s.data('i')
	expect(t, transport.NewConn(client, maxFrame), []byte("hi"))
}

// TLS answers each of them by itself, so they pass by the limits on unsent frames.
func TestUnreadAnswersToKeyUpdatesAreBounded(t *testing.T) {
	effort.Medium(t)
	e := newEcho(t)
	s, _ := e.connectSender()
	_ = s.conn.(*net.TCPConn).SetReadBuffer(256 << 10)
	// One large echo closes the client's window first. Thousands of tiny answers would overrun its buffer while the
	// window is open, and Linux 6.18 then drops their acknowledgements too, so that neither side can send.
	const piece = 128
	_ = s.data(binary.BigEndian.AppendUint32(nil, maxFrame)...)
	for range maxFrame / piece {
		_ = s.data(make([]byte, piece)...)
	}
	await(e.taken.Load)
	_ = s.data(binary.BigEndian.AppendUint32(nil, maxFrame)...)
	for i := 0; s.updateKey(0) == nil && s.data(0) == nil; i++ {
		if i == maxFrame/2 {
			t.Fatalf("the hub still takes key updates after %d", i)
		}
	}
	e.expectService()
}
