package braid

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/tidewater/internal/lab/effort"
)

const ms = time.Millisecond

// connected returns the two ends of a connection on loopback.
func connected(t *testing.T) (near, far *strand) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, dialErr := net.Dial("tcp", listener.Addr().String())
	accepted, err := listener.Accept()
	if err = errors.Join(dialErr, err); err != nil {
		t.Fatal(err)
	}
	near, far = newStrand(dialled), newStrand(accepted)
	t.Cleanup(near.close)
	t.Cleanup(far.close)
	return near, far
}

func TestAStrandOnWhichTCPBacksOffIsReset(t *testing.T) {
	effort.Medium(t)
	near, far := connected(t)
	const longestPacket = 200 // a reset passes, and a piece does not
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT, K: longestPacket, Jf: 1},
		{Code: unix.BPF_RET},
		{Code: unix.BPF_RET, K: longestPacket},
	}
	var refused error
	err := far.socket.Control(func(fd uintptr) {
		refused = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	})
	if err = errors.Join(err, refused); err != nil {
		t.Skip(err)
	}
	if _, err := near.conn.Write(make([]byte, pieceBytes)); err != nil {
		t.Fatal(err)
	}
	s, deadline := New(t.Context()).newSender(0).dealer, time.Now().Add(20*time.Second)
	for !s.ask(0, near).closed {
		if time.Sleep(10 * ms); time.Now().After(deadline) {
			t.Fatal("the strand is kept")
		}
	}
	_ = far.conn.SetReadDeadline(deadline)
	if _, err := io.ReadAll(far.conn); !errors.Is(err, unix.ECONNRESET) {
		t.Errorf("the other side got %v", err)
	}
}

func TestReportsTakeTheIdleStrandsInTurn(t *testing.T) {
	s, used := New(t.Context()).newSender(0).dealer, map[*strand]bool{}
	const count = 4
	for range count {
		near, _ := connected(t)
		s.braid.change(func(strands []*strand) []*strand { return append(strands, near) })
	}
	for range count {
		s.pickForReport(0)
		used[s.to] = true
	}
	if len(used) != count {
		t.Errorf("%d reports went on %d strands", count, len(used))
	}
}

func TestAClosedStrandIsNotTakenForAProxy(t *testing.T) {
	s := New(t.Context()).newSender(0).dealer
	dead, _ := connected(t)
	live, _ := connected(t)
	s.braid.change(func([]*strand) []*strand { return []*strand{live, dead, live} })
	dead.close()
	if s.pickForBare(0); s.to != live || s.proxied {
		t.Errorf("it picked %p of %p, and proxied is %v", s.to, live, s.proxied)
	}
}

func TestABareBlockThatGoesMissingEndsACleanRecord(t *testing.T) {
	s := New(t.Context()).newSender(80 * ms)
	s.dealer.record.sound = firstProof
	c := &s.cutters[1]
	c.uncut = make([]byte, 100)
	c.cutBare(0, bareBytes)
	c.pop(0)
	c.blocks[0].dealt = true
	if s.observe(time.Second, &report{echo: time.Second - ms, delay: noDelay}); s.dealer.record.clean() || len(c.due) == 0 {
		t.Errorf("the record is %+v, and %d shards are due", s.dealer.record, len(c.due))
	}
}
