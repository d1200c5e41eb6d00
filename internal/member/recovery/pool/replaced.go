package pool

import (
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/receipt"
)

// A source may have gone on under a recovery order that the pool's trust lacks. That order could be the newest, so the source
// is refused, unless an installed order has ended its nodes or the planner gives it up. The entries before it then still count.

// fateOf finds the first order in a lineage that the trust lacks, and the installed order that has replaced it. That is nil
// if the planner gives up that order and all later ones. If neither is so, it returns the refusal with advice.
func (p *Pool) fateOf(a *receipt.Anchor, refusal error) (position uint64, replacedBy *entry.Order, err error) {
	refusal = fmt.Errorf("%w. To give that order up instead, the planner names its plan with --replaces", refusal)
	lacked := slices.DeleteFunc(slices.Clone(a.Lineage.CompletedBy(p.trust.Lineage()).Links), func(l entry.Link) bool {
		return l.Fingerprint == nil || l.Order != nil
	})
	if len(lacked) == 0 || a.Certificate == nil {
		return 0, nil, refusal
	}
	for _, o := range p.trust.Orders() {
		details, err := governance.DecodeRecovery(o.Details)
		if err == nil && !slices.ContainsFunc(lacked, func(l entry.Link) bool { return !slices.ContainsFunc(details.Ended, l.Set.Equal) }) {
			return lacked[0].Position, o, nil
		}
	}
	if slices.ContainsFunc(lacked, func(l entry.Link) bool { return p.givenUp(l) == nil }) {
		return 0, nil, refusal
	}
	return p.givenUp(lacked[0]).Base.Size, nil, nil
}

// givenUp returns the plan of an order's link if the planner gives it up, and otherwise nil.
func (p *Pool) givenUp(link entry.Link) *entry.Plan {
	for _, plan := range p.replaced {
		if plan.Fingerprint(p.trust.ID()) == *link.Fingerprint {
			return &plan
		}
	}
	return nil
}

func (p *Pool) addReplacedProof(proof Proof, refusal error) error {
	_, replacedBy, err := p.fateOf(proof.Anchor, refusal)
	if replacedBy != nil {
		p.VoidBy = append(p.VoidBy, replacedBy)
	} else if err == nil {
		p.Proofs = append(p.Proofs, Proof{Name: proof.Name, Anchor: proof.Anchor, GivenUp: true})
	}
	return err
}

func (p *Pool) addReplacedExport(source *Source, refusal error) error {
	e, err := audit.OpenForEntries(source.Name, p.trust)
	if err != nil {
		return err
	}
	position, replacedBy, err := p.fateOf(e.Anchor, refusal)
	if err != nil {
		return err
	}
	log := &Log{Source: source, End: e.Size(), reader: export{e}}
	if o := log.orderAt(position); o != nil { // The rest of its base may be the tail of a deposed leader.
		log.Settled = min(o.Base.Certified(), position)
	}
	if log.End = min(log.End, position); replacedBy != nil {
		p.addBefore(replacedBy, keptOf(e, replacedBy.Base), source, log)
		return nil
	}
	log.OpenEnd = true
	p.addLogs(log)
	return p.addReplacedProof(Proof{Name: source.Name, Anchor: e.Anchor}, refusal)
}

// orderAt returns the order that the log has at a position, or nil.
func (l *Log) orderAt(position uint64) *entry.Order {
	if run := (Run{First: position}); run.Extend(l, position+1) {
		if o, err := entry.ParseOrder(run.Entries[0]); err == nil {
			return o
		}
	}
	return nil
}

// cutAtReplaced cuts a disk or a base back to each order in it that the planner gives up.
func (p *Pool) cutAtReplaced(source *Source) {
	for _, plan := range p.replaced {
		if !slices.ContainsFunc(p.Logs, func(log *Log) bool {
			// A bucket may also have packs of the history that the order had made void, which a cut would hide.
			if _, isPacks := log.reader.(*packs); isPacks || log.Source != source {
				return false
			}
			o := log.orderAt(plan.Base.Size)
			return o != nil && o.Fingerprint(p.trust.ID()) == plan.Fingerprint(p.trust.ID())
		}) {
			continue
		}
		for _, log := range p.Logs {
			if end := max(log.End, log.Settled, log.Last.Size); log.Source == source && end > plan.Base.Size {
				*log = Log{
					Source: source, First: min(log.First, plan.Base.Size), End: min(log.End, plan.Base.Size),
					Settled: min(log.Settled, plan.Base.Certified()), GivenUp: max(log.GivenUp, end), OpenEnd: true, reader: log.reader,
				}
			}
		}
		p.states = slices.DeleteFunc(p.states, func(s *Stored) bool { return s.Source == source && s.Size > plan.Base.Size })
		p.sortLogs()
	}
}
