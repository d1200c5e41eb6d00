package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/member/recovery/pool"
)

// An order's entry holds its signatures, and all new nodes need the same entry. So a plan names its signers, and its order has the
// signatures of just those. Whoever makes the order then makes the same one.
//
// The members sign that list too, or a planner could show each a different one. Version 4 of apply refuses a new field, so the list
// is the last of the plan's ended sets: the base's own set once more, with the list in place of its first voter's name. That demands
// nothing new of the signers, and no node can have such a name. The second voter's name likewise holds the plan's fork, if it has one.
//
// The first name is "signers: " and the members in ascending order, with spaces between them. The second is "fork: " and, in decimal,
// a number of entries that both sides share. Orders of release 0.4.0 have no such list. 'recover install' refuses an order that has
// other signers, or that has a mark among its checkpoints though it has room for another.
const signersLabel = "signers: "

var errEarlierRelease = errors.New("the plan is of an earlier release, which passed over what it could not read, and named no signers: have it made again")

// nameSigners takes the members that the planner has chosen. If there are none, it takes the fewest that suffice, and prefers the
// owners of the first new voters, since their cards show that they take part. Of those it keeps any whose counter is needed.
func (p *Plan) nameSigners(roster *governance.Roster, chosen []string) error {
	signers := slices.Clone(chosen)
	if len(chosen) == 0 {
		var wanted []string
		for _, node := range p.Recovery.Nodes {
			wanted = append(wanted, node.Report.Owner)
		}
		for _, elector := range p.Electors {
			wanted = append(wanted, elector.Name)
		}
		for _, name := range wanted {
			if _, votes := p.Classes[name]; votes && !slices.Contains(signers, name) {
				signers = append(signers, name)
			}
		}
		for i := len(signers) - 1; i >= 0; i-- {
			if fewer := slices.Delete(slices.Clone(signers), i, i+1); !p.needsCounterOf(signers[i]) && p.checkSuffice(roster, fewer) == nil {
				signers = fewer
			}
		}
	}
	slices.Sort(signers)
	p.Signers = slices.Compact(signers)
	if err := p.checkSuffice(roster, p.Signers); err != nil {
		return fmt.Errorf("no order can be made of the signatures of %s: %w", strings.Join(p.Signers, ", "), err)
	}
	p.Details = p.encodeDetails()
	return nil
}

func (p *Plan) encodeDetails() []byte {
	list := p.Ends()[0]
	if list.Voters = slices.Clone(list.Voters); len(p.Signers) == 0 || len(list.Voters) < 2 {
		return p.Recovery.Encode()
	}
	list.Voters[0].Name = signersLabel + strings.Join(p.Signers, " ")
	if p.Fork > 0 {
		list.Voters[1].Name = fmt.Sprint(governance.ForkLabel, p.Fork)
	}
	signed := *p.Recovery
	signed.Ended = append(slices.Clip(signed.Ended), list)
	return signed.Encode()
}

// decodeDetails returns a plan's recovery, and apart from that its signers. A plan of release 0.4.0 names none.
func decodeDetails(details []byte) (r *governance.Recovery, signers []string, err error) {
	if r, err = governance.DecodeRecovery(details); err != nil {
		return nil, nil, err
	}
	if last := len(r.Ended) - 1; last >= 0 && len(r.Ended[last].Voters) > 0 {
		if list, is := strings.CutPrefix(r.Ended[last].Voters[0].Name, signersLabel); is {
			r.Ended, signers = r.Ended[:last], strings.Fields(list)
		}
	}
	return r, signers, nil
}

// needsCounterOf tells whether a member takes part, and owns a pooled disk for whose end nothing has vouched yet.
func (p *Plan) needsCounterOf(member string) bool {
	return slices.ContainsFunc(p.Set.Voters, func(v entry.Voter) bool { return v.Owner == member }) &&
		slices.ContainsFunc(p.Sources, func(s *pool.Source) bool { return s.Unvouched != nil && s.Unvouched.Owner == member })
}

// checkSuffice tells beforehand whether apply would take an order that these members have signed.
func (p *Plan) checkSuffice(roster *governance.Roster, signers []string) error {
	signs := func(member string) bool { return slices.Contains(signers, member) }
	for _, name := range signers {
		if _, votes := p.Classes[name]; !votes {
			return fmt.Errorf("%.40q has no vote at the base", name)
		}
	}
	for _, set := range roster.SetsEndedBy(p.Recovery, signs) {
		if owned := slices.DeleteFunc(slices.Clone(set.Voters), func(v entry.Voter) bool { return !signs(v.Owner) }); len(owned) < set.Majority() {
			return fmt.Errorf("they must own %d of the voters %s", set.Majority(), strings.Join(governance.Names(set), ", "))
		}
	}
	return p.checkThreshold(signers)
}

// checkNamedSigners refuses an order that has other signers than its plan names.
func checkNamedSigners(o *entry.Order) error {
	_, named, err := decodeDetails(o.Details)
	if len(named) == 0 || slices.Equal(o.Signers(), named) {
		return err
	}
	return fmt.Errorf("the order is signed by %s, and its plan names %s. Nodes with different orders cannot work together, "+
		"so make the order from that plan with 'tidewater recover order'", strings.Join(o.Signers(), ", "), strings.Join(named, ", "))
}
