package recovery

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
	w := newBaseWriter(&sound)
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
		base, err := OpenBase(bytes.NewReader(file))
		if err != nil {
			t.Fatal(err)
		}
		err = base.eachEarlier(func(s *ledger.Stretch, _ []merkle.Hash) error {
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
