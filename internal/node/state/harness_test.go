package state

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

const (
	startTime entry.Time = 1_800_000_000_000
	never                = startTime + 1<<40
)

// Tests give nodes a small log too, so that its chunks are used again while others read it.
var benchShape = nodeShape

func init() { nodeShape = smallShape }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// chain is a machine with the entries that it has applied: a node with no network.
type chain struct {
	*Machine
	t       testing.TB
	people  *governancetest.Consortium
	entries [][]byte
	tree    *merkle.Edge
	now     entry.Time
}

func newConsortium() *governancetest.Consortium { return governancetest.New(1, 12, 4) }

func configOn(fs vfs.FS, people *governancetest.Consortium) Config {
	return Config{FS: fs, Dir: "state", Genesis: people.Genesis, CacheBytes: 1 << 20}
}

// newChain founds a ledger on a file system, or in memory if that is nil.
func newChain(t testing.TB, fs vfs.FS) *chain { return newChainOf(t, fs, newConsortium()) }

func newChainOf(t testing.TB, fs vfs.FS, people *governancetest.Consortium) *chain {
	c := &chain{t: t, people: people, tree: new(merkle.Edge), now: startTime}
	if fs == nil {
		c.Machine = NewInMemory(c.people.Genesis, NewMemoryStore())
	} else {
		c.Machine = must(Open(configOn(fs, c.people)))
		t.Cleanup(func() { _ = c.Close() })
	}
	check(t, c.follow(c.people.Genesis.Entry()))
	c.Commit(1)
	return c
}

// resume gives a machine the part of c's ledger that it already reflects.
func (c *chain) resume(m *Machine) *chain {
	other := &chain{Machine: m, t: c.t, people: c.people, now: c.now, entries: slices.Clone(c.entries)}
	other.cut(m.Size())
	return other
}

func (c *chain) cut(size uint64) {
	c.entries, c.tree = c.entries[:size], new(merkle.Edge)
	for _, e := range c.entries {
		c.tree.Append(merkle.LeafHash(e))
	}
}

func (c *chain) record(u *Unit) {
	c.entries = append(c.entries, u.Entries...)
	for _, e := range u.Entries {
		c.tree.Append(merkle.LeafHash(e))
	}
}

// follow applies entries as a follower does.
func (c *chain) follow(entries ...[]byte) error {
	units, err := c.PrepareEntriesAt(c.Size(), entries, true)
	for _, u := range units {
		if err := c.Apply(u, c.tree); err != nil {
			return err
		}
		c.record(u)
	}
	return err
}

func (c *chain) build(r *Request) []Outcome {
	c.now++
	u, outcomes := c.Build(r, c.now)
	if u != nil {
		c.record(u)
	}
	return outcomes
}

// buildToEnd builds a request, and then what is cut short of it, as a client would have it.
func (c *chain) buildToEnd(r *Request) {
	for {
		var rest []entry.Write
		for i, outcome := range c.build(r) {
			if write, err := entry.ParseWrite(r.Bodies[i]); err == nil && outcome.Denial == CutShort {
				rest = append(rest, write)
			}
		}
		if rest == nil {
			return
		}
		r = c.PrepareRequest(c.people.Request(r.Member, r.Expiry, rest...))
	}
}

func (c *chain) submit(member string, writes ...entry.Write) []Outcome {
	request := c.people.Request(member, never, writes...)
	request.Serial.Number = protocol.NumberBase(c.tip.clocks.Resets)
	return c.build(c.PrepareRequest(request))
}

func (c *chain) save(member string, writes ...entry.Write) {
	c.t.Helper()
	for _, o := range c.submit(member, writes...) {
		if !o.IsNew() {
			c.t.Fatalf("a write by %s was not saved: %+v", member, o)
		}
	}
}

// rootUnit returns the unit of a leader's next root entry, after edit has had its way with that entry.
func (c *chain) rootUnit(term uint64, leader string, edit func(*entry.Root)) [][]byte {
	before, root, err := c.StageRoot(term, leader, c.now, c.tree, c.people.NodeKey)
	check(c.t, err)
	edit(root)
	return c.people.SignRoot(c.Size(), before, root)
}

// rootEntry returns n1's next root entry, with no election entry before it.
func (c *chain) rootEntry(edit func(*entry.Root)) []byte {
	root := c.NextRoot(max(1, c.Term()), "n1", c.now, c.tree)
	edit(root)
	return c.people.SignRoot(c.Size(), nil, root)[0]
}

func (c *chain) root(snapshot bool) uint64 {
	c.t.Helper()
	check(c.t, c.follow(c.rootUnit(max(1, c.Term()), "n1", func(r *entry.Root) { r.Snapshot = snapshot })...))
	return c.Size()
}

// settle commits all, and waits until the store has it.
func (c *chain) settle(snapshot bool) uint64 {
	c.t.Helper()
	size := c.root(snapshot)
	check(c.t, c.Advance())
	c.waitForStore()
	for snapshot && !c.inline && !slices.Contains(c.Snapshots(), size) && c.failure.err() == nil {
		time.Sleep(time.Millisecond)
	}
	return size
}

func (c *chain) waitForStore() {
	for c.trailer.waitingBytes() > 0 && c.failure.err() == nil {
		c.trailer.due.Raise()
		time.Sleep(100 * time.Microsecond)
	}
}

func issue(number int, holder string) entry.Write {
	return trade.IssueBill(fmt.Sprintf("shipper1/B%d", number), 0, trade.BillTerms{Commitment: trade.Commitment{1}, Holder: trade.Party{Member: holder}})
}

// randomRequest draws writes on few documents, so that many collide or are denied.
func (c *chain) randomRequest(random *rand.Rand) *entry.Request {
	members := []string{"shipper1", "bank1", "bank2"}
	member := members[random.IntN(3)]
	writes := make([]entry.Write, 1+random.IntN(1+random.IntN(90)))
	for i := range writes {
		number, version, other := random.IntN(40), random.Uint64N(8), members[random.IntN(3)]
		id, ref := fmt.Sprintf("shipper1/B%d", number), fmt.Sprint(random.IntN(3000))
		writes[i] = [...]entry.Write{
			issue(number, other),
			trade.Transfer(id, version, trade.Party{Member: other}),
			trade.Transfer(id, version, trade.Party{Member: other}),
			trade.Surrender(id, version, true),
			trade.AcceptSurrender(id, version, other),
			trade.NoteBill(id, ref, trade.Commitment{2}),
			trade.AppendRecord(fmt.Sprint("key", number%8), ref, []byte(ref), true),
		}[random.IntN(7)]
	}
	return c.people.Request(member, never, writes...)
}

// twin is the state as a plain map, with nothing kept from one question to the next.
type twin struct {
	rows   governancetest.Rows
	roster *governance.Roster
	size   uint64
	since  uint64
}

func newTwin(genesis *governance.Genesis) twin {
	rows := governancetest.Rows{}
	return twin{rows, governance.Found(rows, genesis), 1, switchAtGenesis(genesis)}
}

// after returns the state after some more entries, all valid.
func (s twin) after(entries [][]byte) twin {
	s.rows = maps.Clone(s.rows)
	for _, e := range entries {
		if header, body, err := entry.ParseHeader(e); err == nil {
			w := must(entry.ParseWrite(body))
			if w.Ref != "" {
				s.rows[string(rules.AppendReferenceKey(nil, header.Member, w.Ref))] = entry.AppendUint(nil, s.size)
			}
			must(0, trade.Apply(s.rows, rules.Context{Position: s.size, Time: header.Time, Member: header.Member}, s.roster, w))
		}
		s.size++
	}
	return s
}

func (s twin) digest() merkle.Hash {
	h := newRowHasher(s.since)
	for key, value := range s.rows {
		h.add([]byte(key), value)
	}
	sum := h.finish()
	return sum.digest()
}

func (s twin) scan(prefix, after string, limit int) (rows []Row) {
	add := func(key, value []byte) {
		if strings.HasPrefix(string(key), prefix) && string(key) > after {
			rows = append(rows, Row{key, value})
		}
	}
	for key, value := range s.rows {
		add([]byte(key), value)
		trade.Index([]byte(key), value, func(indexKey []byte) { add(bytes.Clone(indexKey), nil) })
	}
	slices.SortFunc(rows, func(a, b Row) int { return bytes.Compare(a.Key, b.Key) })
	return rows[:min(limit, len(rows))]
}

// compare checks a view's rows, and its scans in pages of a given length.
func (s twin) compare(v View, page int) error {
	if v.Size() != s.size {
		return fmt.Errorf("the view has size %d, want %d", v.Size(), s.size)
	}
	var keys, values [][]byte
	for number := range 40 {
		key := trade.BillKey(fmt.Sprintf("shipper1/B%d", number))
		keys, values = append(keys, key), append(values, s.rows[string(key)])
		if got, err := v.Get(key); err != nil || !bytes.Equal(got, s.rows[string(key)]) {
			return fmt.Errorf("at size %d row %q is %x (%w), want %x", s.size, key, got, err, s.rows[string(key)])
		}
	}
	if got, err := v.GetAll(keys); err != nil || !slices.EqualFunc(got, values, bytes.Equal) {
		return fmt.Errorf("at size %d the rows read together are %x (%w), want %x", s.size, got, err, values)
	}
	for _, prefix := range []string{"b", "g", "h", "k", "x", "bshipper1/B1", string(trade.ListPrefix(trade.Held, "bank1"))} {
		want := s.scan(prefix, "", len(s.rows)*8)
		for after := []byte(nil); ; {
			got, err := v.Scan([]byte(prefix), after, page)
			if err != nil || !slices.EqualFunc(got, want[:min(page, len(want))], func(a, b Row) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }) {
				return fmt.Errorf("at size %d a scan of %q after %q gives %q (%w), want the start of %q", s.size, prefix, after, got, err, want)
			}
			if want = want[len(got):]; len(got) < page {
				break
			}
			after = got[page-1].Key
		}
	}
	return nil
}

// checkAgainstTwin compares the tip's digest, and the committed rows, with a replay of the entries.
func (c *chain) checkAgainstTwin() {
	c.t.Helper()
	v := c.View()
	defer v.Release()
	committed := newTwin(c.people.Genesis).after(c.entries[1:v.Size()])
	check(c.t, committed.compare(v, 25))
	if committed.after(c.entries[v.Size():]).digest() != c.Digest() {
		c.t.Fatalf("the digest at size %d is not the twin's", c.Size())
	}
}
