package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func quietly(uint64, uint64) {}

const now entry.Time = 1_800_000_000_000

// ledger is a history made by the real rules, and a Node that serves it.
type ledger struct {
	*governancetest.Consortium
	machine *state.Machine
	entries [][]byte
	tree    merkle.Tree
	links   []entry.Link
	newest  *entry.Certificate
	signers []string
	term    uint64
	leader  string

	lost   []governance.Span
	served atomic.Int64
	failAt uint64 // if not 0, no entry from here on is served
}

// found returns the same ledger each time.
func found() *ledger {
	l := &ledger{Consortium: governancetest.New(1, 6, 3), signers: []string{"n1", "n2"}, term: 1, leader: "n1"}
	l.machine = state.NewInMemory(l.Genesis, state.NewMemoryStore())
	l.apply(l.Genesis.Entry())
	l.commit()
	return l
}

func (l *ledger) id() entry.ID { return l.Genesis.ID() }

func (l *ledger) size() uint64 { return l.tree.Size() }

func (l *ledger) record(entries ...[]byte) {
	for _, e := range entries {
		l.entries = append(l.entries, e)
		l.tree.Append(merkle.LeafHash(e))
	}
}

func (l *ledger) apply(unit ...[]byte) {
	if err := l.machine.Apply(must(l.machine.PrepareEntries(unit, true))[0], &l.tree); err != nil {
		panic(err)
	}
	l.record(unit...)
}

func (l *ledger) write(member string, writes ...entry.Write) {
	unit, outcomes := l.machine.Build(l.machine.PrepareRequest(l.Request(member, now+1000, writes...)), now)
	if unit == nil || len(unit.Entries) != len(writes) {
		panic(fmt.Sprintf("not saved: %v", outcomes[0].Denial))
	}
	l.record(unit.Entries...)
}

func (l *ledger) rootEntry(edit func(*entry.Root)) []byte {
	root := l.machine.NextRoot(1, "n1", now, &l.tree)
	edit(root)
	return l.SignRoot(l.size(), nil, root)[0]
}

func (l *ledger) certify() {
	roster := l.machine.Roster()
	l.newest = l.Certify(entry.Checkpoint{Size: l.size(), Root: l.tree.Root(), Set: roster.Current.Number, Joint: roster.Next != nil}, l.signers...)
}

func (l *ledger) commit() {
	before, root, err := l.machine.StageRoot(l.term, l.leader, now, &l.tree, l.NodeKey)
	if err != nil {
		panic(err)
	}
	l.apply(l.SignRoot(l.size(), before, root)...)
	if err := l.machine.Advance(); err != nil {
		panic(err)
	}
	l.certify()
}

func issue(number string) entry.Write {
	return trade.IssueBill("shipper1/"+number, 0, trade.BillTerms{Commitment: trade.Commitment{1}, Holder: trade.Party{Member: "bank1"}})
}

// grow issues bills whose numbers begin with tag, and commits after every 40 or so and at exactly size.
func (l *ledger) grow(tag string, size uint64) *ledger {
	for request := 0; l.size() < size; request++ {
		var writes []entry.Write
		for i := range min(uint64(1+request%4*6), size-1-l.size()) {
			writes = append(writes, issue(fmt.Sprint(tag, l.size()+i)))
		}
		if len(writes) > 0 {
			l.write("shipper1", writes...)
		}
		if request%4 == 3 || l.size() == size-1 {
			l.commit()
		}
	}
	return l
}

// replace votes n3 out and a new node in, and carries the change through.
func (l *ledger) replace(node string) *ledger {
	l.NewNode(node, "bank3")
	return l.handOver(l.ChangeNodes([]string{node}, []string{"n3"}))
}

func (l *ledger) handOver(change governance.Action) *ledger {
	l.pass(change)
	link := entry.Link{Position: l.size(), Set: *l.machine.Roster().Target}
	l.apply(entry.Transition(link.Set))
	l.commit()
	link.Certificate, link.Path = l.newest, must(merkle.ProveInclusion(&l.tree, link.Position, l.size()))
	l.links = append(l.links, link)
	l.apply(entry.Handover(link))
	l.commit()
	return l
}

func (l *ledger) anchor() *receipt.Anchor {
	return &receipt.Anchor{Certificate: l.newest, Lineage: receipt.Lineage{Genesis: l.Genesis.Hash(), First: l.Genesis.FirstSet(), Links: l.links}}
}

func (l *ledger) Newest(context.Context) (*receipt.Anchor, error) { return l.anchor(), nil }

func (l *ledger) Lost(context.Context) ([]governance.Span, error) { return l.lost, nil }

var errDown = errors.New("the node is down")

func (l *ledger) Entries(_ context.Context, from uint64, limit int) ([][]byte, error) {
	if l.failAt > 0 && from >= l.failAt {
		return nil, errDown
	}
	page := l.entries[from:min(from+uint64(min(limit, 700)), l.size())]
	for _, lost := range l.lost {
		if lost.First < from+uint64(len(page)) && from < lost.End {
			return nil, errDown
		}
	}
	l.served.Add(int64(len(page)))
	return slices.Clone(page), nil
}

func (l *ledger) Consistency(_ context.Context, old, size uint64) ([]merkle.Hash, error) {
	if endsInLoss(old, l.lost) != nil {
		return nil, errDown
	}
	return merkle.ProveConsistency(&l.tree, old, size)
}

func (l *ledger) hasLost(position uint64) bool {
	return slices.ContainsFunc(l.lost, func(s governance.Span) bool { return s.First <= position && position < s.End })
}

func (l *ledger) Receipt(_ context.Context, position uint64) (*receipt.Receipt, error) {
	path, err := merkle.ProveInclusion(&l.tree, position, l.size())
	if err != nil {
		return nil, err
	}
	if l.hasLost(position) {
		return nil, errDown
	}
	return &receipt.Receipt{Position: position, Entry: l.entries[position], Path: path, Certificate: l.newest, Lineage: l.anchor().Lineage}, nil
}

// export brings the export in dir up to date.
func (l *ledger) export(t *testing.T, dir string) *Export {
	t.Helper()
	export, _, err := Update(t.Context(), dir, l.id(), l, quietly)
	if err != nil {
		t.Fatal(err)
	}
	return export
}

func (l *ledger) audit(t *testing.T, dir string, anchor *receipt.Anchor) (*Report, error) {
	export, err := Open(dir, l.id())
	if err != nil {
		return nil, err
	}
	return export.Audit(t.Context(), l.Genesis, Options{Anchor: anchor, Scratch: t.TempDir(), CacheBytes: 8 << 20, Progress: quietly, Lost: l.lost})
}
