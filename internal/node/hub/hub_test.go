package hub_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/hub"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/wake"
	"tidewater.example/tidewater/sig"
)

const maxFrame = 1 << 20

// echo is a hub with a single writer, which sends every frame back.
type echo struct {
	t            *testing.T
	hub          *hub.Hub
	listener     net.Listener
	key          *sig.PrivateKey
	config       *tls.Config
	taken        atomic.Int64 // bytes of all frames
	owed, worked atomic.Int64 // the hub's work moves the one to the other

	// These apply to the connections made from now on.
	party       string
	smallBuffer bool
	onFrame     func() // runs on the reader
}

func newEcho(t *testing.T) *echo {
	key, crew := sig.GenerateKey(), new(wake.Crew)
	e := &echo{t: t, key: key, config: transport.ServerConfig(key), onFrame: func() {}}
	h, err := hub.Start(t.Context(), 1, crew, func() { e.worked.Add(e.owed.Swap(0)) })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(crew.Close)
	t.Cleanup(h.Wait)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	e.hub, e.listener = h, listener
	return e
}

// connect returns a new client, and the hub's end of its connection. early runs before the hub takes that.
func (e *echo) connect(early func(*tls.Conn)) (*tls.Conn, *hub.Socket) {
	var client *tls.Conn
	var dialling sync.WaitGroup
	dialling.Go(func() {
		var err error
		if client, _, err = transport.Dial(e.t.Context(), e.listener.Addr().String(), transport.ClientProtocol, e.key); err != nil {
			e.t.Error(err)
		} else if early != nil {
			early(client)
		}
	})
	raw, err := e.listener.Accept()
	if err != nil {
		e.t.Fatal(err)
	}
	socket := hub.NewSocket(e.t.Context(), raw.(*net.TCPConn))
	if e.smallBuffer {
		_ = socket.SetWriteBuffer(4096)
	}
	secured := tls.Server(socket, e.config)
	_, err = transport.Handshake(e.t.Context(), secured)
	if dialling.Wait(); err != nil || e.t.Failed() {
		e.t.Fatal(err)
	}
	e.t.Cleanup(func() { _ = client.NetConn().Close() })
	conn, err := e.hub.Take(secured, socket, e.party, maxFrame)
	if err != nil {
		e.t.Fatal(err)
	}
	onFrame := e.onFrame
	conn.Listen(func() error {
		for {
			frame, err := conn.ReadFrame()
			if err != nil {
				return err
			}
			onFrame()
			e.taken.Add(int64(len(frame)))
			send(conn.Conn, frame)
		}
	})
	return client, socket
}

func send(conn *transport.Conn, frame []byte) {
	conn.Send(func(b []byte) []byte { return append(b, frame...) })
}

func expect(t *testing.T, conn *transport.Conn, want []byte) {
	t.Helper()
	if got, err := conn.ReadFrame(); err != nil || !bytes.Equal(got, want) {
		t.Errorf("a frame has %d bytes, and should have %d: %v", len(got), len(want), err)
	}
}

func (e *echo) expectService() {
	client, _ := e.connect(nil)
	conn := transport.NewConn(client, maxFrame)
	send(conn, []byte("hello"))
	expect(e.t, conn, []byte("hello"))
}

// await waits until count has stood still for a while, and returns it.
func await(count func() int64) int64 {
	for last := int64(-1); ; time.Sleep(300 * time.Millisecond) {
		now := count()
		if now == last {
			return now
		}
		last = now
	}
}

func TestFramesOfManyConnectionsComeBackWholeAndInOrder(t *testing.T) {
	e := newEcho(t)
	var all sync.WaitGroup
	for i := range 20 {
		client, _ := e.connect(func(c *tls.Conn) { _, _ = c.Write([]byte("\x00\x00\x00\x05early")) })
		all.Go(func() {
			conn, source := transport.NewConn(client, maxFrame), rand.NewChaCha8([32]byte{byte(i)})
			expect(t, conn, []byte("early"))
			frames := make([][]byte, 100)
			for j := range frames {
				frames[j] = make([]byte, source.Uint64()%(maxFrame>>(source.Uint64()%20)))
				_, _ = source.Read(frames[j])
				send(conn, frames[j])
			}
			for _, want := range frames {
				expect(t, conn, want)
			}
		})
	}
	all.Wait()
}

func TestAClientThatReadsNothingIsPausedAndDelaysNobody(t *testing.T) {
	const frames = 48
	e := newEcho(t)
	client, _ := e.connect(nil)
	conn, frame := transport.NewConn(client, maxFrame), bytes.Repeat([]byte{7}, maxFrame)
	for range frames {
		send(conn, frame)
	}
	if taken := await(e.taken.Load); taken == frames*maxFrame {
		t.Errorf("the hub took all %d bytes", taken)
	}
	e.expectService()
	for range frames {
		expect(t, conn, frame)
	}
}

// The reader that is held up here stands for one with a long round of connections full of tiny frames.
func TestAPartyThatKeepsItsReaderBusyDelaysNoOther(t *testing.T) {
	newEcho(t).expectServiceBesideABusyParty()
}

func (e *echo) expectServiceBesideABusyParty() {
	t, busy := e.t, make(chan struct{})
	e.party, e.onFrame = "flooder", func() {
		close(busy)
		<-t.Context().Done()
	}
	flooder, _ := e.connect(nil)
	e.party, e.onFrame = "other", func() {}
	other, _ := e.connect(nil)
	send(transport.NewConn(flooder, maxFrame), nil)
	<-busy
	_ = other.SetReadDeadline(time.Now().Add(10 * time.Second))
	conn := transport.NewConn(other, maxFrame)
	send(conn, []byte("hello"))
	expect(t, conn, []byte("hello"))
}

// TLS answers a bad record with an alert, on the goroutine that reads.
func TestABadRecordBehindUnreadRepliesDelaysNobody(t *testing.T) {
	e := newEcho(t)
	e.smallBuffer = true
	client, socket := e.connect(nil)
	conn := transport.NewConn(client, maxFrame)
	for range hub.MaxUnreadBytes/maxFrame - 1 {
		send(conn, make([]byte, maxFrame))
	}
	conn.AwaitRoom(0)
	await(e.taken.Load)
	if _, err := client.NetConn().Write(append([]byte{23, 3, 3, 0, 32}, make([]byte, 32)...)); err != nil {
		t.Fatal(err)
	}
	<-socket.Context().Done()
	e.expectService()
}

func TestQuietConnectionsNeedNoGoroutineAndTheirEndIsNoticed(t *testing.T) {
	const count = 200
	e, before := newEcho(t), runtime.NumGoroutine()
	clients, lives := make([]*tls.Conn, count), make([]context.Context, count)
	for i := range clients {
		var socket *hub.Socket
		clients[i], socket = e.connect(nil)
		lives[i] = socket.Context()
	}
	if added := runtime.NumGoroutine() - before; runtime.GOOS == "linux" && added > count/4 {
		t.Errorf("%d connections have %d goroutines", count, added)
	}
	for i, client := range clients {
		_ = client.NetConn().Close()
		<-lives[i].Done()
	}
}
