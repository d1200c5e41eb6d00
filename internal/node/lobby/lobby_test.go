package lobby

import (
	"net"
	"strings"
	"testing"
)

func TestTheOldestOfTheAddressWithMostGivesWay(t *testing.T) {
	var l Lobby[string]
	enter := func(address string) func() { return l.Enter(&net.TCPAddr{IP: net.ParseIP(address)}, address) }
	leave := enter("192.0.2.9")
	for address := range strings.FieldsSeq("192.0.2.1 2001:db8::1 192.0.2.2 2001:db8::2 192.0.2.2 2001:db8::3") {
		enter(address)
	}
	leave()
	leave()
	var order []string
	for address, found := l.Oust(); found; address, found = l.Oust() {
		order = append(order, address)
	}
	if got := strings.Join(order, " "); got != "2001:db8::1 192.0.2.2 2001:db8::2 192.0.2.1 192.0.2.2 2001:db8::3" || l.Len() != 0 || len(l.bySource) != 0 {
		t.Errorf("they gave way in the order %s, and %d are left", got, l.Len())
	}
}
