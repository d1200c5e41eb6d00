package hedge

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"
)

func TestEachAttemptAtALookupAsksAnotherNameserver(t *testing.T) {
	for _, rotates := range []bool{false, true} { // as resolv.conf may ask for
		var asked []string
		servers := nameservers{connect: func(_ context.Context, _, address string) (net.Conn, error) {
			asked = append(asked, address)
			return nil, net.ErrClosed
		}}
		listed := []string{"first", "second", "third"}
		for _, number := range []int{1, 2, 0} {
			for _, address := range listed {
				_, _ = servers.only(number).Dial(t.Context(), "udp", address)
			}
			if rotates {
				listed = slices.Concat(listed[1:], listed[:1])
			}
		}
		if want := []string{"second", "third", "first"}; !slices.Equal(asked, want) {
			t.Errorf("with rotation %v, the attempts asked %v", rotates, asked)
		}
	}
}

// deaf is a connection that no deadline ends.
type deaf struct{ net.Conn }

func (deaf) SetDeadline(time.Time) error { return nil }

func TestALookupThatHasLostTheRaceDoesNotWaitForItsServer(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	giveUp := time.AfterFunc(30*time.Second, func() { _ = far.Close() })
	ctx, lose := context.WithCancel(t.Context())
	defer lose()
	resolver := &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		lose()
		return deaf{near}, nil
	}}
	if _, err := addressesOf(ctx, resolver, "n1.ledger.test"); !giveUp.Stop() || err == nil {
		t.Errorf("the lookup did not end with its context: %v", err)
	}
}
