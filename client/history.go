package client

import (
	"cmp"
	"context"
	"iter"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/client/internal/checked"
	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/client/internal/trail"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// Receipt fetches and verifies a receipt for any committed position.
func (c *Client) Receipt(ctx context.Context, position uint64) (*receipt.Receipt, error) {
	proved, _, err := c.receiptAt(ctx, protocol.Receipt{Position: position}, false)
	return proved, err
}

// receiptAt also returns the key that signed a write, if the call asks for it. Unless checkKey is set, that is one node's word.
func (c *Client) receiptAt(ctx context.Context, call protocol.Receipt, checkKey bool) (proved *receipt.Receipt, key uint32, err error) {
	word, err := c.inclusionFrom(ctx, c.options.Node, call, checkKey)
	if err != nil {
		return nil, 0, err
	}
	reply := word.Answer
	return &receipt.Receipt{Position: call.Position, Entry: reply.Entry, Path: reply.Path, Certificate: reply.Certificate, Lineage: c.Lineage()}, reply.Key, nil
}

// inclusionFrom returns the verified proof of an entry, from the node of a name or from any.
func (c *Client) inclusionFrom(ctx context.Context, node string, call protocol.Receipt, checkKey bool) (checked.Word[*protocol.Inclusion], error) {
	word, err := inOneEra(c, func(order *receipt.Trust) (checked.Word[*protocol.Inclusion], error) {
		call.MinSize = min(c.minSize(), call.Position+1)
		word, failure := c.reader.Receipt(ctx, c.errand.question(node, order), call, checkKey)
		return word, c.errand.failure(failure)
	})
	if err == nil {
		c.Observe(call.Position)
	}
	return word, err
}

// Checkpoint returns a node's newest certificate, verified, and not behind the session. If neither the call nor
// Options.Node names one, it covers every write that was saved before the call, and so needs a majority.
func (c *Client) Checkpoint(ctx context.Context, node string) (*entry.Certificate, error) {
	if cmp.Or(node, c.options.Node) == "" {
		// The first node in reach may lag, or have retired. A linearizable read moves the session past it.
		if _, err := c.Get(ctx, Read{}, governance.RosterKey); err != nil {
			return nil, err
		}
	}
	_, certificate, err := c.Consistency(ctx, node, 0, 0) // a proof from any real size could need entries that are lost
	return certificate, err
}

// Consistency returns a node's proof that the tree of newSize extends that of oldSize, and its newest
// certificate, verified. A newSize of 0 means that certificate's. The caller holds the roots, so it
// checks the proof, with merkle.CheckConsistency.
func (c *Client) Consistency(ctx context.Context, node string, oldSize, newSize uint64) ([]merkle.Hash, *entry.Certificate, error) {
	reply, err := inOneEra(c, func(order *receipt.Trust) (*protocol.ConsistencyReply, error) {
		floor, err := c.floor(ctx)
		if err != nil {
			return nil, err
		}
		q := c.errand.question(cmp.Or(node, c.options.Node), order)
		reply, failure := c.reader.Consistency(ctx, q, protocol.Consistency{OldSize: oldSize, NewSize: newSize, MinSize: floor})
		if failure != nil || order != c.Order() { // An answer from before an order must not enter the session.
			return nil, c.errand.failure(failure)
		}
		return reply, c.show(ctx, reply.Certificate.Size)
	})
	if err != nil {
		return nil, nil, err
	}
	return reply.Proof, reply.Certificate, nil
}

// Query selects committed entries.
type Query struct {
	From   uint64
	Limit  int           // of one Span; the default and the most is 8,192
	Bytes  int           // of the entries in one Span, which has at least one all the same; the default and the most is 1 MiB
	Member string        // if set, only the writes that this member made or that mention it
	Wait   time.Duration // how long to wait, at most 30 s, if From is not committed yet
	Node   string        // the node to ask; the default is Options.Node, or else any
	// MarkLate has Span.Events say which are of late drawings, at the cost of reading those drawings.
	MarkLate bool
	// States has Span.Events say what state each has left, at the cost of reading the earlier events that the client has not met.
	States bool
	// NoKeys leaves Entry.Key 0, opens no sealed document, and ignores Bytes.
	NoKeys bool
	// LongCursor has CursorAt give some hundred roots, in up to 8 KB, so that after a recovery less is undone for nothing.
	LongCursor bool

	pin *atomic.Pointer[pin] // see Pin
	// beside is a further history that the pages must be of; see Handed and Spans.
	beside *pin
	// anyRoster takes a page from a node that is behind the session, though that may lack the events of a member that has just been succeeded.
	anyRoster bool

	unhandled *func() uint64 // see Lagging; a pointer, so that queries can be compared
}

// UnknownKey is the Key of a write whose request began in a range whose loss the members have accepted. In an
// unfiltered feed it also stands for a key that no second node could confirm.
const UnknownKey = protocol.UnknownKey

// Entry is a committed entry.
type Entry struct {
	Position uint64
	Bytes    []byte
	// Key is the number of the member's key that signed a write.
	Key uint32
}

// Span holds the entries that a Query selects, up to Next. Without a Member they have been verified
// against the certificate. With one a trusted node has given them, or nodes of two members.
type Span struct {
	Entries     []Entry
	Next        uint64 // the From of the next query
	Certificate *entry.Certificate
	Node        string // who answered

	from  *network.Link
	tree  merkle.Prefix   // the mark of the largest that Node has shown with this page
	late  map[uint64]bool // by position
	after map[uint64][]State
	open  func(Event) Event
}

// Entries returns one span of the ledger. A member's is selected by a roster that is not behind the session
// or, if it is from the start, not behind any vote that was saved before the call.
func (c *Client) Entries(ctx context.Context, query Query) (*Span, error) {
	if query.From <= 1 {
		if err := c.awaitSuccessions(ctx, query); err != nil {
			return nil, err
		}
	}
	return c.entries(ctx, query, "")
}

// awaitSuccessions moves the session past every vote so far, which may have given a member another's events.
// The reader may have heard of such a vote through another profile.
func (c *Client) awaitSuccessions(ctx context.Context, query Query) (err error) {
	if query.Member != "" {
		_, err = c.Get(ctx, Read{Node: query.Node})
	}
	return err
}

func (c *Client) entries(ctx context.Context, query Query, avoid string) (*Span, error) {
	if query.Member != "" {
		if err := entry.CheckName(query.Member); err != nil {
			return nil, errorf(Refused, "invalid", "%v", err)
		}
	}
	return inOneEra(c, func(order *receipt.Trust) (*Span, error) { return c.span(ctx, order, query, avoid) })
}

func (c *Client) span(ctx context.Context, order *receipt.Trust, query Query, avoid string) (*Span, error) {
	if err := c.movePin(ctx, query); err != nil {
		return nil, err
	}
	floor, err := c.floor(ctx)
	if err != nil {
		return nil, err
	}
	call := checked.PageCall{NoKeys: query.NoKeys, MinSize: floor}
	if query.anyRoster {
		call.MinSize = 0
	}
	call.MaxBytes = pageLimit(query.Bytes, protocol.MaxEntriesBytes)
	call.Entries = protocol.Entries{From: query.From, Limit: pageLimit(query.Limit, protocol.MaxEntries), Member: query.Member, Wait: query.Wait}
	if query.From < call.MinSize {
		call.Wait = max(query.Wait, time.Second)
	}
	q := c.errand.question(cmp.Or(query.Node, c.options.Node), order)
	q.Avoid = []string{avoid}
	page, first, failure := c.reader.Page(ctx, q, call)
	if failure != nil || order != c.Order() { // A page from before an order must not enter the session.
		return nil, c.errand.failure(failure)
	}
	span := spanOf(page, first)
	if query.pin != nil && span.Next > query.From {
		if err := c.markPage(ctx, query, era(order), span); err != nil && ResultOf(err) != Refused && avoid == "" {
			return c.span(ctx, order, query, span.Node) // That node may just have failed.
		} else if err != nil {
			return nil, err
		}
	}
	if query.Member != "" {
		err = c.show(ctx, span.Certificate.Size) // no later page is selected by an older roster
	} else if span.Next > query.From {
		err = c.show(ctx, span.Next)
	}
	if err != nil {
		return nil, err
	}
	if err := c.sealer().openSpan(ctx, query, span); err != nil {
		return nil, err
	}
	if query.MarkLate {
		if err := c.findLate(ctx, query.Node, span); err != nil {
			return nil, err
		}
	}
	if query.States {
		if err := c.findStates(ctx, order, query.Node, span); err != nil {
			return nil, err
		}
	}
	return span, nil
}

// spanOf returns a checked page as a span, given the word of the first node that was asked for it.
func spanOf(page *checked.Page, first checked.Word[*checked.Page]) *Span {
	shown := first.Answer.Certificate
	span := &Span{Next: page.Next, Certificate: page.Certificate, Node: first.From.Node.Name, from: first.From, tree: trail.Mark(merkle.Prefix{Size: shown.Size, Root: shown.Root})}
	if page.Entries != nil {
		span.Entries = make([]Entry, len(page.Entries))
	}
	for i, e := range page.Entries {
		span.Entries[i] = Entry(e)
	}
	return span
}

// Feed yields the entries that query selects, in order, with no gap or repeat, and waits for more. It
// moves between nodes as they fail, and ends only with ctx, the client, a refusal, RuleUnstored, RuleOldSeeds, or at a loss
// that the members have accepted, after yielding that error. To resume, start from the last position handled plus one, which a Cursor can store.
// A start past the ledger's end is refused.
func (c *Client) Feed(ctx context.Context, query Query) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for span, err := range c.Spans(ctx, query) {
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, e := range span.Entries {
				if !yield(e, nil) {
					return
				}
			}
		}
	}
}
