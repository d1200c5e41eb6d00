package basefile

import (
	"bytes"
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/merkle"
)

// However a base's file is damaged, it hands on no earlier history but the true one.
func FuzzEarlierHistory(f *testing.F) {
	first, second := []byte("first"), []byte("second")
	var sound bytes.Buffer
	w := NewWriter(&sound)
	w.stretch(&ledger.Stretch{First: 1, Edge: []merkle.Hash{merkle.LeafHash(first)}, Entries: [][]byte{second}})
	_ = w.record(recordState, nil)
	start := w.Buffered()
	w.stretch(&ledger.Stretch{Entries: [][]byte{first}})
	_ = w.record(recordProof, entry.AppendHashes(nil, []merkle.Hash{merkle.LeafHash(second)}))
	_ = w.Flush()
	f.Add(uint(0), []byte{})
	for at := range sound.Len() - start {
		f.Add(uint(at), []byte{recordCertificate})
	}
	f.Fuzz(func(t *testing.T, at uint, patch []byte) {
		file, taken := bytes.Clone(sound.Bytes()), 0
		copy(file[start:][at%uint(len(file)-start):], patch)
		base, err := Open(bytes.NewReader(file))
		if err != nil {
			t.Fatal(err)
		}
		err = base.EachEarlier(func(s *ledger.Stretch, _ []merkle.Hash) error {
			if taken++; s.End() > 2 || !slices.EqualFunc(s.Entries, [][]byte{first, second}[s.First:s.End()], bytes.Equal) {
				t.Errorf("it hands on %q at position %d", s.Entries, s.First)
			}
			return nil
		})
		if len(patch) == 0 && (err != nil || taken != 1) {
			t.Errorf("the sound file gives %d stretches, and %v", taken, err)
		}
	})
}

// Whatever a file holds, each position of its index gives entries or an error.
func FuzzIndex(f *testing.F) {
	var sound bytes.Buffer
	w := NewWriter(&sound)
	w.stretch(&ledger.Stretch{First: 1, Edge: []merkle.Hash{{1}}, Entries: [][]byte{[]byte("second")}})
	_ = w.record(recordState, nil)
	_ = w.WriteByte(0)
	w.stretch(&ledger.Stretch{Entries: [][]byte{[]byte("first")}})
	_ = w.record(recordProof, nil)
	_ = w.Add([][]byte{[]byte("third")}, &entry.Certificate{Checkpoint: entry.Checkpoint{Size: 3}})
	_ = w.Flush()
	f.Add(sound.Bytes())
	f.Fuzz(func(t *testing.T, file []byte) {
		x, _ := NewIndex(t.Context(), bytes.NewReader(file))
		for position := x.End - min(x.End, 3); position < x.End; position++ {
			entries, _, err := x.Read(position)
			if (len(entries) == 0) != (err != nil) || err != nil && bytes.Equal(file, sound.Bytes()) {
				t.Errorf("position %d gives %q and %v", position, entries, err)
			}
			if tree, err := x.EdgeAt(position); err == nil && tree.Size() != position {
				t.Errorf("the tree at %d has the size %d", position, tree.Size())
			}
		}
	})
}
