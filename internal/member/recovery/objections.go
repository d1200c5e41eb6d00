package recovery

import (
	"fmt"
	"path/filepath"
	"slices"

	"tidewater.example/tidewater/internal/member/recovery/pool"
)

// Risk is a kind of objection to a plan that a member must deal with.
type Risk string

// The risks.
const (
	RiskLoss        Risk = "loss"        // the base lacks something that the member or the pool has
	RiskUnread      Risk = "unread"      // a source may hold saved writes that could not be read or used
	RiskFork        Risk = "fork"        // the member has seen a side of a fork that the plan gives up in silence; nothing overrules that
	RiskTime        Risk = "time"        // ledger time would go on from well past the member's clock
	RiskUnprotected Risk = "unprotected" // the old voters bore a dishonest member, and the new ones do not
)

// Objection is a reason not to sign.
type Objection struct {
	Risk   Risk   `json:"doubt"`
	Reason string `json:"reason"`
	Source string `json:"source,omitempty"` // for RiskUnread, the name by which a member gives it up
}

// CheckGivenUp refuses unless a member has named every source that the objections are in doubt about. A fork must be named in the plan itself.
func CheckGivenUp(objections []Objection, names []string) error {
	for _, o := range objections {
		if o.Risk == RiskFork {
			return fmt.Errorf("nothing was signed or changed, because %s", o.Reason)
		} else if o.Risk == RiskUnread && !slices.ContainsFunc(names, func(name string) bool { return filepath.Clean(name) == filepath.Clean(o.Source) }) {
			return fmt.Errorf("nothing was signed or changed, because %s.\nMend that source or find another copy, and have the plan made again. "+
				"If nobody can, sign with --give-up %q, since --accept-loss does not cover what is unknown", o.Reason, o.Source)
		}
	}
	return nil
}

// Objections returns those that the plan raises against itself.
func (p *Plan) Objections() []Objection {
	return p.objections(func(*pool.LogEnd) bool { return false })
}

// objections leaves out those to the ends of logs that are seen to in another way.
func (p *Plan) objections(seenTo func(*pool.LogEnd) bool) []Objection {
	objections := objectionsTo(p.Sources, p.Losses, seenTo)
	if p.From > 0 {
		objections = append(objections, Objection{Risk: RiskLoss, Reason: p.DescribeStart()})
	}
	if p.Unproved > 0 {
		objections = append(objections, Objection{Risk: RiskLoss, Reason: fmt.Sprintf("the base ends with %d entries that no root entry follows. Their writes are signed, "+
			"but only their source vouches for their order and their dates. The receipt for position %d in the pool settles that", p.Unproved, p.Base.Size-1)})
	}
	if unlisted := p.Base.Unlisted(); unlisted > 0 {
		objections = append(objections, Objection{Risk: RiskLoss, Reason: fmt.Sprintf("no certificate in the pool shows that the entries from position %d to %d "+
			"were committed, and the order has no room for their checkpoints. If others were saved in their place, only an anchor would show those to be void. "+
			"Any later receipt or anchor in the pool settles that", p.Base.Certified(), unlisted-1)})
	}
	return objections
}

func objectionsTo(sources []*pool.Source, losses []Loss, seenTo func(*pool.LogEnd) bool) (objections []Objection) {
	for _, source := range sources {
		lacked := slices.ContainsFunc(losses, func(l Loss) bool { return l.Source == source.Name })
		if source.Doubt != "" {
			objections = append(objections, Objection{RiskUnread, fmt.Sprintf("%s may hold saved writes that the base lacks: %s", source.Name, source.Doubt), source.Name})
		} else if source.Unvouched != nil && !lacked && !seenTo(source.Unvouched) {
			objections = append(objections, Objection{Risk: RiskLoss, Reason: fmt.Sprintf("%s may have lost its last writes, which would leave no trace in its log. "+
				"Only its node's platform counter can tell, when the owner signs with --node on that node's machine", source.Name)})
		}
	}
	for _, loss := range losses {
		objections = append(objections, Objection{Risk: RiskLoss, Reason: loss.String()})
	}
	return objections
}
