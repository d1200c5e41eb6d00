package server

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/internal/protocol"
)

const (
	maxGetsTogether = 64
	keyOverhead     = 24 // bytes that a parsed key takes besides its own
	// A reply with more values than this takes its turn with the scans, so that few are being built at once.
	smallReplyBytes = 64 << 10
)

var errLargeReply = protocol.Failf(protocol.CodeInvalid, "these rows have more than %d bytes; ask for fewer", protocol.MaxPageSize)

type getCall struct {
	protocol.Get
	frame      protocol.Frame
	admittedBy *governance.Roster
	exact      exactSize
}

// barrier returns once the committed state is fit for a linearizable read that has already arrived.
func (s *Server) barrier() error {
	if err := s.confirmed(); err != nil {
		return err
	}
	if !s.Pipeline.Barrier() {
		return protocol.Failf(protocol.CodeNoLeader, "node %s cannot reach a leader with a majority, so it cannot tell what is saved", s.Name)
	}
	return nil
}

// moveGets begins on the gets that have been read. Stale reads go apart, so that they never wait for a leader.
func (c *session) moveGets() {
	calls := c.gets
	c.gets = nil
	if stale := slices.IndexFunc(calls, func(call getCall) bool { return !call.Linearizable }); stale < 0 {
		c.beginGets(calls)
	} else {
		c.beginGets(slices.DeleteFunc(slices.Clone(calls), func(call getCall) bool { return !call.Linearizable }))
		c.beginGets(slices.DeleteFunc(calls, func(call getCall) bool { return call.Linearizable }))
	}
}

// beginGets has one goroutine answer calls that are all linearizable, or all stale.
func (c *session) beginGets(calls []getCall) {
	if len(calls) == 0 {
		return
	}
	bytes := 0
	for i := range calls {
		bytes += len(calls[i].frame.Body) + keyOverhead*len(calls[i].Keys)
	}
	c.failGets(calls, c.spawn(len(calls), bytes, func() { c.answerGets(calls) }))
}

func (c *session) failGets(calls []getCall, err error) (failed bool) {
	for i := 0; err != nil && i < len(calls); i++ {
		c.reply(calls[i].frame.Call, nil, err)
	}
	return err != nil
}

// answerGets lets no call wait behind one that takes longer. It goes by the sessions that they must catch up with,
// which share one deadline, and leaves large replies until last.
func (c *session) answerGets(calls []getCall) {
	defer c.Metrics.reads.Add(float64(len(calls)))
	if calls[0].Linearizable && c.failGets(calls, c.barrier()) {
		return
	}
	slices.SortStableFunc(calls, func(a, b getCall) int { return cmp.Compare(a.MinSize, b.MinSize) })
	var large []getCall
	began := time.Now()
	for i := range calls {
		if reply, err := c.getSmall(&calls[i], began); errors.Is(err, errLargeReply) {
			large = append(large, calls[i])
		} else {
			c.reply(calls[i].frame.Call, reply, err)
		}
	}
	for i := range large {
		turn, err := c.takeBulkTurn()
		if c.failGets(large[i:], err) {
			return
		}
		reply, err := c.readRows(&large[i], protocol.MaxPageSize)
		c.reply(large[i].frame.Call, reply, err)
		turn.end()
	}
}

func (c *session) getSmall(call *getCall, began time.Time) (*protocol.GetReply, error) {
	if _, err := c.catchUpBy(call.MinSize, began.Add(sessionWait)); err != nil {
		return nil, err
	}
	turn, err := c.lanes.rows.take(c.ctx, c.party.Load().name, began.Add(turnWait))
	if err != nil {
		return nil, err
	}
	defer turn.end()
	return c.readRows(call, smallReplyBytes)
}

// readRows needs a node that has caught up with the call's session.
func (c *session) readRows(call *getCall, room int) (reply *protocol.GetReply, err error) {
	view, err := c.viewOf(call.exact)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	roster := view.Roster()
	if call.exact != 0 { // that state may be older than the key, or than its revocation
		roster = c.newestRoster()
	}
	if err := c.recheck(call.admittedBy, roster, call.frame); err != nil {
		return nil, err
	}
	reply = &protocol.GetReply{Size: view.Size(), Time: view.Time(), Values: make([][]byte, len(call.Keys))}
	for i, key := range call.Keys {
		if reply.Values[i], err = view.Get(key); err != nil {
			return nil, err
		}
		if room -= len(reply.Values[i]); room < 0 {
			return nil, errLargeReply
		}
	}
	return reply, nil
}

// bulkView returns a state that is fresh enough, and a bulk turn in which to read it.
func (c *session) bulkView(freshness protocol.Freshness, exact exactSize) (view state.View, release func(), err error) {
	freshness = exact.over(freshness)
	if freshness.Linearizable {
		if err := c.barrier(); err != nil {
			return view, nil, err
		}
	}
	if _, err := c.catchUp(freshness.MinSize); err != nil {
		return view, nil, err
	}
	turn, err := c.takeBulkTurn()
	if err != nil {
		return view, nil, err
	}
	if view, err = c.viewOf(exact); err != nil {
		turn.end()
		return view, nil, err
	}
	return view, func() {
		view.Release()
		turn.end()
	}, nil
}

// scanStep bounds the rows held at once, since each may be large.
const scanStep = 128

func (c *session) scan(call protocol.Scan, exact exactSize) (protocol.Body, error) {
	if len(call.Prefix) == 0 {
		return nil, protocol.Failf(protocol.CodeInvalid, "a scan needs a prefix")
	}
	view, release, err := c.bulkView(call.Freshness, exact)
	if err != nil {
		return nil, err
	}
	defer release()
	reply := &protocol.ScanReply{Size: view.Size(), Time: view.Time(), More: true}
	for after, room := call.After, protocol.MaxPageSize; len(reply.Rows) < call.Limit && reply.More; {
		step := min(scanStep, call.Limit-len(reply.Rows))
		rows, err := view.Scan(call.Prefix, after, step)
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			if room -= len(row.Key) + len(row.Value); room < 0 {
				return reply, nil
			}
			reply.Rows, after = append(reply.Rows, protocol.Row(row)), row.Key
		}
		reply.More = len(rows) == step
	}
	return reply, nil
}
