package pool

import (
	"context"
	"errors"
	"fmt"
	"os"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/member/recovery/basefile"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
)

// addBase takes the base of an earlier plan.
func (p *Pool) addBase(ctx context.Context, source *Source, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	p.closers = append(p.closers, file.Close)
	x, unread := basefile.NewIndex(ctx, file)
	if source.Note(x.Damage); unread != nil {
		source.NoteDoubt(fmt.Errorf("its end cannot be read: %w", unread))
	}
	if first, _, _ := x.Read(0); x.Confirmed && len(first) > 0 && x.Damage == nil && merkle.LeafHash(first[0]) != p.genesis.Hash() {
		return errors.New("it is the base of another ledger")
	}
	log := &Log{Source: source, End: x.End, Settled: x.Start, Last: x.Last, OpenEnd: x.Marked, reader: earlierBase{x}}
	if c := x.Certificate; c != nil {
		log.Settled = max(x.Start, min(c.Size, x.End))
		if x.Confirmed || p.trust.CheckCertificate(c) == nil { // A damaged one would pass for a fork.
			log.Committed, log.Certificates = prefixOf(c), []*entry.Certificate{c}
		}
	}
	if o := p.voidAmong([]*Log{log}); o != nil {
		p.addBefore(o, o.Base.Certified(), source, log)
		if x.Start > o.Base.Certified() {
			return nil
		}
	} else {
		p.addLogs(log)
	}
	if x.Start > 0 {
		p.addState(Stored{Source: source, Size: x.Start, fetch: func(_ context.Context, _ *entry.Root, into state.Config) error {
			b, err := x.Reopen()
			if err != nil || b.Start == nil {
				return errors.Join(basefile.ErrDamaged, err)
			}
			return basefile.ImportState(into, b.Start, b.Rows())
		}})
	}
	return nil
}

type earlierBase struct{ *basefile.Index }

func (b earlierBase) read(from uint64) ([][]byte, []*entry.Certificate, error) { return b.Read(from) }

func (b earlierBase) edgeAt(size uint64) (*merkle.Edge, error) { return b.EdgeAt(size) }
