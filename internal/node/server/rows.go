package server

import (
	"errors"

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

// view returns the committed state once it has caught up with a session.
func (s *Server) view(minSize uint64) (state.View, error) {
	if _, err := s.catchUp(minSize); err != nil {
		return state.View{}, err
	}
	return s.Pipeline.State.View(), nil
}

// moveGets begins on the gets that have been read.
func (c *session) moveGets() {
	calls, bytes := c.gets, c.getBytes
	if c.gets, c.getBytes = nil, 0; len(calls) == 0 {
		return
	}
	err := c.spawn(len(calls), bytes, func() {
		// Stale reads go first, so that they never wait for a leader.
		linearizable := calls[:0]
		for _, call := range calls {
			if call.Linearizable {
				linearizable = append(linearizable, call)
			} else {
				c.getRows(&call, nil)
			}
		}
		if len(linearizable) > 0 {
			err := c.barrier()
			for i := range linearizable {
				c.getRows(&linearizable[i], err)
			}
		}
		c.Metrics.reads.Add(float64(len(calls)))
	})
	for i := 0; err != nil && i < len(calls); i++ {
		c.reply(calls[i].frame.Call, nil, err)
	}
}

// getRows answers a call, with err if its barrier failed.
func (c *session) getRows(call *getCall, err error) {
	var reply *protocol.GetReply
	if err == nil {
		reply, err = c.readRows(call, smallReplyBytes)
	}
	if errors.Is(err, errLargeReply) {
		var release func()
		if release, err = c.takeBulkSlot(); err == nil {
			defer release()
			reply, err = c.readRows(call, protocol.MaxPageSize)
		}
	}
	c.reply(call.frame.Call, reply, err)
}

func (c *session) readRows(call *getCall, room int) (*protocol.GetReply, error) {
	view, err := c.view(call.MinSize)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	if err := c.recheck(call.admittedBy, view.Roster(), call.frame); err != nil {
		return nil, err
	}
	reply := &protocol.GetReply{Size: view.Size(), Time: view.Time(), Values: make([][]byte, len(call.Keys))}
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

// bulkView returns a state that is fresh enough, and a bulk slot in which to read it.
func (c *session) bulkView(freshness protocol.Freshness) (view state.View, release func(), err error) {
	if freshness.Linearizable {
		if err := c.barrier(); err != nil {
			return view, nil, err
		}
	}
	if _, err := c.catchUp(freshness.MinSize); err != nil {
		return view, nil, err
	}
	releaseSlot, err := c.takeBulkSlot()
	if err != nil {
		return view, nil, err
	}
	view = c.Pipeline.State.View()
	return view, func() {
		view.Release()
		releaseSlot()
	}, nil
}

// scanStep bounds the rows held at once, since each may be large.
const scanStep = 128

func (c *session) scan(call protocol.Scan) (protocol.Body, error) {
	if len(call.Prefix) == 0 {
		return nil, protocol.Failf(protocol.CodeInvalid, "a scan needs a prefix")
	}
	view, release, err := c.bulkView(call.Freshness)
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
