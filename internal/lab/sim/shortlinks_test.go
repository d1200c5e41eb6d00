package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/trade"
)

// nearLines gives every link what a line of 100 Mbit/s leaves for each of eleven followers, and one lane.
func nearLines(s *stage) {
	apart(s, ms)
	s.width = func(int, int) replica.Width { return replica.Width{Short: true} }
	s.narrowLines(1_100_000, 1, 2, 3, 4, 5)
	s.oneLane = true
}

// offerLarge hands a node requests whose writes have 29,000 bytes each.
func (s *stage) offerLarge(n, requests, writes int) {
	for range requests {
		var all []entry.Write
		for range writes {
			all = append(all, trade.AppendRecord(fmt.Sprint("k", s.references%4), s.newReference(), bytes.Repeat([]byte{7}, 29_000), true))
		}
		request := s.consortium.Request(s.consortium.Members[0].Name, forever, all...)
		s.sent = append(s.sent, request)
		s.offer(s.node(n), request)
	}
}

func TestALongTailOnShortLinksCostsNoElection(t *testing.T) {
	story(t, 5, func(s *stage) {
		nearLines(s)
		s.offerLarge(1, 100, 1)
		s.runFor(100 * ms)
		s.expect(s.node(1).status.Headroom == 0, "the leader sees room for %d bytes more", s.node(1).status.Headroom)
		size := s.node(1).status.Size
		s.runFor(4 * time.Second)
		s.expect(s.counts["elections"] == 1 && s.node(1).status.Commit >= size, "%d of %d entries are committed after %d elections",
			s.node(1).status.Commit, size, s.counts["elections"])
		s.expect(s.node(1).status.Headroom > 0, "the idle links count as full")
	})
}

// A request cannot be split, and no heartbeat passes it.
func TestTheLargestRequestOnShortLinksCostsNoElection(t *testing.T) {
	for _, rate := range []int{1_100_000, 600_000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			story(t, 5, func(s *stage) {
				nearLines(s)
				s.narrowLines(rate, 1, 2, 3, 4, 5)
				for range 4 {
					s.offerLarge(1, 1, 35)
					s.runFor(2*time.Second + s.upTo(200*ms))
				}
				s.offerLarge(1, 3, 35)
				s.runFor(6 * time.Second)
				s.expect(s.counts["elections"] == 1, "%d elections", s.counts["elections"]-1)
				s.save(1)
			})
		})
	}
}

func TestALeaderWhoseOwnLineOnlyTricklesALargeRequestIsReplaced(t *testing.T) {
	story(t, 5, func(s *stage) {
		nearLines(s)
		s.narrowLines(0, 2, 3, 4, 5)
		s.narrowLines(200_000, 1)
		s.offerLarge(1, 1, 35)
		s.expect(s.runUntil(time.Second, func() bool { return s.leader() > 1 }), "another node leads")
	})
}
