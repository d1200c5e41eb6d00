package pack

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// traffic returns entries like those of a ledger: transfers of random bills in requests of some length, and a root
// entry after each request.
func traffic(perRequest int) func(position uint64, tree *merkle.Tree) []byte {
	noise := rand.NewChaCha8([32]byte{})
	random, now := rand.New(noise), entry.Time(1_800_000_000_000)
	var header entry.Header
	return func(position uint64, tree *merkle.Tree) []byte {
		switch int(position) % (perRequest + 1) {
		case perRequest:
			root := entry.Root{Term: 3, Leader: "n7", Time: now, Tree: tree.Root(), Directory: merkle.LeafHash(nil), Nonces: make([]entry.Nonce, position%500/499)}
			_, _ = noise.Read(root.State[:])
			_, _ = noise.Read(root.Signature[:])
			return root.Entry()
		case 0:
			now += entry.Time(random.IntN(32))
			header = entry.Header{Time: now, Member: fmt.Sprint("bank", random.IntN(5)), Sealed: true, Seal: entry.Seal{Entries: perRequest, Expiry: now + 60_000}}
			_, _ = noise.Read(header.Seal.Signature[:])
		default:
			header.Sealed = false
		}
		holder := entry.AppendBytes(entry.AppendBytes(nil, fmt.Sprint("bank", random.IntN(5))), fmt.Sprintf("c%08x", random.Uint32()))
		document := fmt.Sprintf("shipper%d/%013X", random.IntN(4), random.Uint64N(1<<52))
		return entry.Write{Op: 2, Document: document, Version: random.Uint64N(8), Payload: holder}.Append(header.Append(nil))
	}
}

func TestAWriteTakesFewBytes(t *testing.T) {
	for perRequest, limit := range map[int]int{1: 220, 64: 50} {
		s := sampleOf(t, Standard, 96, 4192, traffic(perRequest))
		for position := s.Name.First; position < s.Name.End; position += 7 {
			must(t, s.check(t, s.Reader, position))
		}
		if each := len(s.data) * (perRequest + 1) / (4096 * perRequest); each > limit {
			t.Errorf("in requests of %d, a write takes %d bytes", perRequest, each)
		}
	}
}

func TestARecordWithoutItsTreesIsFoundWithNoIndexAndReadGivenTheEdge(t *testing.T) {
	s := sampleOf(t, tiny, 12, 40, traffic(1))
	other := newSample(t, tiny, 12, 40, small)
	found := 0
	must(t, Scan(bytes.NewReader(s.data), s.Size, func(h Header, _ int64, record []byte) error {
		want := s.entries[4*h.Number:][:4]
		if b, err := s.ParseRecord(record, h.Number, nil); err != nil || b.Entries != nil || b.Root != RootOf(want) {
			t.Errorf("with no edge, record %d gives %v, %v", h.Number, b, err)
		}
		if b, err := s.ParseRecord(record, h.Number, &s.tree); err != nil || !slices.EqualFunc(b.Entries, want, bytes.Equal) {
			t.Errorf("record %d gives %v, %v", h.Number, b, err)
		}
		if _, err := s.ParseRecord(record, h.Number, &other.tree); err == nil {
			t.Errorf("record %d is read with another tree's edge", h.Number)
		}
		found++
		return nil
	}))
	if found != 7 {
		t.Errorf("%d records were found", found)
	}
}

func TestACopyOfStoredRecordsIsTheSamePack(t *testing.T) {
	s := sampleOf(t, tiny, 12, 40, traffic(2))
	var file bytes.Buffer
	w, err := NewWriter(tiny, &file, 12, &s.tree)
	must(t, err)
	for s.Copying = new([]byte); w.End() < 40; {
		p, err := s.Page(w.End())
		must(t, err)
		b, err := s.Bundle(p, w.End())
		must(t, err)
		w.Add(b)
	}
	if name, _, err := w.Finish(); err != nil || name != s.Name {
		t.Errorf("the copy is %v (%v)", name, err)
	}
}

// FuzzCompact stores any bytes as an entry among true ones, and reads any bytes as compact entries.
func FuzzCompact(f *testing.F) {
	s := sampleOf(f, tiny, 0, 4, traffic(2))
	for _, data := range s.entries {
		f.Add(data)
		f.Add(data[:len(data)/2])
	}
	encoded, _ := new(splitter).append(nil, s.entries, 0, Hashes{})
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = parseCompact(data, 4, 0, Hashes{})
		next := traffic(2)
		s := sampleOf(t, tiny, 0, 4, func(position uint64, tree *merkle.Tree) []byte {
			if position == 1 {
				return data[:min(len(data), entry.MaxSize)]
			}
			return next(position, tree)
		})
		for position := range uint64(4) {
			must(t, s.check(t, s.Reader, position))
		}
	})
}

func BenchmarkWrite(b *testing.B) {
	for _, perRequest := range []int{1, 64} {
		b.Run(fmt.Sprint(perRequest, " writes a request"), func(b *testing.B) {
			s := sampleOf(b, Standard, 0, 4096, traffic(perRequest))
			var split splitter
			var out []byte
			for at := 0; b.Loop(); at = (at + 32) % 4096 {
				out, _ = split.append(out[:0], s.entries[at:][:32], uint64(at), &s.tree)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(32*b.N), "ns/entry")
		})
	}
}
