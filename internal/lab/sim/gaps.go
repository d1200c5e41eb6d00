package sim

import (
	"bytes"
	"io"
	"io/fs"

	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/pack"
)

// A node may be whole, and still be unable to feed a follower that lags: it has the old entries only in its bucket, or
// the members have accepted their loss. This file makes both kinds of gap.

// gaps is the history that whole nodes do not have on their disks.
type gaps struct {
	bucket memoryBucket  // nil in a run without gaps
	lost   []ledger.Span // the members have accepted these losses
}

// RunWithGaps is Run with nodes that drop old packs to a bucket, and with losses that the members accept.
func RunWithGaps(seed uint64, trace io.Writer) Result { return run(seed, trace, (*world).startGaps) }

func (w *world) startGaps() {
	w.bucket = memoryBucket{}
	w.weather.rot = 0 // It may cost a node its state, and no replay passes a gap.
	w.weather.writeGap, w.weather.outage = 20*ms, max(w.weather.outage, 1500*ms)
	droppers, loses := oneOf(w.random, 0, w.all, w.all, w.subset()), w.chance(0.3)
	w.repeat(100*ms, func() bool {
		if w.calm {
			return false
		}
		for id := range droppers.ids() {
			if p := w.running(id); p != nil {
				w.dropPacks(p)
			}
		}
		if loses || droppers == 0 {
			w.loseSegment()
		}
		return true
	})
}

// memoryBucket stands for every member's bucket. It never fails, since a replica never reads it.
type memoryBucket map[pack.Name][]byte

func (memoryBucket) Address() string { return "bucket" }

func (m memoryBucket) ReadPack(name pack.Name, b []byte, offset int64) error {
	if m[name] == nil {
		return fs.ErrNotExist
	}
	_, err := bytes.NewReader(m[name]).ReadAt(b, offset)
	return err
}

// recallGaps is for a ledger that has just been opened.
func (w *world) recallGaps(l *ledger.Ledger) {
	if w.bucket != nil {
		l.UseBucket(w.bucket)
	}
	for _, span := range w.lost {
		l.AcceptLoss(span)
	}
}

func (w *world) dropPacks(p *process) {
	for number := range p.ledger.Segments() {
		w.dropPack(p, p.ledger.Segment(number))
	}
}

// dropPack moves a full pack to the bucket, unless a restart would replay it.
func (w *world) dropPack(p *process, s ledger.Segment) {
	if s.Full == (pack.Object{}) || s.End >= p.disk.store.Size() || p.state.Roster().Next != nil {
		return
	}
	unpaced := func(int) error { return nil }
	contents, err := p.ledger.OpenPack(s.Full.Name, unpaced)
	must(err)
	w.bucket[s.Full.Name], err = io.ReadAll(contents)
	must(err)
	p.storeAtStart = p.disk.store.Clone() // The state is saved first.
	if must(p.ledger.Rely(s.Full, func() bool { return true }, unpaced)); len(p.ledger.Remote()) > 0 {
		w.count("packs dropped")
	}
}

// loseSegment takes the oldest segment that is left from every running node that can do without it, and accepts the loss.
func (w *world) loseSegment() {
	number := uint64(len(w.lost))
	for id := range w.all.ids() {
		p := w.running(id)
		if p == nil || number >= p.ledger.Segments() {
			continue
		}
		w.dropPack(p, p.ledger.Segment(number))
		if s := p.ledger.Segment(number); s.Remote != (pack.Object{}) {
			p.ledger.Release(s.Span)
			w.lost = append(w.lost[:number], s.Span)
		}
	}
	for _, span := range w.lost[number:] {
		w.count("losses accepted")
		w.logf("the members accept the loss of %v", span)
		for _, m := range w.machines {
			if m.process != nil {
				m.process.ledger.AcceptLoss(span)
			}
		}
	}
}
