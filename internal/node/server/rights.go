package server

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// unknownKeyEvery is how often calls under unknown keys may make a node ask the leader. Anyone can make such a key.
const unknownKeyEvery = 20 * time.Millisecond

// rights is what one roster makes of a connection's key.
type rights struct {
	roster *governance.Roster
	reader string // whose key it is; empty if it may read nothing
	left   bool   // that is a member that has left
}

func (c *session) rightsUnder(roster *governance.Roster) rights {
	reader, _ := roster.Reader(c.key)
	member, _ := roster.Member(reader)
	return rights{roster, reader, member.Left}
}

func (s *Server) newestRoster() *governance.Roster {
	view := s.Pipeline.State.View()
	defer view.Release()
	return view.Roster()
}

// recheck judges a read once its answer is made, by a roster that is no older than that answer. A call can wait
// for as long as its client leaves earlier replies unread, so the roster that admitted it proves nothing.
func (c *session) recheck(admittedBy, roster *governance.Roster, frame protocol.Frame) error {
	if roster == admittedBy {
		return nil
	}
	switch now := c.rightsUnder(roster); {
	case now.reader == "":
		return c.unknownKey()
	case now.left:
		return now.confine(frame)
	}
	return nil
}

func (s *Server) unknownKey() error {
	return protocol.Failf(protocol.CodeForbidden, "node %s knows no member or auditor with this connection's key", s.Name)
}

// turnAwayStranger answers a call under a key that this node's roster does not admit. The node may lag behind the
// write that added the key, so it forbids a read only as a linearizable read would. A write is never refused for its key.
func (c *session) turnAwayStranger(frame protocol.Frame) error {
	revoked := slices.ContainsFunc(c.roster.Members, func(m governance.Member) bool {
		_, listed := m.Find(c.key)
		return listed
	})
	switch {
	case revoked, frame.Kind == protocol.KindWrite, frame.Kind == protocol.KindOldWrite, frame.Kind == protocol.KindAfter,
		frame.Kind == protocol.KindClearance, frame.Kind == protocol.KindAbridge:
		return c.unknownKey()
	case c.open.Load() >= maxOpenStrangerCalls/2: // the rest are for Watch and Directory
		return protocol.Failf(protocol.CodeBusy, "node %s is still finding out whether this connection's key is known", c.Name)
	}
	return c.answer(frame.Call, func() (protocol.Body, error) {
		time.Sleep(unknownKeyEvery - c.now()%unknownKeyEvery)
		if err := c.barrier(); err != nil {
			return nil, protocol.Failf(asFailure(err, protocol.CodeUnavailable).Code, "%v, and so whether this connection's key, which it does not know, is new", err)
		}
		if _, known := c.newestRoster().Reader(c.key); known {
			return nil, protocol.Failf(protocol.CodeUnavailable, "node %s has only now heard of this connection's key; ask again", c.Name)
		}
		return nil, c.unknownKey()
	})
}

// confine keeps a member that has left from following the others' trade. It still needs to pass on and
// close what it holds, so it may read a bill or credit that it can name, its own lists, instructions and references, and the entries
// that concern it. A call that does not parse is left for dispatch to refuse.
func (r *rights) confine(frame protocol.Frame) error {
	allowed := true
	switch frame.Kind {
	case protocol.KindGet:
		call, _ := protocol.ParseGet(frame.Body)
		allowed = !slices.ContainsFunc(call.Keys, func(key []byte) bool { return !r.leaverMayGet(key) })
	case protocol.KindScan:
		call, err := protocol.ParseScan(frame.Body)
		kind, _, _ := trade.SplitKey(call.Prefix)
		allowed = err != nil || kind == trade.KindDrawing && bytes.IndexByte(call.Prefix, 0) > 0 ||
			slices.ContainsFunc(namesOf(r.roster, r.reader), func(name string) bool {
				return bytes.HasPrefix(call.Prefix, trade.ListPrefix(trade.Held, name)) || bytes.HasPrefix(call.Prefix, trade.ListPrefix(trade.Awaiting, name)) ||
					bytes.HasPrefix(call.Prefix, trade.BillKey(name+"/"))
			})
	case protocol.KindList:
		call, err := protocol.ParseList(frame.Body)
		allowed = err != nil || slices.Contains(namesOf(r.roster, r.reader), call.Member)
	case protocol.KindEntries:
		call, err := protocol.ParseEntries(frame.Body)
		allowed = err != nil || call.Member == r.reader
	case protocol.KindEvents:
		call, err := protocol.ParseEvents(frame.Body)
		allowed = err != nil || call.Member == r.reader
	case protocol.KindPick: // It gets receipts instead, each of which is judged by its entry.
		allowed = false
	}
	if allowed {
		return nil
	}
	return confined(r.reader)
}

// leaverMayGet allows every row that the rules may read for the member's own writes, since its client previews those.
func (r *rights) leaverMayGet(key []byte) bool {
	if len(key) == 0 {
		return true
	}
	switch key[0] {
	case rules.BillPrefix, rules.CreditPrefix, rules.DrawingPrefix, rules.HistoryPrefix, rules.GovernancePrefix:
		return true
	case rules.InstructionPrefix, rules.FilingPrefix:
		return bytes.HasPrefix(key[1:], []byte(r.reader+"/"))
	}
	return slices.ContainsFunc(namesOf(r.roster, r.reader), func(name string) bool { return bytes.HasPrefix(key, rules.AppendReferenceKey(nil, name, "")) })
}

func confined(member string) error {
	return protocol.Failf(protocol.CodeForbidden, "%s has left, and may read only its own lists, feed and receipts, and the bills and credits that it names", member)
}

// confineReceipt is confine for a receipt, which only its entry can decide. A member that has left gets those
// of its own feed, and the history of a bill or credit that it names.
func (c *session) confineReceipt(l *ledger.Ledger, call *protocol.Receipt, stored []byte) error {
	view := c.Pipeline.State.View()
	now, witness := c.rightsUnder(view.Roster()), c.Pipeline.State.Witness(view, l)
	view.Release()
	if !now.left || isEventOf(call.Document, stored) {
		return nil
	}
	if allowed, err := concerns(newestRows{c.Pipeline.State}, witness, namesOf(now.roster, now.reader), call.Position, stored); !allowed {
		return cmp.Or(err, confined(now.reader))
	}
	return nil
}

// isEventOf tells whether an entry is in the history of the bill or credit whose row has this key.
func isEventOf(key, stored []byte) bool {
	kind, id, _ := trade.SplitKey(key)
	if kind != trade.KindBill && kind != trade.KindCredit || entry.KindOf(stored) != entry.KindWrite {
		return false
	}
	_, body, err := entry.ParseHeader(stored)
	if err != nil {
		return false
	}
	write, err := entry.ParseWrite(body)
	if err != nil {
		return false
	}
	event, err := trade.ParseEvent(write)
	return err == nil && event.Touches(kind, id)
}
