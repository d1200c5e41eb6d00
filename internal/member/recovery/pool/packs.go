package pool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
)

// addPacks takes a bucket or a folder of packs. Beside a disk they count only if they reach past it.
func (p *Pool) addPacks(ctx context.Context, name string, source bucket.Source, besideDisk bool) error {
	files, err := audit.StandingPacks(ctx, source, p.trust)
	if err != nil {
		return err
	}
	slices.SortFunc(files, func(a, b pack.Object) int { return cmp.Compare(b.Name.End, a.Name.End) })
	log := packLog(name, &packs{files: files, chunks: chunks{read: func(name pack.Name, data []byte, offset int64) error {
		return bucket.Insist(ctx, source, bucket.PackKey(name), data, offset)
	}}})
	switch last := len(p.Logs) - 1; {
	case log == nil && !besideDisk:
		return errors.New("it holds no pack that can be read as far as a root entry")
	case log == nil, besideDisk && last >= 0 && strings.HasPrefix(name, p.Logs[last].Name) && log.Committed <= p.Logs[last].Committed:
	default:
		p.Logs = append(p.Logs, log)
	}
	return nil
}

// packLog returns the log that ends at the last root entry in some packs, or nil.
func packLog(name string, r *packs) *Log {
	for _, f := range r.files {
		if size := lastCheckpoint(r, 0, f.Name.End); size > 0 {
			if root, err := r.rootAt(size); err == nil {
				return &Log{Name: name, Committed: size, packed: r.files[0].Name.End, Last: merkle.Prefix{Size: size, Root: root}, reader: r}
			}
		}
	}
	return nil
}

// packs reads from whichever pack has a position undamaged.
type packs struct {
	files  []pack.Object
	chunks chunks
	// Of the last read, since the next one mostly follows it.
	reader pack.Reader
	page   *pack.Page
}

func (p *packs) Read(from uint64) (entries [][]byte, certificates []*entry.Certificate, err error) {
	bundle, err := p.bundle(from)
	if bundle == nil {
		return nil, nil, err
	}
	if bundle.Waypoint != nil {
		certificates = append(certificates, bundle.Waypoint)
	}
	return bundle.Entries[from-bundle.First:], certificates, nil
}

func (p *packs) bundle(position uint64) (bundle *pack.Bundle, err error) {
	if p.page != nil && p.page.First <= position && position < p.page.End {
		if bundle, err = p.reader.Bundle(p.page, position); err == nil {
			return bundle, nil
		}
	}
	for _, f := range p.files {
		if position < f.Name.First || position >= f.Name.End {
			continue
		}
		p.reader = pack.Reader{Layout: pack.Standard, Name: f.Name, File: chunkedFile{&p.chunks, f}, Size: f.Size}
		if p.page, err = p.reader.Page(position); err == nil {
			if bundle, err = p.reader.Bundle(p.page, position); err == nil {
				return bundle, nil
			}
		}
		p.page, err = nil, fmt.Errorf("%v: %w", f.Name, err)
	}
	return nil, err
}

func (p *packs) rootAt(size uint64) (merkle.Hash, error) {
	bundle, err := p.bundle(size - 1)
	if bundle == nil {
		return merkle.Hash{}, cmp.Or(err, pack.ErrDamaged)
	}
	edge, err := merkle.EdgeAt(p.page.Hashes, bundle.First)
	if err != nil {
		return merkle.Hash{}, err
	}
	for _, e := range bundle.Entries[:size-bundle.First] {
		edge.Append(merkle.LeafHash(e))
	}
	return edge.Root(), nil
}
