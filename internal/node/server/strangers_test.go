package server

import (
	"container/list"
	"fmt"
	"net"
	"slices"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/sig"
)

// A member's new key is unknown to a node that has yet to commit it.
func TestOutsidersKeepNoNewKeyFromConnecting(t *testing.T) {
	people := governancetest.New(1, 12, 3)
	for _, limit := range []int{1000, 100} {
		roster, s := people.Genesis.Roster(), &seats{limit: limit, byKey: map[sig.PublicKey]*list.List{}}
		outsiders := crowd(s, roster, people.NewKey("outsider").Public())
		flood := func(from net.IP) {
			for i := range 2 * maxStrangers {
				conn := &seated{from: from}
				_, _ = s.take(roster, people.NewKey(fmt.Sprint(from, i)).Public(), conn)
				outsiders = append(outsiders, conn)
			}
		}
		key, own := people.NewKey("new writer").Public(), &seated{from: net.IPv4(192, 0, 2, 1)}
		if _, refusal := s.take(roster, key, own); refusal != nil {
			t.Fatalf("a new key is turned away: %v", refusal)
		}
		if flood(net.IPv4(192, 0, 2, 2)); own.closed {
			t.Fatal("a flood from another address has closed the new key's connection")
		}
		roster.Members[0].Keys = append(slices.Clone(roster.Members[0].Keys), governance.Key{Number: 2, Public: key})
		if flood(own.from); own.closed {
			t.Fatal("a flood has closed the connection of a key that is known by now")
		}
		if open := stillOpen(outsiders); open > maxStrangers || s.taken > limit || s.taken != open+1 {
			t.Errorf("outsiders have %d connections, and %d of %d seats are taken", open, s.taken, limit)
		}
	}
}
