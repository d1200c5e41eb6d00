package server

import (
	"container/list"
	"io"
	"net"
	"sync"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/lobby"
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
	strangers lobby.Lobby[*seat] // seats that were taken under an unknown key
	// byKey lists the seats, newest last. Whose a key is depends on the roster, so a revoked key's count as a stranger's.
	byKey map[sig.PublicKey]*list.List
}

type connection interface {
	io.Closer
	RemoteAddr() net.Addr
}

type seat struct {
	conn       connection
	key        sig.PublicKey
	leaveLobby func()        // nil unless it was taken under an unknown key
	place      *list.Element // nil once it is free
}

// take seats a connection until leave is called. On a full node it closes the newest connection of the party
// that has most, unless that would then have fewer than the newcomer's. An unknown key may be a member's new
// one, so its first connection can always have the seat of another stranger.
func (s *seats) take(roster *governance.Roster, key sig.PublicKey, conn connection) (leave func(), refusal *protocol.Failure) {
	party, known := partyOf(roster, key)
	s.mu.Lock()
	defer s.mu.Unlock()
	newStranger := !known && s.byKey[key] == nil
	if !known && s.strangers.Len() >= maxStrangers {
		if !newStranger {
			return nil, errManyStrangers
		}
		s.evict(s.oustStranger(roster))
	}
	if s.taken >= s.limit {
		victim := s.victimFor(roster, party)
		if victim == nil && newStranger {
			victim = s.oustStranger(roster)
		}
		if victim == nil {
			return nil, protocol.Failf(protocol.CodeBusy, "it has all of the %d connections that clients may keep open, and this party has its share", s.limit)
		}
		s.evict(victim)
	}
	if s.byKey[key] == nil {
		s.byKey[key] = list.New()
	}
	own := &seat{conn: conn, key: key}
	own.place = s.byKey[key].PushBack(own)
	if s.taken++; !known {
		own.leaveLobby = s.strangers.Enter(conn.RemoteAddr(), own)
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.free(own)
	}, nil
}

// oustStranger returns the stranger's seat that must give way, or nil. Those whose keys are known by now stop counting as strangers'.
func (s *seats) oustStranger(roster *governance.Roster) *seat {
	for {
		victim, found := s.strangers.Oust()
		if !found {
			return nil
		}
		if _, known := roster.Reader(victim.key); !known {
			return victim
		}
	}
}

func (s *seats) evict(victim *seat) {
	if victim != nil {
		s.free(victim)
		_ = victim.conn.Close()
	}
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
	if s.taken, own.place = s.taken-1, nil; own.leaveLobby != nil {
		own.leaveLobby()
	}
}
