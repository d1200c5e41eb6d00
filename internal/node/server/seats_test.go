package server

import (
	"container/list"
	"net"
	"slices"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/sig"
)

type seated struct {
	from   net.IP
	closed bool
	leave  func()
}

func (s *seated) RemoteAddr() net.Addr { return &net.TCPAddr{IP: s.from} }

func (s *seated) Close() error {
	s.closed = true
	return nil
}

// crowd opens connections under a key until one is turned away.
func crowd(s *seats, roster *governance.Roster, key sig.PublicKey) (opened []*seated) {
	for range 1000 {
		conn := new(seated)
		leave, refusal := s.take(roster, key, conn)
		if refusal != nil {
			break
		}
		conn.leave, opened = leave, append(opened, conn)
	}
	return opened
}

func stillOpen(conns []*seated) int {
	return len(slices.DeleteFunc(slices.Clone(conns), func(conn *seated) bool { return conn.closed }))
}

func TestNoPartyKeepsAnotherFromConnecting(t *testing.T) {
	people := governancetest.New(1, 12, 3)
	roster, s := people.Genesis.Roster(), &seats{limit: 90, byKey: map[sig.PublicKey]*list.List{}}
	first := crowd(s, roster, people.Member("bank1").WriterKey)
	second := crowd(s, roster, people.Member("bank2").WriterKey)
	third := crowd(s, roster, people.Member("bank1").GovernanceKey)
	if len(first) != 90 || stillOpen(first) != 30 || stillOpen(second) != 30 || stillOpen(third) != 30 || first[0].closed {
		t.Errorf("a party alone got %d, and three have %d, %d and %d", len(first), stillOpen(first), stillOpen(second), stillOpen(third))
	}
	for _, conn := range slices.Concat(first, second, third) {
		conn.leave()
	}
	if s.taken != 0 || len(s.byKey) != 0 {
		t.Errorf("%d seats of %d keys stay taken", s.taken, len(s.byKey))
	}
}

func TestARevokedKeyHoldsNoneOfItsMembersConnections(t *testing.T) {
	people := governancetest.New(1, 12, 3)
	roster, s := people.Genesis.Roster(), &seats{limit: 90, byKey: map[sig.PublicKey]*list.List{}}
	stolen, fresh := people.Member("bank1").WriterKey, sig.GenerateKey().Public()
	crowd(s, roster, stolen)
	keys := slices.Clone(roster.Members[0].Keys)
	keys[1].Revoked = true
	roster.Members[0].Keys = append(keys, governance.Key{Number: 2, Public: fresh})
	if got := len(crowd(s, roster, fresh)); got != 45 {
		t.Errorf("the member's new key got %d connections", got)
	}
}

func TestUnknownKeysShareAFewConnections(t *testing.T) {
	roster, s := governancetest.New(1, 12, 3).Genesis.Roster(), &seats{limit: 1000, byKey: map[sig.PublicKey]*list.List{}}
	first := crowd(s, roster, sig.GenerateKey().Public())
	first[0].leave()
	if second := crowd(s, roster, sig.GenerateKey().Public()); len(first) != maxStrangers || len(second) != 1 {
		t.Errorf("two unknown keys got %d and %d connections", len(first), len(second))
	}
}
