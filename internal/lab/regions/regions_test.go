package regions

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
)

const ms = time.Millisecond

// start returns a network with host "a" in region 1, and "b" in region 2 at the returned address.
func start(t *testing.T, m Map) (*Network, string) {
	if err := Available(); err != nil {
		effort.Lack(t, "real packets: "+err.Error())
	}
	n, err := New(m)
	check(t, err)
	t.Cleanup(n.Close)
	_, err = n.Add("a", 1)
	check(t, err)
	far, err := n.Add("b", 2)
	check(t, err)
	return n, netip.AddrPortFrom(far, 7000).String()
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func echo(t *testing.T, n *Network) []time.Duration {
	ctx, cancel := context.WithTimeout(t.Context(), 500*ms)
	defer cancel()
	trips, err := n.Echo(ctx, "a", "b")
	check(t, err)
	return trips
}

// connect returns a connection from "a" to a mirror on "b".
func connect(t *testing.T, n *Network, address string) net.Conn {
	var listener net.Listener
	check(t, n.On("b", func() (err error) {
		listener, err = net.Listen("tcp", address)
		return err
	}))
	defer listener.Close()
	near, err := n.Dial(t.Context(), "a", "tcp", address)
	check(t, err)
	far, err := listener.Accept()
	check(t, err)
	t.Cleanup(func() { near.Close(); far.Close() })
	go func() { _, _ = io.Copy(far, far) }()
	check(t, near.SetDeadline(time.Now().Add(time.Minute)))
	return near
}

func TestRoundTripsAreListedPairByPair(t *testing.T) {
	m := Map{RoundTrips: []time.Duration{12, 13, 14, 23, 24, 34}}
	for a := 1; a <= 4; a++ {
		for b := a + 1; b <= 4; b++ {
			if want := time.Duration(10*a + b); m.RoundTrip(a, b) != want || m.RoundTrip(b, a) != want {
				t.Errorf("%d and %d are %d apart", a, b, m.RoundTrip(a, b))
			}
		}
	}
}

func TestBadMapsAreRefused(t *testing.T) {
	one := []time.Duration{ms}
	for _, m := range []Map{
		{}, {RoundTrips: []time.Duration{ms, ms}}, {RoundTrips: []time.Duration{-ms}}, {RoundTrips: one, Jitter: -ms},
		{RoundTrips: one, Quality: Quality{LossPercent: math.NaN()}}, {RoundTrips: one, Quality: Quality{Mbit: -1}},
	} {
		if _, err := New(m); err == nil {
			t.Errorf("%+v was accepted", m)
		}
	}
}

func TestDistanceCutsAndLoss(t *testing.T) {
	effort.Medium(t)
	n, _ := start(t, Map{RoundTrips: []time.Duration{30 * ms}})
	for name, impose := range map[string]func() func(){
		"cut":  func() func() { return n.Impose("b", "a", Condition{Cut: true}) },
		"loss": func() func() { return n.Degrade(Quality{LossPercent: 100}) },
	} {
		lift := impose()
		if trips := echo(t, n); len(trips) > 0 {
			t.Errorf("%d echoes passed a %s", len(trips), name)
		}
		lift()
	}
	defer n.Impose("a", "b", Condition{Delay: 20 * ms})()
	if trips := echo(t, n); len(trips) == 0 || slices.Min(trips) < 50*ms {
		t.Errorf("the round trips are %v, and should be 50 ms at least", trips)
	}
}

func TestTCPCrossesANarrowLossyPipeWhole(t *testing.T) {
	const size, mbit = 250_000, 4
	n, address := start(t, Map{RoundTrips: []time.Duration{4 * ms}, Quality: Quality{LossPercent: 2, Mbit: mbit}})
	conn, began := connect(t, n, address), time.Now()
	go func() { _, _ = conn.Write(make([]byte, size)) }()
	_, err := io.ReadFull(conn, make([]byte, size))
	check(t, err)
	if took, least := time.Since(began), size*8*time.Microsecond/mbit; took < least || n.Carried()[[2]int{1, 2}] < size {
		t.Errorf("%d bytes took %v, which should be %v at least, and %v were counted", size, took, least, n.Carried())
	}
}

func TestResetBreaksAConnection(t *testing.T) {
	n, address := start(t, Map{RoundTrips: []time.Duration{ms}})
	conn := connect(t, n, address)
	var err error
	for err == nil {
		n.Reset("b")
		if _, err = conn.Write([]byte{0}); err == nil {
			_, err = conn.Read([]byte{0})
		}
	}
	if !errors.Is(err, syscall.ECONNRESET) {
		t.Error(err)
	}
}
