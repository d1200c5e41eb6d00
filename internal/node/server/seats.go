package server

import (
	"container/list"
	"io"
	"sync"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/sig"
)

// Anyone can make a key that the ledger does not know, so together those get only a few of the node's connections.
const maxStrangers = 256

var errManyStrangers = protocol.Failf(protocol.CodeBusy, "it has all of the %d connections that unknown keys may keep open", maxStrangers)

// seats shares out the connections that clients may keep. One party may have them all while no other wants one.
type seats struct {
	limit int

	mu        sync.Mutex
	taken     int
	strangers int // seats that were taken under an unknown key
	// byKey lists the seats, newest last. Whose a key is depends on the roster, so a revoked key's count as a stranger's.
	byKey map[sig.PublicKey]*list.List
}

type seat struct {
	conn     io.Closer
	key      sig.PublicKey
	stranger bool
	place    *list.Element // nil once it is free
}

// take seats a connection until leave is called. On a full node it closes the newest connection of the party
// that has most, unless that would then have fewer than the newcomer's.
func (s *seats) take(roster *governance.Roster, key sig.PublicKey, conn io.Closer) (leave func(), refusal *protocol.Failure) {
	party, known := partyOf(roster, key)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !known && s.strangers >= maxStrangers {
		return nil, errManyStrangers
	}
	if s.taken >= s.limit {
		victim := s.victimFor(roster, party)
		if victim == nil {
			return nil, protocol.Failf(protocol.CodeBusy, "it has all of the %d connections that clients may keep open, and this party has its share", s.limit)
		}
		s.free(victim)
		_ = victim.conn.Close()
	}
	if s.byKey[key] == nil {
		s.byKey[key] = list.New()
	}
	own := &seat{conn: conn, key: key, stranger: !known}
	own.place = s.byKey[key].PushBack(own)
	if s.taken++; own.stranger {
		s.strangers++
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.free(own)
	}, nil
}

func (s *seats) victimFor(roster *governance.Roster, newcomer string) *seat {
	counts, longest, most := map[string]int{}, map[string]*list.List{}, newcomer
	for key, held := range s.byKey {
		party, _ := partyOf(roster, key)
		if longest[party] == nil || held.Len() > longest[party].Len() {
			longest[party] = held
		}
		if counts[party] += held.Len(); counts[party] > counts[most] {
			most = party
		}
	}
	if counts[most] <= counts[newcomer]+1 {
		return nil
	}
	return longest[most].Back().Value.(*seat)
}

func (s *seats) free(own *seat) {
	if own.place == nil {
		return
	}
	held := s.byKey[own.key]
	if held.Remove(own.place); held.Len() == 0 {
		delete(s.byKey, own.key)
	}
	if s.taken, own.place = s.taken-1, nil; own.stranger {
		s.strangers--
	}
}
