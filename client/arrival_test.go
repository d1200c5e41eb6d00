package client_test

import (
	"crypto/tls"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
)

func TestANodeSaysThatAnUploadIsArriving(t *testing.T) {
	effort.Long(t)
	r := startRig(t)
	secured, _, err := transport.Dial(t.Context(), r.Address(r.leader), transport.ClientProtocol, r.profile("bank1").WriterKey)
	r.check(err)
	conn := transport.NewConn(secured, protocol.MaxReplySize)
	defer conn.Close()
	r.check(secured.SetDeadline(time.Now().Add(30 * time.Second)))
	conn.Send(call(protocol.KindAbridge, 1, protocol.Raw(nil)))
	must(conn.ReadFrame())
	go trickle(secured)
	data, err := conn.ReadFrame()
	r.check(err)
	if frame := must(protocol.ParseFrame(data)); frame.Kind != protocol.KindReply || frame.Call != 0 {
		t.Errorf("it says %+v", frame)
	}
}

// trickle sends the start of a long frame, until the connection ends.
func trickle(conn *tls.Conn) {
	for _, err := conn.Write(binary.BigEndian.AppendUint32(nil, 100_000)); err == nil; _, err = conn.Write([]byte{0}) {
		time.Sleep(10 * time.Millisecond)
	}
}

// A deepBuffer takes all that is written at once, as a proxy may.
type deepBuffer struct {
	net.Conn
	held chan []byte
	done chan struct{}
	end  func()
}

func bufferDeeply(line net.Conn) net.Conn {
	b := deepBuffer{Conn: line, held: make(chan []byte, 1000), done: make(chan struct{})}
	b.end = sync.OnceFunc(func() { close(b.done) })
	go func() {
		for {
			select {
			case bytes := <-b.held:
				_, _ = line.Write(bytes) // the reader meets any error too
			case <-b.done:
				return
			}
		}
	}()
	return b
}

func (b deepBuffer) Write(bytes []byte) (int, error) {
	select {
	case b.held <- slices.Clone(bytes):
		return len(bytes), nil
	case <-b.done:
		return 0, net.ErrClosed
	}
}

func (b deepBuffer) Close() error {
	b.end()
	return b.Conn.Close()
}

// sayArriving has the fake nodes do as real ones while a frame arrives in pieces, for so long.
func (f *fakes) sayArriving(limit time.Duration) {
	pieces := map[*fakeConn]uint64{}
	for range limit / protocol.ArrivalInterval {
		f.change(func() {
			for _, c := range f.conns {
				if before, known := pieces[c]; known && before != c.Pieces() {
					(&fakeCall{fakeConn: c, fakes: f}).reply(protocol.Raw(nil))
				}
				pieces[c] = c.Pieces()
			}
		})
		time.Sleep(protocol.ArrivalInterval)
	}
}

func TestAnUploadThroughADeepBufferIsNotTakenForSilence(t *testing.T) {
	for _, leader := range []string{"n1", "n2"} {
		var carried atomic.Int64
		turn := sync.OnceValue(func() chan struct{} { return make(chan struct{}, 1) }) // in the test's bubble
		proxied := func(conn net.Conn) net.Conn { return bufferDeeply(thinLine{conn, turn(), &carried}) }
		besideFollower(t, proxied, func(t *testing.T, f *fakes, c *client.Client) {
			f.elect(leader)
			go f.sayArriving(20 * time.Second)
			time.Sleep(time.Second)
			began := time.Now()
			saveAll(t, c, largeRecords(200))
			if took := time.Since(began); took > 4500*time.Millisecond || carried.Load() > 1.1e6 {
				t.Errorf("under %s, 1 MB took %v, and %d bytes of the line", leader, took, carried.Load())
			}
		})
	}
}
