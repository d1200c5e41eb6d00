package pool

import (
	"context"
	"fmt"
	"math"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
)

// addSequels takes the entries that follow each run of packs, which complete its last request. files has the newest pack first.
// That one may be damaged, so the sequel of the one before it is taken too.
func (p *Pool) addSequels(ctx context.Context, source *Source, from bucket.Source, files []pack.Object) error {
	wanted := append(bucket.LooseEnds(files, math.MaxUint64), files[0].Name.First)
	listed, err := bucket.Sequels.List(ctx, from)
	for _, object := range listed {
		if !slices.Contains(wanted, object.Position) {
			continue
		}
		s, err := readSequel(ctx, object, from)
		if err != nil {
			source.Note(err)
			continue
		}
		log, certified := &Log{Source: source, First: s.First, End: s.End(), Settled: s.End(), reader: tail{s}}, len(s.Waypoints) > 0
		if certified && (audit.OfReplacedOrder(s.Waypoints[0], p.trust) || p.isGivenUp(s.Waypoints[0])) {
			continue
		}
		p.sequels = append(p.sequels, log)
		if certified && object.Position == files[0].Name.End {
			log.Committed, log.Last, log.Certificates = prefixOf(s.Waypoints[0]), prefixOf(s.Waypoints[0]), s.Waypoints
			p.addLogs(log)
		} else { // It shows no more to be committed than the packs do.
			p.fillers = append(p.fillers, log)
		}
	}
	return err
}

func readSequel(ctx context.Context, object bucket.Supplement, from bucket.Source) (*ledger.Stretch, error) {
	data, err := object.Read(ctx, from)
	if err != nil {
		return nil, err
	}
	r := entry.NewReader(data)
	s := ledger.ReadStretch(&r)
	if s.First != object.Position || slices.ContainsFunc(s.Waypoints, func(c *entry.Certificate) bool { return c == nil || c.Size != s.End() }) {
		r.Failf("it does not begin where its name says, or end where its certificate does")
	}
	if err := r.Finish(fmt.Sprint("object ", object)); err != nil || len(s.Waypoints) == 0 {
		return s, err
	} else if _, err := s.Check(prefixOf(s.Waypoints[0]), nil); err != nil {
		return nil, fmt.Errorf("object %v does not match its own certificate", object)
	}
	return s, nil
}

// WithSequels returns the runs that a log gives from a position on, one with each sequel that begins at its end.
// Sequels may differ, and only a replay shows which is sound.
func (p *Pool) WithSequels(log *Log, from uint64) (runs []*Run) {
	for _, sequel := range p.sequels {
		if sequel.First != log.End {
			continue
		}
		if run := (&Run{First: from}); run.Extend(log, log.End) && run.Extend(sequel, sequel.End) {
			runs = append(runs, run)
		}
	}
	return runs
}
