package hedge

import (
	"context"
	"net"
	"slices"
	"testing"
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
