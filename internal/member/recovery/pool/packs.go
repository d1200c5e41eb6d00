package pool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/bucket/snapshot"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// addBucket takes a bucket, a copy of one, or any folder of packs.
func (p *Pool) addBucket(ctx context.Context, source *Source, from bucket.Source) error {
	states := len(p.states)
	if err := cmp.Or(p.addPacks(ctx, source, from, 0), p.addSnapshots(ctx, source, from), p.addTails(ctx, source, from)); err != nil {
		return err
	} else if source.Size > 0 || len(p.states) > states {
		return nil
	}
	if found, err := holdsHistory(ctx, from); !found {
		return cmp.Or(err, errors.New("it holds no pack and no snapshot of this ledger"))
	}
	source.Note(errors.New("an earlier recovery has made all its packs and snapshots void. They count only if --replaces names that order's plan"))
	return nil
}

// holdsHistory tells whether a bucket or a folder has any pack or snapshot, void or not.
func holdsHistory(ctx context.Context, from bucket.Source) (bool, error) {
	packs, err := bucket.ListPacks(ctx, from)
	snapshots, failure := snapshot.List(ctx, from)
	err = cmp.Or(err, failure)
	return err == nil && len(packs)+len(snapshots) > 0, err
}

// addPacks takes the packs of a bucket or a folder, if they reach past a size up to which the source has been read already.
func (p *Pool) addPacks(ctx context.Context, source *Source, from bucket.Source, known uint64) error {
	files, err := p.standingPacks(ctx, from)
	slices.SortFunc(files, func(a, b pack.Object) int { return cmp.Compare(b.Name.End, a.Name.End) })
	if err != nil || len(files) == 0 || files[0].Name.End <= known {
		return err
	}
	r := &packs{files: files, chunks: chunks{read: func(name pack.Name, data []byte, offset int64) error {
		return bucket.Insist(ctx, from, bucket.PackKey(name), data, offset)
	}}}
	log := &Log{Source: source, End: files[0].Name.End, Settled: files[0].Name.End, OpenEnd: true, reader: r}
	if log.Committed, err = r.lastCheckpoint(log); err != nil {
		source.NoteDoubt(fmt.Errorf("the end of its packs cannot be read: %w", err))
	}
	log.Last = log.Committed
	p.addLogs(log)
	return p.addSequels(ctx, source, from, files)
}

// standingPacks leaves the void packs out, and notes each order past whose base one of those reaches.
func (p *Pool) standingPacks(ctx context.Context, from bucket.Source) ([]pack.Object, error) {
	standing, err := audit.StandingPacks(ctx, from, p.trust)
	if err != nil || p.trust.Order() == nil {
		return standing, err
	}
	all, err := bucket.ListPacks(ctx, from)
	for _, o := range p.trust.Orders() {
		if slices.ContainsFunc(all, func(f pack.Object) bool { return f.Name.End > o.Base.Size && !slices.Contains(standing, f) }) {
			p.VoidBy = append(p.VoidBy, o)
		}
	}
	return standing, err
}

// lastCheckpoint returns the tree at the last root entry in the packs. It is zero if they have none.
func (p *packs) lastCheckpoint(log *Log) (merkle.Prefix, error) {
	size, root, err := log.lastRoot(0)
	if root == nil {
		return merkle.Prefix{}, err
	}
	edge, err := p.edgeAt(size - 1)
	if err != nil {
		return merkle.Prefix{}, err
	}
	edge.Append(merkle.LeafHash(root))
	return merkle.Prefix{Size: size, Root: edge.Root()}, nil
}

// packs reads from whichever pack has a position undamaged.
type packs struct {
	files  []pack.Object
	chunks chunks
	// Of the last read, since the next one mostly follows it.
	reader  pack.Reader
	page    *pack.Page
	scanned *scanned
}

func (p *packs) read(from uint64) (entries [][]byte, certificates []*entry.Certificate, err error) {
	bundle, _, err := p.bundle(from)
	if bundle == nil {
		return nil, nil, err
	}
	if bundle.Waypoint != nil {
		certificates = append(certificates, bundle.Waypoint)
	}
	return bundle.Entries[from-bundle.First:], certificates, nil
}

// bundle also returns hashes that include the tree's edges before and after the bundle.
func (p *packs) bundle(position uint64) (bundle *pack.Bundle, hashes pack.Hashes, err error) {
	if p.page != nil && p.page.First <= position && position < p.page.End {
		if bundle, err = p.reader.Bundle(p.page, position); err == nil {
			return bundle, p.page.Hashes, nil
		}
	}
	for _, f := range p.files {
		if position < f.Name.First || position >= f.Name.End {
			continue
		} else if bundle, hashes, err = p.bundleIn(f, position); err == nil {
			return bundle, hashes, nil
		}
		err = fmt.Errorf("%v: %w", f.Name, err)
	}
	return nil, nil, cmp.Or(err, errors.New("no pack has it"))
}

func (p *packs) bundleIn(f pack.Object, position uint64) (*pack.Bundle, pack.Hashes, error) {
	r := pack.Reader{Layout: pack.Standard, Name: f.Name, File: chunkedFile{&p.chunks, f}, Size: f.Size}
	if p.scanned == nil || p.scanned.Name != f.Name {
		if page, err := r.Page(position); err == nil {
			p.reader, p.page = r, page
			bundle, err := r.Bundle(page, position)
			return bundle, page.Hashes, err
		} else if !errors.Is(err, pack.ErrDamaged) {
			return nil, nil, err
		}
	}
	s, err := p.scan(r)
	if err != nil {
		return nil, nil, err
	}
	bundle, err := s.bundle(position)
	return bundle, s.hashes, err
}

// edgeAt serves any position that the packs have.
func (p *packs) edgeAt(size uint64) (*merkle.Edge, error) {
	bundle, hashes, err := p.bundle(size)
	if err != nil {
		return nil, err
	}
	edge, err := merkle.EdgeAt(hashes, bundle.First)
	if err != nil {
		return nil, err
	}
	for _, e := range bundle.Entries[:size-bundle.First] {
		edge.Append(merkle.LeafHash(e))
	}
	return edge, nil
}
