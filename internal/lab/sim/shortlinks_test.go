package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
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
	known.Bug(t, "large-writes-fill-near-lines", func() error {
		var needless int
		story(t, 5, func(s *stage) {
			nearLines(s)
			s.offerLarge(1, 1, 35)
			s.runFor(4 * time.Second)
			needless = s.counts["elections"] - 1
			s.save(s.leader())
		})
		return known.Excess("the count of needless elections", needless, 0, 2)
	})
}
