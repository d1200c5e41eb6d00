package intake

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// wholeLedger is a leader's.
type wholeLedger struct {
	merkle.Tree
	entries [][]byte
}

func (l *wholeLedger) Entry(position uint64) ([]byte, error) { return l.entries[position], nil }

func (l *wholeLedger) add(e []byte) {
	l.entries = append(l.entries, e)
	l.Append(merkle.LeafHash(e))
}

// judge appends a batch of random requests, of which some writes make no entry.
func (l *wholeLedger) judge(random *rand.Rand, id uint64) *Batch {
	b := &Batch{Verdict: Verdict{ID: id, Before: l.Size(), Time: entry.Time(id)}}
	for range 1 + random.IntN(4) {
		request := entry.Request{Member: "bank1", Expiry: 99}
		var omitted []entry.Omitted
		var saved [][]byte
		for i := range 1 + random.IntN(5) {
			body := entry.AppendUint(nil, random.Uint64())
			if request.Bodies = append(request.Bodies, body); random.IntN(3) > 0 {
				saved = append(saved, body)
				continue
			}
			omitted = append(omitted, entry.Omitted{Index: i, Hash: merkle.LeafHash(body)})
			e := Exception{Write: b.Writes + i, Why: Why(random.IntN(int(Invalid))), Position: random.Uint64N(l.Size())}
			b.Verdict.Exceptions = append(b.Verdict.Exceptions, e)
		}
		header := request.Header(b.Verdict.Time, omitted)
		for _, body := range saved {
			l.add(append(header.Append(nil), body...))
			header.Sealed = false
		}
		b.ID, b.Writes, b.Requests = id, b.Writes+len(request.Bodies), append(b.Requests, request.Append(nil))
	}
	return b
}

// excerptOf returns the excerpt for some batches, as an entry node gets it.
func (l *wholeLedger) excerptOf(t *testing.T, batches ...*Batch) *Excerpt {
	t.Helper()
	due := DueExcerpt{certificate: &entry.Certificate{Checkpoint: entry.Checkpoint{Size: l.Size(), Root: l.Root()}}}
	for _, b := range batches {
		v := &b.Verdict
		due.verdicts = append(due.verdicts, sentVerdict{id: b.ID, first: v.Before, end: v.Before + uint64(b.Writes-len(v.Exceptions)), exceptions: v.Exceptions})
	}
	m, err := Decode(due.Fill(l).Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	return m.Excerpt
}

func TestAnExcerptGivesTheSameEntriesAndProofsAsTheWholeLedger(t *testing.T) {
	for seed := range uint64(200) {
		random, whole := rand.New(rand.NewPCG(seed, 0)), new(wholeLedger)
		whole.add([]byte("genesis"))
		var own []*Batch
		for id := range 1 + random.Uint64N(30) {
			if b := whole.judge(random, id); random.IntN(3) == 0 {
				own = append(own, b)
			}
		}
		excerpt := whole.excerptOf(t, own...)
		for _, b := range own {
			part, err := excerpt.LedgerFor(b)
			if err != nil || !excerpt.covers(b) {
				t.Fatalf("seed %d: batch %d is not covered: %v", seed, b.ID, err)
			}
			same := func(first, end uint64) {
				e, _ := part.Entry(first)
				got, err := merkle.ProveRange(part, first, end, whole.Size())
				want, _ := merkle.ProveRange(whole, first, end, whole.Size())
				if err != nil || !slices.Equal(got, want) || !bytes.Equal(e, whole.entries[first]) {
					t.Fatalf("seed %d: positions %d up to %d differ: %v", seed, first, end, err)
				}
			}
			last := b.Verdict.Before + uint64(b.Writes-len(b.Verdict.Exceptions))
			for first := b.Verdict.Before; first < last; first++ {
				for end := first + 1; end <= last; end++ {
					same(first, end)
				}
			}
			for _, e := range b.Verdict.Exceptions {
				if e.Why == Earlier {
					same(e.Position, e.Position+1)
				}
			}
			if b.Verdict.Time++; last > b.Verdict.Before {
				if _, err := excerpt.LedgerFor(b); err == nil {
					t.Fatalf("seed %d: it vouches for entries of another date", seed)
				}
			}
		}
	}
}

func TestABatchThatMetManyLargeEntriesWaitsForTheNodesOwnLedger(t *testing.T) {
	whole, b := new(wholeLedger), new(Batch)
	for ; b.Writes < 2*maxExcerptBytes/entry.MaxSize; b.Writes++ {
		b.Verdict.Exceptions = append(b.Verdict.Exceptions, Exception{Write: b.Writes, Why: Earlier, Position: whole.Size()})
		whole.add(make([]byte, entry.MaxSize))
	}
	if whole.excerptOf(t, b).covers(b) {
		t.Error("the excerpt has no bound")
	}
}

func TestRepeatsCrowdNoOtherBatchOutOfItsExcerpt(t *testing.T) {
	whole, repeated := new(wholeLedger), sentVerdict{id: 1}
	for range 2 * maxExcerptBytes / entry.MaxSize {
		repeated.exceptions = append(repeated.exceptions, Exception{Why: Earlier, Position: whole.Size()})
		whole.add(make([]byte, entry.MaxSize))
	}
	due := DueExcerpt{
		certificate: &entry.Certificate{Checkpoint: entry.Checkpoint{Size: whole.Size()}}, verdicts: []sentVerdict{repeated, {id: 2, first: 1, end: 2}},
	}
	fresh, repeats := due.Split()
	if e := fresh.Fill(whole).Excerpt; !slices.Equal(e.ids, []uint64{2}) || len(e.entries) > 0 || len(repeats[0].verdicts) != 1 {
		t.Errorf("the excerpt covers %v, with %d old entries", e.ids, len(e.entries))
	}
}

func TestAnExcerptFinishesOnlyTheJudgedCopiesThatItNames(t *testing.T) {
	s := newStage(t)
	passed, named, unjudged := s.accept("bank1", 1), s.accept("bank1", 1), s.accept("bank1", 1)
	s.expect(3)
	at := Point{1, 9, merkle.Hash{9}}
	s.answer(passed.ID, Judged, at)
	s.answer(named.ID, Judged, at)
	hear := func(set uint64) {
		certificate := &entry.Certificate{Checkpoint: entry.Checkpoint{Size: 9, Set: set}}
		s.Hear(s.now, "n1", &Message{Excerpt: &Excerpt{Certificate: certificate, ids: []uint64{named.ID, unjudged.ID}}})
	}
	hear(1) // a set of which this node could not tell its client
	s.expect(0)
	hear(0)
	if finished := s.expect(0, Judged).Finished[0]; finished != named || named.Excerpt == nil {
		t.Errorf("it finishes %+v", finished)
	}
	s.commit(1, 9)
	if finished := s.expect(0, Judged).Finished[0]; finished != passed || passed.Excerpt != nil {
		t.Errorf("it finishes %+v", finished)
	}
}

// An archived entry lies in the memory of its whole bundle, which may be a thousand times what the excerpt counts.
func TestAnExcerptKeepsNoBundleAlive(t *testing.T) {
	whole := new(wholeLedger)
	whole.add([]byte("earlier"))
	due := DueExcerpt{certificate: &entry.Certificate{Checkpoint: entry.Checkpoint{Size: 1}}, verdicts: []sentVerdict{{exceptions: []Exception{{Why: Earlier}}}}}
	excerpt := due.Fill(whole).Excerpt
	if clear(whole.entries[0]); string(excerpt.entries[0]) != "earlier" {
		t.Error("the excerpt's entry is part of the bundle")
	}
}
