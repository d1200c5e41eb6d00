package generate

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/feedindex"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/offload"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/wake"
	"tidewater.example/tidewater/merkle"
)

const (
	// uploadsAhead is how many packs are on their way at once. Each is in memory.
	uploadsAhead = 8
	// uploadAttempts outlast two minutes of a bucket's failure, since a run that fails must begin again.
	uploadAttempts = 16
)

// uploader is a history that never touches the disk. It gathers each segment in memory, and sends its pack to the nodes'
// buckets. A node's ledger writes each byte three times, and at a pace that spares its commits.
type uploader struct {
	*merkle.Edge
	ctx     context.Context // it ends when an upload fails
	uploads *errgroup.Group
	buckets map[string]*bucket.Bucket // by URL
	feeds   *feedindex.Index

	start, segmentEntries uint64
	roots                 pack.Hashes     // of the subtrees of a page and more, for the feeds' index
	segment               *ledger.Stretch // the entries that are in no pack yet; it always has the last one
	bundleRoots           []merkle.Hash   // of its whole bundles
	lastBundleEdge        []merkle.Hash
	packs                 []*pack.Object // each is set once it is uploaded
}

func newUploader(ctx context.Context, nodes []*nodedir.Node) (u *uploader, err error) {
	u = &uploader{buckets: map[string]*bucket.Bucket{}, roots: pack.Hashes{}}
	u.uploads, u.ctx = errgroup.WithContext(ctx)
	u.uploads.SetLimit(uploadsAhead)
	for _, node := range nodes {
		settings := node.Settings.Bucket
		if settings == nil || settings.KeepBytes == 0 {
			return nil, fmt.Errorf("%s keeps its whole history on its disk: give its node.json a bucket with keep_bytes, or leave out --upload", node.Settings.Name)
		}
		if u.buckets[settings.URL], err = bucket.Open(settings.Settings, node.Genesis.ID()); err == nil {
			_, err = bucket.ListPacks(ctx, u.buckets[settings.URL])
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", node.Settings.Name, err)
		}
	}
	return u, nil
}

// follow takes over at the end of a ledger, all of which is committed.
func (u *uploader) follow(data *datadir.Data) (err error) {
	u.start, u.segmentEntries = data.Ledger.Size(), data.Ledger.SegmentEntries()
	u.feeds = data.Feeds()
	u.feeds.Ledger = uploaded{u.roots, u.start}
	held, err := data.Ledger.Extract(ledger.Span{First: (u.start - 1) / u.segmentEntries * u.segmentEntries, End: u.start}, math.MaxInt)
	if err != nil {
		return err
	} else if held.End() < u.start {
		return ledger.ErrMissing
	}
	if u.Edge, err = merkle.NewEdge(held.First, held.Edge); err != nil {
		return err
	}
	for _, stored := range held.Entries {
		u.Append([][]byte{stored}, []merkle.Hash{merkle.LeafHash(stored)})
	}
	u.segment.Waypoints = held.Waypoints
	return nil
}

// Append implements history.
func (u *uploader) Append(entries [][]byte, leaves []merkle.Hash) {
	for i, data := range entries {
		if u.Size()%(1<<pack.Standard.BundleHeight) == 0 {
			u.lastBundleEdge = u.Hashes()
		}
		if u.Size()%u.segmentEntries == 0 {
			u.beginSegment()
		}
		u.segment.Entries = append(u.segment.Entries, data)
		u.AppendVisiting(leaves[i], func(level int, index uint64, hash merkle.Hash) {
			if level == pack.Standard.BundleHeight {
				u.bundleRoots = append(u.bundleRoots, hash)
			} else if level >= pack.Standard.PageHeight {
				u.roots[pack.Subtree{Level: level, Index: index}] = hash
			}
		})
	}
}

// beginSegment sends off the segment before, if there is one.
func (u *uploader) beginSegment() {
	if full, roots := u.segment, u.bundleRoots; full != nil {
		made := new(pack.Object)
		u.packs = append(u.packs, made)
		u.uploads.Go(func() error {
			name, contents, err := packOf(full, roots)
			*made, full.Entries = pack.Object{Name: name, Size: int64(len(contents))}, nil
			for _, b := range u.buckets {
				if err == nil {
					err = u.send(b, name, contents)
				}
			}
			return err
		})
		u.feeds.CatchUp(u.ctx)
	}
	u.segment, u.bundleRoots = &ledger.Stretch{First: u.Size(), Edge: u.Hashes(), Entries: make([][]byte, 0, u.segmentEntries)}, nil
}

func (u *uploader) send(b *bucket.Bucket, name pack.Name, contents []byte) error {
	for attempt := 1; ; attempt++ {
		err := b.Write(u.ctx, bucket.PackKey(name), bytes.NewReader(contents), int64(len(contents)))
		if err == nil || attempt == uploadAttempts || !wake.Sleep(u.ctx, time.Duration(attempt)*time.Second) {
			return err
		}
	}
}

// packOf returns the pack of whole bundles, given their roots.
func packOf(s *ledger.Stretch, roots []merkle.Hash) (pack.Name, []byte, error) {
	edge, err := merkle.NewEdge(s.First, s.Edge)
	if err != nil {
		return pack.Name{}, nil, err
	}
	size, height := 0, pack.Standard.BundleHeight
	for _, data := range s.Entries {
		size += len(data)
	}
	contents := bytes.NewBuffer(make([]byte, 0, size+size/64))
	w, err := pack.NewWriter(pack.Standard, contents, s.First, edge)
	waypoints := map[uint64]*entry.Certificate{}
	for _, c := range s.Waypoints {
		waypoints[(c.Size-1)>>height] = c
	}
	for i := 0; i < len(roots) && err == nil; i++ {
		w.Add(&pack.Bundle{First: w.End(), Root: roots[i], Waypoint: waypoints[w.End()>>height], Entries: s.Entries[i<<height:][:1<<height]})
		err = w.Flush()
	}
	if err != nil {
		return pack.Name{}, nil, err
	}
	name, _, err := w.Finish()
	return name, contents.Bytes(), err
}

func (u *uploader) certify(c *entry.Certificate) error {
	u.segment.Waypoints = append(u.segment.Waypoints, c)
	return context.Cause(u.ctx)
}

// finish waits for the uploads.
func (u *uploader) finish() error {
	if u.feeds != nil {
		u.feeds.CatchUp(u.ctx)
		u.feeds.Close()
	}
	return u.uploads.Wait()
}

// split cuts what is in no pack before its last bundle, from which a ledger can go on.
func (u *uploader) split() (bundles, base *ledger.Stretch) {
	s, first := u.segment, (u.Size()-1)>>pack.Standard.BundleHeight<<pack.Standard.BundleHeight
	earlier := slices.IndexFunc(s.Waypoints, func(c *entry.Certificate) bool { return c.Size > first })
	return &ledger.Stretch{First: s.First, Edge: s.Edge, Entries: s.Entries[:first-s.First], Waypoints: s.Waypoints[:earlier]},
		&ledger.Stretch{First: first, Edge: u.lastBundleEdge, Entries: s.Entries[first-s.First:], Waypoints: s.Waypoints[earlier:]}
}

// fill gives a ledger that has gone on from the base the rest of its last segment.
func (u *uploader) fill(l *ledger.Ledger) error {
	bundles, _ := u.split()
	if len(bundles.Entries) == 0 {
		return nil
	}
	proof, err := merkle.ProveConsistency(l, bundles.End(), u.Size())
	if err != nil {
		return err
	}
	return l.Fill(bundles, u.Size(), proof)
}

// rely makes the uploaded packs the remote packs of such a ledger.
func (u *uploader) rely(node *nodedir.Node, l *ledger.Ledger) error {
	l.UseBucket(&offload.Store{Bucket: u.buckets[node.Settings.Bucket.URL]})
	for _, made := range slices.Backward(u.packs) {
		if err := l.RelyUnread(*made); err != nil {
			return fmt.Errorf("%s: the pack %v: %w", node.Settings.Name, made.Name, err)
		}
	}
	return nil
}

// uploaded is what the feeds' index sees of the history. The rules have noted whom each new entry concerns, so it need read none.
type uploaded struct {
	pack.Hashes
	start uint64
}

func (uploaded) Read(uint64, uint64, int) ([][]byte, error) { return nil, ledger.ErrMissing }
func (h uploaded) Missing() []ledger.Span                   { return []ledger.Span{{End: h.start}} }
