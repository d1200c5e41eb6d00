package checked

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

// confirmWait is how long the second node may take to commit the start of a page that the first has given.
const confirmWait = 250 * time.Millisecond

// PageCall selects a page of entries.
type PageCall struct {
	protocol.Events
	NoKeys  bool   // every Key is left 0, and MaxBytes is ignored
	MinSize uint64 // that the session has seen
}

// Page holds the entries that a call selects, up to Next.
type Page struct {
	Entries     []Entry
	Next        uint64
	Certificate *entry.Certificate
}

// Entry is a committed entry, with the number of the key that signed it if it is a write.
type Entry struct {
	Position uint64
	Bytes    []byte
	Key      uint32
}

// Page returns a page, and the word of the node that was asked first. A page of a member's feed may be shorter than that word.
func (r *Reader) Page(ctx context.Context, q network.Question, call PageCall) (page *Page, first Word[*Page], failure *network.Failure) {
	m := &pageMatter{reader: r, call: call}
	q.Kind, q.Body = m.asked()
	q.Wait = call.Wait
	if first, failure = hear(ctx, r.Network, q, m); failure != nil {
		return nil, first, failure
	}
	if page = first.Answer; call.Member != "" && page.Next > call.From {
		page, failure = m.confirm(ctx, q.Node, first)
	} else if !call.NoKeys && !first.From.Node.Trusted {
		m.proveKeys(ctx, first)
	}
	return page, first, failure
}

// pageMatter is a page of entries. A page of a member's feed has no proof, and no proof could show that it leaves nothing out.
// Nodes end their pages at different places, so two agree on the stretch that both have covered.
type pageMatter struct {
	reader *Reader
	call   PageCall
	// known says that a node has given a page already, so that an empty one is no answer.
	known bool
}

func (m *pageMatter) asked() (protocol.Kind, protocol.Body) {
	if m.call.NoKeys {
		return protocol.KindEntries, &m.call.Entries
	}
	return protocol.KindEvents, &m.call.Events
}

// confirm returns as much of one node's page as another member's node agrees with.
func (m pageMatter) confirm(ctx context.Context, node string, first Word[*Page]) (*Page, *network.Failure) {
	m.known, m.call.Wait = true, confirmWait
	kind, body := m.asked()
	return Agreed(ctx, m.reader.Network, network.Question{Kind: kind, Body: body, Node: node}, &m, first)
}

func (m *pageMatter) Read(body []byte) (*Page, error) {
	parse, call := protocol.ParseEventsReply, &m.call.Entries
	if m.call.NoKeys {
		parse = parseWithNoKeys
	}
	reply, err := parse(body)
	if err != nil {
		return nil, err
	}
	if reply.Next == call.From && (call.From < m.call.MinSize || m.known) {
		return nil, protocol.Failf(protocol.CodeUnavailable, "it has not reached position %d, which this session has seen", call.From)
	}
	// A node whose roster lacks a succession would pass over the leaver's events, and the reader's cursor with it.
	if call.Member != "" && reply.Next > call.From && reply.Certificate.Size < m.call.MinSize {
		return nil, protocol.Failf(protocol.CodeUnavailable, "it has %d entries, and this session has seen %d", reply.Certificate.Size, m.call.MinSize)
	}
	entries, err := m.reader.checkEntries(call, &reply)
	return &Page{Entries: entries, Next: reply.Next, Certificate: reply.Certificate}, err
}

func (m *pageMatter) Agree(_ context.Context, short, long Word[*Page]) (*Page, error) {
	if short.Answer.Next > long.Answer.Next {
		short, long = long, short
	}
	page, others := *short.Answer, long.Answer.Entries
	if beyond := slices.IndexFunc(others, func(e Entry) bool { return e.Position >= page.Next }); beyond >= 0 {
		others = others[:beyond]
	}
	if len(page.Entries) != len(others) {
		return nil, ErrDiffer
	}
	page.Entries = slices.Clone(page.Entries)
	for i, other := range others {
		e := &page.Entries[i]
		key, same := sharedKey(e.Key, other.Key)
		if !same || e.Position != other.Position || !bytes.Equal(e.Bytes, other.Bytes) {
			return nil, ErrDiffer
		}
		e.Key = key
	}
	// A node that ends its pages early could hold the feed to a crawl.
	if from := m.call.From; page.Next-from < (min(long.Answer.Next, page.Certificate.Size)-from)/2 {
		short.From.Node.Shun()
	}
	if long.Answer.Certificate.Size > page.Certificate.Size {
		page.Certificate = long.Answer.Certificate
	}
	return &page, nil
}

// proveKeys gives the entries of an unfiltered page the keys that the page itself proves. If the page begins in the
// middle of a request, a second node confirms the key of that request.
func (m *pageMatter) proveKeys(ctx context.Context, page Word[*Page]) {
	var key uint32
	for i := range page.Answer.Entries {
		switch e := &page.Answer.Entries[i]; {
		case !holdsNoKey(e.Bytes):
			header, _, _ := entry.ParseHeader(e.Bytes) // what is no write has no key
			key = header.Seal.Key
		case i == 0:
			key = m.confirmKey(ctx, page.From, e)
		}
		page.Answer.Entries[i].Key = key
	}
}

func (m *pageMatter) confirmKey(ctx context.Context, from *network.Link, e *Entry) uint32 {
	if !m.reader.Network.MayConfirm(from.Node) {
		return protocol.UnknownKey
	}
	ctx, cancel := context.WithTimeout(ctx, SecondPatience)
	defer cancel()
	q := network.Question{Kind: protocol.KindReceipt, Body: protocol.JSON(protocol.Receipt{Position: e.Position, MinSize: e.Position + 1, Key: true})}
	both, failure := Agreed(ctx, m.reader.Network, q, receiptMatter{m.reader.Verifier, e.Position}, Word[*protocol.Inclusion]{from, &protocol.Inclusion{Key: e.Key}})
	if failure != nil {
		return protocol.UnknownKey
	}
	return both.Key
}

func (r *Reader) checkEntries(call *protocol.Entries, reply *protocol.EventsReply) ([]Entry, error) {
	certificate := reply.Certificate
	if err := r.Verifier.Check(r.Verifier.Intern(certificate)); err != nil {
		return nil, err
	}
	if reply.Next < call.From || reply.Next > max(call.From, certificate.Size) {
		return nil, fmt.Errorf("a page from position %d ends at %d, with size %d committed", call.From, reply.Next, certificate.Size)
	}
	entries := make([]Entry, len(reply.Entries))
	if call.Member != "" {
		if len(reply.Positions) != len(entries) {
			return nil, fmt.Errorf("it has %d positions for %d entries", len(reply.Positions), len(entries))
		}
		least := call.From
		for i, position := range reply.Positions {
			if position < least || position >= reply.Next {
				return nil, fmt.Errorf("position %d is out of order", position)
			}
			entries[i], least = Entry{position, reply.Entries[i], reply.Keys[i]}, position+1
		}
		return entries, nil
	}
	if reply.Next-call.From != uint64(len(entries)) {
		return nil, fmt.Errorf("it has %d entries for positions %d up to %d", len(entries), call.From, reply.Next)
	}
	if len(entries) == 0 {
		return nil, nil
	}
	leaves := make([]merkle.Hash, len(entries))
	for i, bytes := range reply.Entries {
		entries[i], leaves[i] = Entry{call.From + uint64(i), bytes, reply.Keys[i]}, merkle.LeafHash(bytes)
	}
	_, err := merkle.CheckRange(call.From, leaves, certificate.Size, reply.Proof, certificate.Root)
	return entries, err
}

func parseWithNoKeys(body []byte) (protocol.EventsReply, error) {
	reply, err := protocol.ParseEntriesReply(body)
	return protocol.EventsReply{EntriesReply: reply, Keys: make([]uint32, len(reply.Entries))}, err
}
