package consensus

import "slices"

// When the leader changes the way to a far follower, later entries can overtake earlier ones. So such a follower keeps
// an append that comes too soon. Only the leader can tell whether the earlier ones are late or lost.
//
// A follower that catches up also keeps appends while its store lags. Small entries can replace large rows, so the
// leader's window alone does not bound its memory.

// maxEarlyAppends is seconds of them.
const maxEarlyAppends = 8192

// earlyAppends is the appends that wait for earlier ones.
type earlyAppends struct {
	appends []*Message // by ascending Size
	bytes   int
	relayed bool // some append of this term has come through a relay
	held    bool // they wait for the store
}

// keepEarly tells whether an append comes too soon, and has been kept. Before the first append of a term has fitted,
// a gap is the leader's wrong guess, and it must hear of that at once.
func (c *Core) keepEarly(m *Message) bool {
	f := c.following
	early := &f.early
	early.relayed = early.relayed || m.Origin != ""
	if c.awaitsStore(m) {
		early.held = true
	} else if !early.relayed && !early.held || m.Probe || c.reaches(m) || f.matched == 0 {
		return false
	}
	if len(early.appends) == maxEarlyAppends || early.bytes > (windowsWhileSharing+1)*max(c.limits.WindowBytes, c.limits.MessageBytes) {
		early.appends, early.bytes = nil, 0
		return false
	}
	i := len(early.appends)
	for i > 0 && early.appends[i-1].Size > m.Size {
		i--
	}
	early.appends, early.bytes = slices.Insert(early.appends, i, m), early.bytes+sizeOf(m.Entries)
	return true
}

// reaches tells whether no entries are missing before an append.
func (c *Core) reaches(m *Message) bool { return m.Size <= max(c.log.Size(), c.following.aside.end()) }

// awaitsStore tells whether an append brings committed entries to a node whose store has too much to do. It waits only
// if the whole log is certified, since the store can then catch up with no help.
func (c *Core) awaitsStore(m *Message) bool {
	size := c.log.Size()
	return len(m.Entries) > 0 && m.Certificate != nil && m.Certificate.Size > size &&
		c.certificate != nil && c.certificate.Size == size && c.log.Congested()
}

// takeEarlyAppends takes those that now fit. It is for when the log has grown. With no relay, one that does not fit is
// taken too, and so rejected.
func (c *Core) takeEarlyAppends() {
	early := &c.following.early
	for early.held = false; len(early.appends) > 0 && (c.reaches(early.appends[0]) || !early.relayed); {
		m := early.appends[0]
		if early.held = c.awaitsStore(m); early.held {
			return
		}
		early.appends[0], early.appends, early.bytes = nil, early.appends[1:], early.bytes-sizeOf(m.Entries)
		c.takeAppend(m)
	}
}

// takeHeld takes the appends that have waited for the store, as far as it has room.
func (c *Core) takeHeld() {
	if f := c.following; f != nil && f.early.held && c.clock.now >= f.stillness.until {
		c.takeEarlyAppends()
	}
}
