package server

import (
	"bytes"
	"cmp"
	"slices"

	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// confine keeps a member that has left from following the others' trade. It still needs to pass on and
// close what it holds, so it may read a bill or credit that it can name, its own lists and references, and the entries
// that concern it. A call that does not parse is left for dispatch to refuse.
func (c *session) confine(frame protocol.Frame) error {
	allowed := true
	switch frame.Kind {
	case protocol.KindGet:
		call, _ := protocol.ParseGet(frame.Body)
		allowed = !slices.ContainsFunc(call.Keys, func(key []byte) bool {
			return len(key) > 0 && !bytes.HasPrefix(key, rules.AppendReferenceKey(nil, c.reader, "")) &&
				!slices.Contains([]byte{rules.BillPrefix, rules.CreditPrefix, rules.DrawingPrefix, rules.HistoryPrefix, rules.GovernancePrefix}, key[0])
		})
	case protocol.KindScan:
		call, err := protocol.ParseScan(frame.Body)
		kind, _, _ := trade.SplitKey(call.Prefix)
		allowed = err != nil || kind == trade.KindDrawing && bytes.IndexByte(call.Prefix, 0) > 0 ||
			slices.ContainsFunc(namesOf(c.roster, c.reader), func(name string) bool {
				return bytes.HasPrefix(call.Prefix, trade.ListPrefix(trade.Held, name)) || bytes.HasPrefix(call.Prefix, trade.ListPrefix(trade.Awaiting, name))
			})
	case protocol.KindEntries:
		call, err := protocol.ParseEntries(frame.Body)
		allowed = err != nil || call.Member == c.reader
	case protocol.KindEvents:
		call, err := protocol.ParseEvents(frame.Body)
		allowed = err != nil || call.Member == c.reader
	}
	if allowed {
		return nil
	}
	return confined(c.reader)
}

func confined(member string) error {
	return protocol.Failf(protocol.CodeForbidden, "%s has left, and may read only its own lists, feed and receipts, and the bills and credits that it names", member)
}

// formerReceipt is receipt for a member that has left. It judges only once the position is committed
// here, since the member may hold a receipt for it before that.
func (s *Server) formerReceipt(member string, call *protocol.Receipt) (protocol.Body, error) {
	inclusion, err := s.include(call)
	if err != nil {
		return nil, err
	}
	view := s.Pipeline.State.View()
	defer view.Release()
	if allowed, err := concerns(view, namesOf(view.Roster(), member), inclusion.Entry); !allowed {
		return nil, cmp.Or(err, confined(member))
	}
	return protocol.JSON(inclusion), nil
}
