package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/replica"
)

var wide = replica.Width{Room: 1 << 20, Rate: 20 << 20}

// narrowTo gives n1's links to some nodes a width, and leaves all others wide.
func (s *stage) narrowTo(width replica.Width, nodes ...int) {
	s.width = func(from, to int) replica.Width {
		if from == 0 && slices.Contains(nodes, to+1) {
			return width
		}
		return wide
	}
}

func TestLeaderGoesByItsLinksToAMajority(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		narrow := replica.Width{Room: 5000, Rate: 1e6 / 8}
		s.narrowTo(narrow, 5, 6, 7)
		s.runFor(100 * ms)
		s.expect(s.node(1).status.Room >= wide.Room, "a minority leaves room for %d bytes", s.node(1).status.Room)

		s.narrowTo(narrow, farNodes...)
		s.runFor(100 * ms)
		s.expect(s.node(1).status.Room == narrow.Room, "there is room for %d bytes", s.node(1).status.Room)
		appends := s.record(sentBy(1), sentTo(2), hasEntries)
		s.load(2 * ms)
		s.runFor(time.Second)
		s.expect(len(appends.caught) > 5 && len(appends.caught) < 20, "%d rounds in a second", len(appends.caught))
	})
}

// The lanes say that they have room, as a new relay's does.
func TestLeaderHasNoRoomWhileEntriesDoNotArrive(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		s.narrowTo(wide)
		held := s.block(sentBy(1), sentTo(farNodes...), hasEntries)
		s.load(10 * ms)
		s.runFor(600 * ms)
		s.expect(s.node(1).status.Room == 0, "there is room for %d bytes", s.node(1).status.Room)
		s.release(held)
		s.until("there is room again", func() bool { return s.node(1).status.Room > 0 })
	})
}

func TestLeaderStaysOnACrowdedLine(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		s.narrowTo(replica.Width{Rate: 1 << 20, Crowded: true}, farNodes...)
		s.block(sentBy(1), sentTo(farNodes...), hasEntries)
		s.load(10 * ms)
		s.runFor(2 * time.Second)
		old := s.node(1).status
		s.expect(old.Leads && !old.Impaired, "n1 is now %+v", old)
	})
}

func TestHeartbeatThatAResignationOvertookRevivesNobody(t *testing.T) {
	steadyRelay(t, func(s *stage) {
		s.forge(1, 7, replica.Message{Kind: consensus.KindResign, Term: s.node(1).status.Term})
		s.runFor(200 * ms)
		s.expect(s.node(7).status.Leader == "", "n7 follows %s", s.node(7).status.Leader)
	})
}
