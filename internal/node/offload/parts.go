package offload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"slices"
	"sync"

	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
)

// Past an accepted loss, full packs are not enough for a recovery from the bucket. A segment with a loss never has one, and
// a snapshot is of no use without the entries around it. So the bucket also gets short packs of those places, which are called parts.
// No node relies on a part.

// certifiedWithin is how many entries surely hold a waypoint, which certifies the snapshot before them.
const certifiedWithin = 4096

// partsWantedUntil returns the position up to which the bucket should have the parts of a segment that has no full pack.
func (k *Keeper) partsWantedUntil(s ledger.Segment) uint64 {
	lost := k.Ledger.Accepted()
	if len(lost) == 0 {
		return 0
	} else if s.End <= k.Ledger.Archived() && slices.ContainsFunc(lost, func(l ledger.Span) bool { return l.First < s.End && s.First < l.End }) {
		return s.End
	} else if size := k.Shelved(); 0 < size && size <= s.End {
		bundle := k.Ledger.BundleEntries() // A pack has only whole ones.
		return (size + certifiedWithin + bundle - 1) / bundle * bundle
	}
	return 0
}

// choosePart returns the upload of a part that the bucket lacks, or no job.
func (k *Keeper) choosePart(s ledger.Segment) job {
	until := min(k.partsWantedUntil(s), s.End, k.Ledger.Archived())
	if until <= s.First {
		return job{Segment: s}
	}
	wanted := k.parts.lacks(copies.Span{First: s.First, End: until}, k.Recovered) // Others may be void.
	for _, hole := range k.Ledger.Lacking() {
		wanted = copies.Without(wanted, []copies.Span{copies.Span(hole)})
	}
	if len(wanted) == 0 || ledger.Span(wanted[0]) == s.Span { // Its full pack is about to be made.
		return job{Segment: s}
	}
	return job{Segment: s, action: upload, pack: pack.Object{Name: pack.Name{First: wanted[0].First, End: wanted[0].End}}}
}

// measure is a hash that also counts its bytes.
type measure struct {
	hash.Hash
	size int64
}

func (m *measure) Write(b []byte) (int, error) {
	m.size += int64(len(b))
	return m.Hash.Write(b)
}

// uploadPart stores a part, and reads it back. The disk may have it only within a damaged file, so it is made twice: first for its name.
func (k *Keeper) uploadPart(ctx context.Context, span ledger.Span, pace func(int) error) error {
	sent, read := &measure{Hash: sha256.New()}, sha256.New()
	name, err := k.Ledger.WritePack(sent, span, pace)
	if err != nil {
		return err
	}
	part, key := pack.Object{Name: name, Size: sent.size}, bucket.PackKey(name)
	in, out := io.Pipe()
	var making sync.WaitGroup
	defer making.Wait()
	defer in.Close()
	making.Go(func() {
		_, err := k.Ledger.WritePack(out, span, pace)
		out.CloseWithError(err)
	})
	if err := k.Store.Write(ctx, key, in, part.Size); err != nil {
		return err
	}
	for at, piece := int64(0), make([]byte, 1<<20); err == nil && at < part.Size; at += int64(len(piece)) {
		piece = piece[:min(int64(len(piece)), part.Size-at)]
		err = k.Store.Read(ctx, key, piece, at)
		read.Write(piece)
	}
	if err == nil && !bytes.Equal(sent.Sum(nil), read.Sum(nil)) {
		err = errors.New("the bucket does not give it back as it was stored")
	}
	k.parts.note(part, err != nil)
	return err
}
