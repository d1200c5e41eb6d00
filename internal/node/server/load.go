package server

import (
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/internal/protocol"
)

const (
	// Limits on what one connection has open at a time. Past them the answer is "busy".
	maxOpenCalls = 4096
	// A key that the ledger does not know may only look for the leader and the directory.
	maxOpenStrangerCalls = 8
	// An open read holds a goroutine, which counts as one, and its call, of which each readUnitBytes do.
	readUnitBytes = 8 << 10
	// Once all parties together have maxOpenReads, only one that has fewer than ownOpenReads may begin another.
	maxOpenReads = 20_000
	ownOpenReads = 512
)

var errNodeFull = protocol.Failf(protocol.CodeBusy, "this node has too many reads open; the limit is %d", maxOpenReads)

// openReads bounds the reads on all connections together.
type openReads struct {
	all     atomic.Int64
	parties sync.Map // of name to *party
}

// party is a member, an auditor, a member's governance key, or all unknown keys together.
type party struct {
	name  string
	reads atomic.Int64 // units that it has open
}

func (o *openReads) of(name string) *party {
	own, _ := o.parties.LoadOrStore(name, &party{name: name})
	return own.(*party)
}

// admitted is calls that count as open.
type admitted struct {
	session *session
	party   *party
	calls   int32
	units   int64
}

// admit counts calls of so many bytes as open, unless the connection or the node would have too many.
func (c *session) admit(calls, bytes int) (admitted, error) {
	a, limit := admitted{c, c.party.Load(), int32(calls), int64(1 + bytes/readUnitBytes)}, maxOpenCalls
	if c.reader == "" {
		limit = maxOpenStrangerCalls
	}
	switch {
	case c.reads.all.Load()+a.units > maxOpenReads && a.party.reads.Load() >= ownOpenReads:
		return admitted{}, errNodeFull
	case int(c.open.Load())+calls > limit:
		return admitted{}, protocol.Failf(protocol.CodeBusy, "this connection has too many calls open; the limit is %d", limit)
	}
	a.count(1)
	return a, nil
}

func (a admitted) end() { a.count(-1) }

func (a admitted) count(sign int32) {
	a.session.open.Add(sign * a.calls)
	a.session.reads.all.Add(int64(sign) * a.units)
	a.party.reads.Add(int64(sign) * a.units)
}
