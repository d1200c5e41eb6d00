package pipeline

import (
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/internal/node/state"
)

// Verdict is what the leader made of one request.
type Verdict struct {
	Err      error // if the replica did not take it; nothing was appended
	Outcomes []state.Outcome
	Unit     *state.Unit // the entries that it made, if any
	// Before is the size of the log that it met. A write that it denies is not saved within that size,
	// though another copy may be by the time that the verdict is let out.
	Before uint64
}

// Owner hears how far its batch has got. Each method is called at most once, on the ordered goroutine, and must not wait.
type Owner interface {
	// Applied says that the batch has its verdicts, which nobody may be told yet.
	Applied()
	// Previewed gives a checkpoint that covers the batch's entries, and lacks some signatures.
	Previewed(partial *entry.Certificate)
	// Settled says that they hold as of committed. If that is nil, this node lost the lead first and cannot tell.
	Settled(committed *Committed)
}

// Batch is requests that go through the pipeline together.
type Batch struct {
	Requests []*state.Request
	Owner    Owner
	Waited   time.Duration // for its turn, by the oldest request
	Preview  bool          // the owner would like one

	Verdicts []Verdict
	Time     entry.Time // the ledger time at which they were reached

	term   uint64
	size   uint64 // the verdicts rest on this many entries
	ticket uint64 // a read barrier, if the batch left nothing for a root entry to seal
}

// Propose queues a batch. If the pipeline stops first, its owner hears no more.
func (p *Pipeline) Propose(b *Batch) { p.do(func(now replica.Now) { p.propose(now, b) }) }

func (p *Pipeline) propose(now replica.Now, b *Batch) {
	b.Verdicts = make([]Verdict, len(b.Requests))
	taken, appended := false, false
	for i, request := range b.Requests {
		v := &b.Verdicts[i]
		v.Before = p.Ledger.Size()
		v.Unit, v.Outcomes, v.Err = p.Replica.Propose(now, request)
		taken, appended = taken || v.Err == nil, appended || v.Unit != nil
	}
	b.Owner.Applied()
	if !taken {
		b.Owner.Settled(nil)
		return
	}
	status := p.Replica.Status()
	b.term, b.size, b.Time = status.Term, status.Size, p.Replica.Time(now)
	if !appended {
		b.ticket = p.Replica.Read(now)
	}
	p.pending = append(p.pending, b)
	p.Replica.NoteBacklog(b.Waited)
	if appended && b.Preview && b.Waited < maxPreviewWait {
		p.previewable = append(p.previewable, b)
	}
}

// settle releases the batches whose verdicts are committed, or never will be known here. No node
// truncates within a term, so a commit in the batch's own term covers the very entries that it saw.
func (p *Pipeline) settle() {
	if len(p.pending) == 0 {
		return
	}
	standing, committed := p.Standing(), p.Committed()
	ripe := 0
	for ripe < len(p.pending) {
		if b := p.pending[ripe]; standing.Leads && b.term == standing.Term && b.size > committed.Size {
			break
		}
		ripe++
	}
	waiting := slices.DeleteFunc(p.pending[:ripe], func(b *Batch) bool {
		switch sameTerm := b.term == standing.Term; {
		case sameTerm && p.confirms(committed, b):
			b.Owner.Settled(committed)
		case sameTerm && standing.Leads:
			return false
		default:
			b.Owner.Settled(nil)
		}
		return true
	})
	p.pending = p.pending[ripe-len(waiting):]
	copy(p.pending, waiting)
}

// confirms tells whether a commit in a batch's term lets its verdicts out. A denial is a read of the tip,
// and a deposed leader's tip is stale, so a majority must have followed this leader since the batch came.
// Their signatures on a later root entry show that. If none follows, the read barrier does.
func (p *Pipeline) confirms(committed *Committed, b *Batch) bool {
	barrierPassed := b.ticket > 0 && b.ticket <= p.served
	return committed.Certificate != nil && (committed.Size > b.size || committed.Size == b.size && barrierPassed)
}
