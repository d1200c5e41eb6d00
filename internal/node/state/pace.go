package state

import (
	"strings"
	"time"

	"tidewater.example/tidewater/governance"
)

// paces holds each member to governance.MaxChangesPerMinute. It goes by the leader's monotonic clock, since ledger
// time can stand still while writes commit.
type paces map[string]pace

// pace counts a member's saved changes in the minute that began with the first of them.
type pace struct {
	until time.Duration
	made  int
}

func (p paces) usedUp(member string, now time.Duration) bool {
	return now < p[member].until && p[member].made >= governance.MaxChangesPerMinute
}

// count notes a paced write that has been saved.
func (p paces) count(member string, now time.Duration) {
	own := p[member]
	if now >= own.until {
		own = pace{until: now + time.Minute}
	}
	own.made++
	p[strings.Clone(member)] = own
}
