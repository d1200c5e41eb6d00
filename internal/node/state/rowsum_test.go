package state

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/workload"
)

// These digests were computed by a separate program, with another implementation of BLAKE3.
func TestDigestsAreStable(t *testing.T) {
	for since, want := range map[uint64]string{
		notSwitched: "46c560f325932086b62f68ffad9087b2c9fdc2ff7287f7d9ee9324ddd0e04920",
		0:           "f8fc3229d4833a2a4995189df8d5b166524542e022146aa4102e206480b296a0",
		7:           "c214c5c1e0785744c0bde0b84d1b8372182627530efc9c57d6d7394925e08355",
	} {
		h := newRowHasher(since)
		if h.add([]byte("key"), []byte("value")); since == 7 {
			h.add([]byte("r"), []byte{7})
		}
		sum := h.finish()
		if got := sum.digest(); fmt.Sprintf("%x", got[:]) != want {
			t.Errorf("with a switch at %d the digest is %x, want %s", since, got[:], want)
		}
	}
}

// switching is a ledger of version 3 with rows of every kind, and the vote that takes it to version 4.
type switching struct {
	*chain
	disk    vfs.FS
	traffic *workload.Generator
	random  *rand.Rand
	vote    governancetest.Step
}

func newSwitching(t *testing.T) *switching {
	s := &switching{disk: vfs.NewMem(), random: rand.New(rand.NewPCG(1, 0))}
	s.chain = newChainOf(t, s.disk, governancetest.NewWith(1, 12, 4, func(c *governance.Charter) { c.ApplyVersion = 3 }))
	s.traffic = workload.New(workload.Config{Cast: must(workload.NewCast(s.Roster().Members)), Seed: 1, Salt: 1})
	s.trade()
	s.vote = s.canvass(governance.Action{Code: governance.CodeChange{ApplyVersion: 4}})
	return s
}

// trade ends at a snapshot point, whose size it returns.
func (s *switching) trade() uint64 {
	for range 300 {
		step, result := s.traffic.Next(), workload.Conflict
		outcome := s.submit(s.traffic.Cast.Names[step.Member], step.Write)[0]
		if outcome.IsNew() {
			result = workload.Saved
		}
		check(s.t, s.traffic.Done(&step, result, outcome.Position))
	}
	return s.fill(s.random, 8, true)
}

// An import hashes all rows afresh, so it fails if any was taken out of a sum that it was not in.
func TestTheDigestFollowsTheRowsThroughTheSwitch(t *testing.T) {
	s := newSwitching(t)
	before, digest := s.root(false), s.Digest()
	s.save(s.vote.Member, s.vote.Write)
	s.buildToEnd(s.PrepareRequest(s.randomRequest(s.random)))
	s.root(false)
	s.Rollback(before)
	if s.cut(before); s.Digest() != digest {
		t.Fatal("undoing the switch does not restore the digest")
	}
	sizes := []uint64{s.trade()}
	s.save(s.vote.Member, s.vote.Write)
	sizes = append(sizes, s.trade())
	check(t, s.follow(s.electedUnit(s.elect(s.certify("n1", "n2", "n3")))...)) // which deletes the switch's row
	s.settle(false)
	check(t, s.Close())
	s.Machine = must(Open(configOn(s.disk, s.people)))
	for _, size := range append(sizes, s.trade()) {
		disk := vfs.NewMem()
		check(t, s.importFrom(s.Machine, size, disk))
		joiner := s.resume(must(Open(configOn(disk, s.people))))
		check(t, errors.Join(joiner.follow(s.entries[size:]...), joiner.Close()))
	}
	view := s.View()
	defer view.Release()
	for _, kind := range []byte("bcdhknr") {
		if !slices.ContainsFunc(must(view.Scan([]byte{kind}, nil, 1<<20)), func(row Row) bool { return recordedPosition(row.Key, row.Value) >= sizes[0] }) {
			t.Errorf("no row of kind %c is in the new sum", kind)
		}
	}
}

// breakingOff is a copy whose streams end early.
type breakingOff struct{ *Snapshot }

func (c breakingOff) Rows(rest KeyRange, _ []byte, visit func(key, value []byte) error) error {
	stream := exported(c.Snapshot, rest)
	return ReadRows(reader(stream[:min(len(stream), 20_000)]), visit)
}

func TestASourceCannotLieAboutTheSwitch(t *testing.T) {
	s := newSwitching(t)
	s.save(s.vote.Member, s.vote.Write)
	size := s.trade()
	snapshot := must(s.OpenSnapshot(size))
	defer snapshot.Close()
	im := s.newImport(size, vfs.NewMem(), someRanges)
	defer im.Close()
	receiveInPieces := func(i int) {
		must(im.ReceiveJoined(i, slices.Values([]Copy{breakingOff{snapshot}})))
	}
	for i := range someRanges {
		receiveInPieces(i)
	}
	for i, r := range someRanges {
		honest := exported(snapshot, r)
		head := entry.AppendBytes(entry.AppendBytes(nil, switchKey), entry.AppendUint(nil, snapshot.since))
		if _, err := im.Receive(i, reader(slices.Concat(head, honest))); !errors.Is(err, ErrBadSnapshot) {
			t.Errorf("a stream that names the switch twice ends with %v", err)
		}
		moved := slices.Clone(honest)
		moved[len(head)-1]++
		for _, stream := range [][]byte{moved, honest[len(head):]} {
			must(im.Receive(i, reader(stream)))
			if err := im.Finish(); !errors.Is(err, ErrMismatch) {
				t.Fatalf("after a lie in range %d the import ends with %v", i, err)
			}
		}
		receiveInPieces(i)
	}
	check(t, im.Finish())
}

// A source may send any bytes as a row.
func FuzzRecordedPosition(f *testing.F) {
	for _, kind := range []byte("bcdghknr") {
		f.Add(kind, []byte("12345678"), make([]byte, 17))
	}
	f.Fuzz(func(t *testing.T, kind byte, name, value []byte) {
		if position := recordedPosition(append([]byte{kind}, name...), value); position > 0 && !slices.Contains([]byte("bcdhknr"), kind) {
			t.Fatalf("a row of kind %c records position %d", kind, position)
		}
	})
}
