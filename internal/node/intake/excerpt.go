package intake

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// An entry node proves writes from its own ledger, so it must first have applied all that comes before them. After
// an outage that is everybody's backlog, over links that have yet to reach their speed. So while it trails, the leader sends it the few hashes that
// join its own batches to a certificate. It makes those batches' entries itself, from the requests that it has kept.

// An Excerpt takes no further batch past either of these. The rest wait for the entry node's own ledger.
const (
	maxExcerptNodes = 8 << 10
	maxExcerptBytes = 256 << 10 // of entries
)

// Ledger is where committed entries and their proofs come from.
type Ledger interface {
	merkle.Nodes
	Entry(position uint64) ([]byte, error)
}

// Excerpt is as much of the committed ledger as the answers to some batches need. It never changes.
type Excerpt struct {
	Certificate *entry.Certificate
	ids         []uint64 // ascending; the copies whose verdicts hold as of Certificate
	nodes       map[subtree]merkle.Hash
	entries     map[uint64][]byte // by position: the earlier entries that have used these writes' versions or references
}

type subtree struct {
	level int
	index uint64
}

func (a subtree) compare(b subtree) int {
	return cmp.Or(a.level-b.level, cmp.Compare(a.index, b.index))
}

// sentVerdict is a verdict that has left, and the size of the log at the root entry that it named.
type sentVerdict struct {
	id, first, end, size uint64
	exceptions           []Exception
}

// DueExcerpt describes an Excerpt that the leader should send, unasked. The Judge's caller fills it, since that may read the disk.
type DueExcerpt struct {
	To          string
	certificate *entry.Certificate
	verdicts    []sentVerdict
	later       bool // it is a part of repeats, and not the first
}

const (
	// repeatsTogether is how many earlier entries are sure to fit in an excerpt with their proofs, if they are small.
	repeatsTogether = 256
	// These bound what one DueExcerpt may put on a link. Only its first excerpt of repeats has room for large entries.
	mostRepeatExcerpts = 32
	laterExcerptBytes  = 80 << 10
)

// Split separates the batches with an Earlier exception from the fresh ones, which may be nil. The earlier entries may have
// to come from the disk, and any member can repeat old writes. They may also fill several excerpts.
func (o *DueExcerpt) Split() (fresh *DueExcerpt, repeats []*DueExcerpt) {
	met := repeatsTogether // by the last of repeats
	for _, c := range o.verdicts {
		part, own := &fresh, c.repeats()
		if met += own; own > 0 {
			if met > repeatsTogether {
				repeats, met = append(repeats, nil), own
			}
			part = &repeats[len(repeats)-1]
		}
		if *part == nil {
			*part = &DueExcerpt{To: o.To, certificate: o.certificate, later: own > 0 && len(repeats) > 1}
		}
		(*part).verdicts = append((*part).verdicts, c)
	}
	return fresh, repeats[:min(len(repeats), mostRepeatExcerpts)]
}

func (c *sentVerdict) repeats() (count int) {
	for _, e := range c.exceptions {
		if e.Why == Earlier {
			count++
		}
	}
	return count
}

// Fill reads the excerpt. It leaves out any batch that the ledger cannot prove.
func (o *DueExcerpt) Fill(ledger Ledger) *Message {
	e := &Excerpt{Certificate: o.certificate, nodes: map[subtree]merkle.Hash{}, entries: map[uint64][]byte{}}
	c := copier{from: ledger, to: e}
	if o.later {
		c.bytes = maxExcerptBytes - laterExcerptBytes
	}
	c.prover = merkle.Prover{Nodes: &c, Size: o.certificate.Size}
	for i := range o.verdicts {
		if c.copyFor(&o.verdicts[i]) {
			e.ids = append(e.ids, o.verdicts[i].id)
		}
	}
	slices.Sort(e.ids)
	return &Message{Excerpt: e}
}

// copier puts into an excerpt whatever its prover asks for.
type copier struct {
	from   Ledger
	to     *Excerpt
	prover merkle.Prover
	bytes  int
}

func (c *copier) Node(level int, index uint64) (merkle.Hash, error) {
	hash, err := c.from.Node(level, index)
	if err == nil {
		c.to.nodes[subtree{level, index}] = hash
	}
	return hash, err
}

func (c *copier) prove(first, end uint64) bool {
	if len(c.to.nodes) >= maxExcerptNodes || c.bytes >= maxExcerptBytes {
		return false
	}
	_, err := c.prover.Range(first, end)
	return err == nil
}

func (c *copier) copyFor(sent *sentVerdict) bool {
	for _, e := range sent.exceptions {
		if e.Why != Earlier {
			continue
		}
		earlier, err := c.from.Entry(e.Position)
		if err != nil || !c.prove(e.Position, e.Position+1) {
			return false
		}
		c.to.entries[e.Position], c.bytes = slices.Clone(earlier), c.bytes+len(earlier) // or it would keep its bundle alive
	}
	return sent.first == sent.end || c.prove(sent.first, sent.end)
}

func (e *Excerpt) covers(b *Batch) bool {
	_, found := slices.BinarySearch(e.ids, b.ID)
	return found
}

// LedgerFor returns a ledger that has all that the answer to a batch needs, if the batch was finished with this excerpt.
func (e *Excerpt) LedgerFor(b *Batch) (Ledger, error) {
	l := &batchLedger{Excerpt: e, first: b.Verdict.Before, hashed: map[subtree]merkle.Hash{}}
	var request entry.Request
	first, exceptions := 0, b.Verdict.Exceptions
	for _, encoded := range b.Requests {
		if err := request.Parse(encoded); err != nil {
			return nil, err
		}
		var omitted []entry.Omitted
		for ; len(exceptions) > 0 && exceptions[0].Write < first+len(request.Bodies); exceptions = exceptions[1:] {
			index := max(0, exceptions[0].Write-first)
			omitted = append(omitted, entry.Omitted{Index: index, Hash: merkle.LeafHash(request.Bodies[index])})
		}
		l.add(&request, request.Header(b.Verdict.Time, omitted))
		first += len(request.Bodies)
	}
	if len(l.own) > 0 {
		if root, err := merkle.Root(l, e.Certificate.Size); err != nil || root != e.Certificate.Root {
			return nil, cmp.Or(err, errors.New("the leader's excerpt does not hold them"))
		}
	}
	return l, nil
}

// batchLedger is an excerpt together with one batch's entries.
type batchLedger struct {
	*Excerpt
	first  uint64
	own    [][]byte
	hashed map[subtree]merkle.Hash
}

func (l *batchLedger) add(request *entry.Request, header entry.Header) {
	const headerRoom = 128
	omitted := header.Seal.Omitted
	for i, body := range request.Bodies {
		if len(omitted) > 0 && omitted[0].Index == i {
			omitted = omitted[1:]
			continue
		}
		l.own, header.Sealed = append(l.own, append(header.Append(make([]byte, 0, headerRoom+len(body))), body...)), false
	}
}

// holdsAny tells whether any of the batch's entries is from first up to end.
func (l *batchLedger) holdsAny(first, end uint64) bool {
	return max(first, l.first) < min(end, l.first+uint64(len(l.own)))
}

func (l *batchLedger) Entry(position uint64) ([]byte, error) {
	if l.holdsAny(position, position+1) {
		return l.own[position-l.first], nil
	}
	if e, ok := l.entries[position]; ok {
		return e, nil
	}
	return nil, fmt.Errorf("the leader's excerpt lacks entry %d", position)
}

// Node hashes every subtree that holds one of the batch's entries, so a wrong entry gives a wrong root.
func (l *batchLedger) Node(level int, index uint64) (merkle.Hash, error) {
	at := subtree{level, index}
	if !l.holdsAny(index<<level, (index+1)<<level) {
		if hash, ok := l.nodes[at]; ok {
			return hash, nil
		}
		return merkle.Hash{}, fmt.Errorf("the leader's excerpt lacks subtree %d of level %d", index, level)
	}
	hash, ok := l.hashed[at]
	switch {
	case ok:
		return hash, nil
	case level == 0:
		hash = merkle.LeafHash(l.own[index-l.first])
	default:
		left, leftErr := l.Node(level-1, 2*index)
		right, rightErr := l.Node(level-1, 2*index+1)
		if err := cmp.Or(leftErr, rightErr); err != nil {
			return merkle.Hash{}, err
		}
		hash = merkle.NodeHash(left, right)
	}
	l.hashed[at] = hash
	return hash, nil
}

func (e *Excerpt) append(b []byte) []byte {
	b = entry.AppendUint(e.Certificate.Append(b), uint64(len(e.ids)))
	for _, id := range e.ids {
		b = entry.AppendUint(b, id)
	}
	b = entry.AppendUint(b, uint64(len(e.nodes)))
	for _, at := range slices.SortedFunc(maps.Keys(e.nodes), subtree.compare) {
		hash := e.nodes[at]
		b = append(entry.AppendUint(append(b, byte(at.level)), at.index), hash[:]...)
	}
	b = entry.AppendUint(b, uint64(len(e.entries)))
	for _, position := range slices.Sorted(maps.Keys(e.entries)) {
		b = entry.AppendBytes(entry.AppendUint(b, position), e.entries[position])
	}
	return b
}

func readExcerpt(r *entry.Reader) *Excerpt {
	e := &Excerpt{Certificate: r.Certificate(), nodes: map[subtree]merkle.Hash{}, entries: map[uint64][]byte{}}
	e.ids = listOf[uint64](r, maxItems)
	for i := range e.ids {
		e.ids[i] = r.Uint()
	}
	last, least, ordered := subtree{level: -1}, uint64(0), slices.IsSorted(e.ids)
	for range r.Count(2 * maxExcerptNodes) {
		at := subtree{int(r.Below(64)), r.Uint()}
		e.nodes[at], last, ordered = r.Hash(), at, ordered && last.compare(at) < 0
	}
	for range r.Count(maxExcerptBytes) {
		position := r.Below(math.MaxInt64)
		e.entries[position], least, ordered = r.Bytes(entry.MaxSize), position+1, ordered && least <= position
	}
	if !ordered {
		r.Failf("the excerpt is out of order")
	}
	return e
}
