package pack

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/merkle"
)

var tiny = Layout{BundleHeight: 2, PageHeight: 4}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sample is a pack in memory, beside the ledger that it was made from.
type sample struct {
	Reader
	data    []byte
	entries [][]byte
	tree    merkle.Tree
}

func newSample(t testing.TB, layout Layout, first, end uint64, size func(position uint64) int) *sample {
	random := rand.NewChaCha8([32]byte{byte(first), byte(end)})
	return sampleOf(t, layout, first, end, func(position uint64, _ *merkle.Tree) []byte {
		data := make([]byte, size(position))
		_, _ = random.Read(data)
		return data
	})
}

func sampleOf(t testing.TB, layout Layout, first, end uint64, next func(position uint64, tree *merkle.Tree) []byte) *sample {
	s := &sample{}
	for position := range end {
		data := next(position, &s.tree)
		s.entries = append(s.entries, data)
		s.tree.Append(merkle.LeafHash(data))
	}
	var file bytes.Buffer
	w, err := NewWriter(layout, &file, first, &s.tree)
	must(t, err)
	for at := first; at < end; at = w.End() {
		b := &Bundle{First: at, Entries: s.entries[at:][:1<<layout.BundleHeight]}
		if b.Root = RootOf(b.Entries); at%3 == 0 {
			b.Waypoint = &entry.Certificate{Checkpoint: entry.Checkpoint{Size: at + 1}}
		}
		if w.Add(b) > 1000 {
			must(t, w.Flush())
		}
	}
	name, root, err := w.Finish()
	if must(t, err); root != s.tree.Root() || name != (Name{first, end, sha256.Sum256(file.Bytes())}) {
		t.Fatalf("the pack %v has the wrong name or root", name)
	}
	s.data = file.Bytes()
	s.Reader = Reader{Layout: layout, Name: name, File: bytes.NewReader(s.data), Size: int64(len(s.data))}
	return s
}

func small(position uint64) int { return int(position % 23) }

// check reads a position in both ways. It fails the test on a wrong answer, and returns any refusal.
func (s *sample) check(t testing.TB, r Reader, position uint64) error {
	p, err := r.Page(position)
	if err != nil {
		return err
	}
	b, bundleErr := r.Bundle(p, position)
	if bundleErr == nil && (!bytes.Equal(b.Entries[position-b.First], s.entries[position]) ||
		(b.Waypoint != nil) != (b.First%3 == 0) || p.HasWaypoint(position) != (b.First%3 == 0)) {
		t.Errorf("the bundle of %d is wrong", position)
	}
	return errors.Join(bundleErr, s.checkReceipt(t, r, p, position))
}

func (s *sample) checkReceipt(t testing.TB, r Reader, p *Page, position uint64) error {
	data, tree, err := r.Entry(p, position)
	if err != nil {
		return err
	}
	path, err := merkle.ProveInclusion(tree, position, r.Name.End)
	if err != nil || merkle.CheckInclusion(merkle.LeafHash(data), position, r.Name.End, path, s.tree.Root()) != nil {
		t.Errorf("the proof of %d is wrong (%v)", position, err)
	}
	return nil
}

func TestEveryRangeGivesEveryEntryWithItsProof(t *testing.T) {
	for first := uint64(0); first < 72; first += 4 {
		for end := first + 4; end <= 72; end += 4 {
			s := newSample(t, tiny, first, end, small)
			for position := first; position < end; position++ {
				must(t, s.check(t, s.Reader, position))
			}
			if parsed, ok := ParseName(s.Name.String()); !ok || parsed != s.Name {
				t.Fatalf("%v is read as %v", s.Name, parsed)
			}
		}
	}
}

type counting struct {
	io.ReaderAt
	reads, bytes int
}

func (c *counting) ReadAt(b []byte, offset int64) (int, error) {
	c.reads, c.bytes = c.reads+1, c.bytes+len(b)
	return c.ReaderAt.ReadAt(b, offset)
}

// The pack is a full one, with bundles of the largest entries, and some just short of being split.
func TestAReceiptTakesTwoReadsAndLessThanAMegabyte(t *testing.T) {
	s := newSample(t, Standard, 0, 1<<18, func(position uint64) int {
		return map[uint64]int{7: entry.MaxSize, 8000: entry.MaxSize, 9: heavyBytes / 32}[position/32] | small(position)&1
	})
	for _, position := range []uint64{0, 224, 239, 255, 290, 100_000, 256_013, 1<<18 - 1} {
		r, file := s.Reader, &counting{ReaderAt: s.File}
		r.File = file
		p, err := r.Page(position)
		must(t, err)
		if must(t, s.checkReceipt(t, r, p, position)); file.reads > 2 || file.bytes > 600_000 {
			t.Errorf("position %d took %d reads of %d bytes", position, file.reads, file.bytes)
		}
		must(t, s.check(t, s.Reader, position))
	}
}

func TestEachPageCanBeAuditedAlone(t *testing.T) {
	s := newSample(t, tiny, 16, 208, small)
	var auditors sync.WaitGroup
	for first := s.Name.First; first < s.Name.End; first += 16 {
		auditors.Go(func() {
			p, err := s.Page(first)
			for at := first; err == nil && at < p.End; at += 4 {
				var b *Bundle
				if b, err = s.Bundle(p, at); err == nil && (RootOf(b.Entries) != b.Root || p.Root != s.tree.Root()) {
					err = errors.New("it does not lead to the root")
				}
			}
			if err != nil {
				t.Errorf("the page at %d: %v", first, err)
			}
		})
	}
	auditors.Wait()
}

// scanned returns the first positions of the bundles that Scan finds in some bytes.
func (s *sample) scanned(t testing.TB, data []byte) (found []uint64) {
	err := Scan(bytes.NewReader(data), int64(len(data)), func(h Header, _ int64, record []byte) error {
		b, err := s.ParseRecord(record, h.Number, nil)
		if err == nil {
			found = append(found, b.First)
		}
		return err
	})
	if !errors.Is(err, ErrUnknown) {
		must(t, err)
	}
	return found
}

func TestAFlippedBitIsNoticedAndCostsOneBundleAtMost(t *testing.T) {
	s := newSample(t, tiny, 12, 40, small)
	for at := range s.data {
		data := slices.Clone(s.data)
		data[at] ^= 1 << (at % 8)
		r, refused := s.Reader, false
		r.File = bytes.NewReader(data)
		for position := r.Name.First; position < r.Name.End; position += 4 {
			if err := s.check(t, r, position); errors.Is(err, ErrDamaged) {
				refused = true
			} else {
				must(t, err)
			}
		}
		if found := s.scanned(t, data); !refused || len(found) < 6 {
			t.Fatalf("with byte %d flipped, refused is %t, and a scan finds %v", at, refused, found)
		}
	}
}

func TestAnUnknownCodecIsNoDamage(t *testing.T) {
	s := newSample(t, tiny, 0, 4, small)
	p, err := s.Page(0)
	must(t, err)
	s.data[HeaderBytes+partHeadBytes-1] = 9
	disk.Seal(s.data[:p.rows[0].lengths.record()-disk.ChecksumBytes], HeaderBytes, 0)
	if _, err := s.Bundle(p, 0); !errors.Is(err, ErrUnknown) {
		t.Fatalf("it gives %v", err)
	}
}

// FuzzPack gives the parsers any bytes, also under checksums that pass.
func FuzzPack(f *testing.F) {
	s := newSample(f, tiny, 8, 16, small)
	page := s.data[s.Size-tiny.pageBytes(8, 16, 16):]
	f.Add(s.data, s.Name.String())
	f.Add(page[:len(page)-disk.ChecksumBytes], "1-2-3")
	f.Add(s.data[HeaderBytes+4:100], "")
	f.Fuzz(func(t *testing.T, data []byte, name string) {
		ParseName(name)
		s.scanned(t, data)
		part := littleEndian.AppendUint32(nil, uint32(4+len(data)+disk.ChecksumBytes))
		if p, _, err := parsePart(disk.Seal(append(part, data...), 0, 0), 0, 0); err == nil {
			_, _ = tiny.decode(p, 0, Hashes{})
		}
		r := s.Reader
		file := append(s.data[:len(s.data)-len(page):len(s.data)-len(page)], disk.Seal(slices.Clone(data), 0, ^uint64(8))...)
		r.File, r.Size = bytes.NewReader(file), int64(len(file))
		if p, err := r.Page(8); err == nil {
			_, _ = r.Bundle(p, 12)
			_, _, _ = r.Entry(p, 15)
		}
	})
}

// Nodes of different releases store a pack under one name. This is the name that 0.5.0 gives.
func TestRequestsGiveTheSameBytesAsEver(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	header := entry.Header{Member: "bank1"}
	s := sampleOf(t, Standard, 0, 1024, func(uint64, *merkle.Tree) []byte {
		if header.Sealed = random.IntN(6) == 0; header.Sealed {
			header.Seal.Entries, header.Seal.Expiry = 1+random.IntN(9), header.Time+entry.Time(random.IntN(3))
		}
		if random.IntN(5) == 0 {
			header.Time, header.Member = header.Time+entry.Time(random.IntN(2)), []string{"bank1", "bank12"}[random.IntN(2)]
		}
		e := append(header.Append(nil), "a body"[:random.IntN(7)]...)
		if random.IntN(20) == 0 {
			e[1] = 9 // a format that the codec does not know
		}
		return e
	})
	if got, want := fmt.Sprintf("%x", sha256.Sum256(s.data)), "07ecdbdd760ad049f09c3404a0e2999eaffd4c12b405c840adcfae37d4160894"; got != want {
		t.Fatalf("the pack has the hash %s, not %s", got, want)
	}
}
