package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// Event is a write that has been saved.
type Event struct {
	Position    uint64           `json:"position"`
	Time        entry.Time       `json:"time"`
	Member      string           `json:"member"`
	Key         uint32           `json:"key"`             // the number of the member's key that signed it, or UnknownKey
	Kind        string           `json:"kind"`            // bill, credit, record or governance
	Name        string           `json:"event,omitempty"` // such as transfer; empty for governance
	Description string           `json:"description"`
	Details     trade.Event      `json:"details,omitzero"`
	Late        bool             `json:"late,omitempty"`    // its drawing was presented late; in a history, or with Query.MarkLate
	After       []State          `json:"after,omitempty"`   // with Query.States: each bill, credit and drawing of the event, as it has left them
	Version     uint64           `json:"version,omitempty"` // in a history: the document's, after the event
	Receipt     *receipt.Receipt `json:"receipt,omitempty"` // in a history; it has been verified
	Write       entry.Write      `json:"-"`                 // as the ledger has it
	Sealed
}

// Event decodes an entry of kind entry.KindWrite, such as one from a feed. Unlike Span.Events, it opens nothing that is sealed.
func (e Entry) Event() (Event, error) {
	event, err := e.undescribed()
	if event.Write.Op >= entry.FirstGovernanceOp {
		event.Description = governance.Describe(event.Write)
	} else if event.Kind != "" {
		event.Description = trade.Describe(event.Write)
	}
	return event, err
}

// undescribed is Event without the Description, which costs more than all the rest.
func (e Entry) undescribed() (Event, error) {
	header, body, err := entry.ParseHeader(e.Bytes)
	if err != nil {
		return Event{}, err
	}
	event := Event{Position: e.Position, Time: header.Time, Member: header.Member, Key: e.Key, Kind: "governance"}
	if header.Sealed {
		event.Key = header.Seal.Key
	}
	if event.Write, err = entry.ParseWrite(body); err != nil {
		return Event{}, err
	}
	op := event.Write.Op
	if op >= entry.FirstGovernanceOp {
		return event, nil
	}
	event.Kind, event.Name = trade.KindOf(op).String(), trade.OpName(op)
	event.Details, err = trade.ParseEvent(event.Write)
	return event, err
}

// HistoryPage is a run of a document's events, oldest first.
type HistoryPage struct {
	Position uint64  `json:"position"`
	Total    uint64  `json:"total"` // how many events the document has as of Position
	Events   []Event `json:"events"`
	Next     uint64  `json:"next,omitempty"` // the skip of the next page, if there is one
}

// History reads at most limit events of a bill, credit or record, after its first skip, each with a
// verified receipt. A limit of 0 is 1,000, which is also the most.
func (c *Client) History(ctx context.Context, read Read, kind trade.Kind, id string, skip uint64, limit int) (*HistoryPage, error) {
	return readOpened(ctx, c, read, kind, id, func(id string) (*HistoryPage, error) { return c.savedHistory(ctx, read, kind, id, skip, limit) }, c.sealer().openHistory)
}

// savedHistory is History as the ledger has it.
func (c *Client) savedHistory(ctx context.Context, read Read, kind trade.Kind, id string, skip uint64, limit int) (*HistoryPage, error) {
	history, at, err := getDocument(ctx, c, read, kind, id, func(normal string, value []byte) (trade.History, error) {
		id = normal
		return trade.DecodeHistory(kind, value)
	})
	if err != nil {
		return nil, err
	}
	page := &HistoryPage{Position: at.Position, Total: history.Events}
	skip = min(skip, page.Total)
	end := min(skip+uint64(pageLimit(limit, 1000)), page.Total)
	if end < page.Total {
		page.Next = end
	}
	marks, err := c.timeline().marks(ctx, Read{Stale: read.Stale}, trade.Key(kind, id), &history, skip, end)
	if err != nil {
		return nil, err
	}
	if page.Events, err = c.timeline().events(ctx, kind, id, marks, !read.Stale); err != nil {
		return nil, err
	}
	late, err := c.timeline().lateAmong(ctx, read, page.Events)
	if err != nil {
		return nil, err
	}
	for i := range page.Events {
		page.Events[i].markLate(late)
	}
	return page, nil
}

// timelineReader follows the history of one document, from its rows to the receipts of its events.
type timelineReader struct {
	ledger interface {
		Get(ctx context.Context, read Read, keys ...[]byte) (*Values, error)
		receiptAt(ctx context.Context, call protocol.Receipt, checkKey bool) (proved *receipt.Receipt, key uint32, err error)
		pick(ctx context.Context, positions []uint64) map[uint64][]byte
	}
	picked map[uint64][]byte // see withPicked
}

func (c *Client) timeline() timelineReader { return timelineReader{ledger: c} }

// withPicked returns a reader that has the entries at some places at hand, as far as it could pick them. Their events
// then come with no receipt, key or description.
func (r timelineReader) withPicked(ctx context.Context, marks []trade.Mark) timelineReader {
	if len(marks) > 0 {
		positions := make([]uint64, len(marks))
		for i, mark := range marks {
			positions[i] = mark.Position
		}
		r.picked = r.ledger.pick(ctx, positions)
	}
	return r
}

// pickedAt returns the event at a place if it is at hand, and of the document. Otherwise a receipt will tell what is wrong.
func (r timelineReader) pickedAt(kind trade.Kind, id string, mark trade.Mark) (_ Event, found bool) {
	stored, found := r.picked[mark.Position]
	if !found {
		return Event{}, false
	}
	event, err := Entry{Position: mark.Position, Bytes: stored, Key: UnknownKey}.undescribed()
	event.Version = mark.Version
	return event, err == nil && event.Details.Touches(kind, id)
}

// marks returns the places of a document's events from the first up to end, counting from 0.
func (r timelineReader) marks(ctx context.Context, read Read, key []byte, h *trade.History, first, end uint64) ([]trade.Mark, error) {
	if first == end {
		return nil, nil
	}
	var keys [][]byte
	for page := first / trade.PageEvents; page < h.Pages() && page*trade.PageEvents < end; page++ {
		keys = append(keys, trade.PageKey(key, page))
	}
	var marks []trade.Mark
	for keys := range slices.Chunk(keys, 1000) {
		pages, err := r.ledger.Get(ctx, read.settled(), keys...)
		if err != nil {
			return nil, err
		}
		for _, value := range pages.Values {
			page, err := trade.DecodePage(value)
			if err != nil {
				return nil, badRow(err)
			}
			marks = append(marks, page...)
		}
	}
	marks = append(marks, h.Recent()...)
	from := first % trade.PageEvents
	if uint64(len(marks)) < from+end-first {
		return nil, badRow(fmt.Errorf("a history of %d events lists too few", h.Events))
	}
	return marks[from : from+end-first], nil
}

// changes returns the places of those of a document's events that used up a version.
func (r timelineReader) changes(ctx context.Context, key []byte, h *trade.History) ([]trade.Mark, error) {
	marks, err := r.marks(ctx, Read{}, key, h, 0, h.Events)
	return slices.CompactFunc(marks, func(a, b trade.Mark) bool { return a.Version == b.Version }), err
}

// events fetches the events of a document that are at some places.
func (r timelineReader) events(ctx context.Context, kind trade.Kind, id string, marks []trade.Mark, checkKey bool) ([]Event, error) {
	events, losses := make([]Event, len(marks)), make([]error, len(marks))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for i, mark := range marks {
		if event, found := r.pickedAt(kind, id, mark); found {
			events[i] = event
			continue
		}
		group.Go(func() (err error) {
			if events[i], err = r.eventAt(ctx, kind, id, mark, checkKey); isLost(err) {
				losses[i], err = err, nil
			}
			return err
		})
	}
	return events, cmp.Or(group.Wait(), cmp.Or(losses...))
}

func (r timelineReader) eventAt(ctx context.Context, kind trade.Kind, id string, mark trade.Mark, checkKey bool) (Event, error) {
	proof, key, err := r.ledger.receiptAt(ctx, protocol.Receipt{Position: mark.Position, Key: true, Document: trade.Key(kind, id)}, checkKey)
	if err != nil {
		return Event{}, err
	}
	event, err := Entry{Position: mark.Position, Bytes: proof.Entry, Key: key}.Event()
	if err == nil && !event.Details.Touches(kind, id) {
		err = fmt.Errorf("it lists position %d, which is no event of %v %q", mark.Position, kind, id)
	}
	event.Version, event.Receipt = mark.Version, proof
	return event, badRow(err)
}

// ifRepeated calls use with the saved event of the same op that built on e's version, if there is one.
// What the client takes from the state may have changed since, and a repeat must be the same write.
func (r timelineReader) ifRepeated(ctx context.Context, e *trade.Event, h *trade.History, use func(first trade.Event)) error {
	if e.Version >= h.Version {
		return nil
	}
	kind := trade.KindOf(e.Op)
	marks, err := r.marks(ctx, Read{}, trade.Key(kind, e.Document), h, 0, h.Events)
	i := sort.Search(len(marks), func(i int) bool { return marks[i].Version > e.Version })
	if i == len(marks) {
		return err
	}
	first, err := r.eventAt(ctx, kind, e.Document, marks[i], false)
	if err == nil && first.Details.Op == e.Op {
		use(first.Details)
	}
	return err
}
