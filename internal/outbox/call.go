package outbox

import (
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
)

// A write's cost is its size plus writeCost, so that one figure bounds both bytes and numbers.
const writeCost = 512

// Call is writes that are submitted together. Those that fit in one request are applied in their order.
type Call struct {
	Owner    any
	Timed    bool // Config.Timeout applies
	Attended bool // its caller waits for it, and so cannot pile up more
	Writes   []Write

	began        time.Duration
	unfinished   int
	older, newer *Call

	// Room for the usual case.
	oneWrite   [1]Write
	firstBatch batch
}

// Write is a write that awaits its result. Its exported fields do not change once it is submitted, except for Rebuff.
type Write struct {
	Call      *Call
	Index     int // as given to Add
	Body      []byte
	Governing bool    // it needs the governance key
	Rebuff    *Rebuff // for the owner's use

	finished   bool
	numbered   bool       // a copy has left with a serial
	unanswered int        // copies that were sent, and of which no node has said that they made no entry
	until      entry.Time // the latest expiry of any copy
	batch      *batch     // that has it now
	touches    []touch    // none once it holds no later write back
	ownTouches [2]touch
	fenceState
}

// Rebuff is what nodes have said against the requests that began with a write, without judging them.
type Rebuff struct {
	ForbiddenUntil time.Duration // how long leaders may turn the client's key away; 0 until one has
	InvalidBy      string        // the member whose node has last called the request invalid
}

// Grow makes room for all the writes of a call. It must come before Add.
func (c *Call) Grow(writes int) { c.Writes = slices.Grow(c.oneWrite[:0], writes) }

// Add adds a write with its encoded body. It touches no Outbox, so it needs none of the owner's locks.
func (c *Call) Add(index int, write *entry.Write, body []byte) {
	c.Writes = c.Writes[:len(c.Writes)+1]
	w := &c.Writes[len(c.Writes)-1]
	w.Call, w.Index, w.Body, w.Governing = c, index, body, write.Op >= entry.FirstGovernanceOp
	w.findTouches(write)
}

// Began returns when the call was submitted.
func (c *Call) Began() time.Duration { return c.began }

// Finished tells whether all the writes of a submitted call have a result.
func (c *Call) Finished() bool { return c.unfinished == 0 }

// Recheck tells whether a copy of the write has had no answer, and until which ledger time that copy can be saved.
func (w *Write) Recheck() (until entry.Time, mayBeSaved bool) { return w.until, w.unanswered > 0 }

func (w *Write) cost() int { return len(w.Body) + writeCost }

// finish ends a write, and reports false if it had ended already. certain says that no copy can be saved from now on.
func (o *Outbox) finish(w *Write, certain bool) bool {
	if w.finished {
		return false
	}
	if w.finished = true; !certain && w.unanswered > 0 {
		if w.numbered {
			o.guards.note(w)
		}
		if w.fenced {
			o.fences.note(w)
		}
	}
	o.precedence.leave(w)
	o.pending -= w.cost()
	o.pace.unfinished--
	if w.Call.unfinished--; w.Call.unfinished == 0 {
		o.listOf(w.Call).remove(w.Call)
	}
	return true
}

// callList is calls that have unfinished writes, oldest first. After an outage there are hundreds of thousands, and
// a tick must look only at those whose time is up.
type callList struct{ oldest, newest *Call }

func (o *Outbox) listOf(c *Call) *callList {
	if c.Timed {
		return &o.timed
	}
	return &o.untimed
}

func (l *callList) push(c *Call) {
	if c.older, l.newest = l.newest, c; c.older != nil {
		c.older.newer = c
	} else {
		l.oldest = c
	}
}

func (l *callList) remove(c *Call) {
	if c.older != nil {
		c.older.newer = c.newer
	} else {
		l.oldest = c.newer
	}
	if c.newer != nil {
		c.newer.older = c.older
	} else {
		l.newest = c.older
	}
	c.older, c.newer = nil, nil
}
