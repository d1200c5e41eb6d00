package faults

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/load"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/merkle"
)

// canvass proposes an action and gathers all the votes that it needs but one, along with a no and a
// repeated vote. It returns the proposal, and the casting of the deciding vote.
func (t *exercise) canvass(action governance.Action) (proposal merkle.Hash, decide func()) {
	founders := t.network.Genesis.Charter.Members
	vote := func(founder int, yes bool) func() {
		return func() { t.Write(t.load.Client(founders[founder].Name), governance.Vote(proposal, yes), record.Write{}) }
	}
	action.Nodes.Unprotected = t.roster().GivesUpProtection(action)
	write, proposal := governance.Propose(t.network.Genesis.ID(), founders[0].Name, fmt.Sprint("faults/", int64(record.Now())), governance.Motion{Action: action})
	t.Say("proposing: %v", action.Describe())
	t.Write(t.load.Client(founders[0].Name), write, record.Write{})
	needed := t.roster().Needs(action).Yes
	ballots := []func(){vote(0, true), vote(len(founders)-1, false)}
	for founder := range needed - 1 {
		ballots = append(ballots, vote(founder, true))
	}
	together(ballots...)
	t.roster()
	return proposal, func() {
		t.Say("the deciding vote")
		vote(needed-1, true)()
		t.roster()
	}
}

// pass carries an action through.
func (t *exercise) pass(action governance.Action) {
	_, decide := t.canvass(action)
	decide()
}

// roster reads and records the roster, however long an outage takes.
func (t *exercise) roster() *governance.Roster {
	ctx, cancel := context.WithTimeout(context.Background(), load.Patience)
	defer cancel()
	roster, _, err := t.Roster(ctx, t.observer)
	if err != nil {
		t.Incident("%v", err)
		return t.network.Genesis.Roster()
	}
	return roster
}

// changeOfNodes makes and starts new nodes, each for the founder that owns the fewest, and returns
// the action that adds them and retires others.
func (l *local) changeOfNodes(add int, retire []string) governance.Action {
	change := governance.NodeChange{Retire: retire}
	owned := map[string]int{}
	for _, voter := range l.roster().Current.Voters {
		owned[voter.Owner]++
	}
	for range add {
		owner := slices.MinFunc(l.Genesis.Charter.Members, func(a, b governance.Card) int { return owned[a.Name] - owned[b.Name] }).Name
		owned[owner]++
		name := nodeName(len(l.Nodes()) + 1)
		admission, err := l.AddNode(name, owner, "")
		l.must(err)
		l.must(l.launch(name))
		change.Add = append(change.Add, admission)
	}
	return governance.Action{Nodes: change}
}

// spares returns how many more nodes may be added.
func (l *local) spares() int { return len(l.names) - len(l.Nodes()) }

// someChangeOfNodes brings a set that has shrunk back to its size, and otherwise retires or replaces
// up to three voters.
func (l *local) someChangeOfNodes() governance.Action {
	leaving := l.lineUp(l.draw.IntN(2) == 0)[:1+l.draw.IntN(min(3, l.minority()))]
	switch missing := l.config.Voters - len(l.voters); {
	case missing > 0:
		return l.changeOfNodes(missing, nil)
	case l.draw.IntN(2) == 0 && len(l.voters)-len(leaving) >= governance.MinVoters:
		return l.changeOfNodes(0, leaving)
	default:
		return l.changeOfNodes(len(leaving), leaving)
	}
}

// changeMembers admits a guest, or removes the present one, who then tries to cast
// the vote that would retire a node.
func (l *local) changeMembers() {
	if l.guest == "" {
		l.guest = fmt.Sprint("guest", time.Now().UnixMilli())
		card, err := l.AddMember(l.guest, governance.Insurer)
		l.must(err)
		if roster := l.roster(); roster.Has(governance.ProvedCards) {
			l.Write(l.load.Client(l.Genesis.Charter.Members[0].Name), governance.ProveCard("faults/"+l.guest, card), record.Write{})
		}
		l.pass(governance.Action{Members: governance.MemberChange{Admit: []governance.Card{card}}})
		return
	}
	l.must(l.Advertise()) // the guest has never connected, and the founding nodes may all have gone
	guest, err := l.Open(l.guest, 1)
	if l.must(err); err != nil {
		return
	}
	defer guest.Close()
	l.pass(governance.Action{Members: governance.MemberChange{Remove: []string{l.guest}}})
	l.guest = ""
	action := l.changeOfNodes(0, l.voters[:1])
	if len(l.voters) <= governance.MinVoters { // the ledger would refuse to retire one
		action = l.otherRules()
	}
	proposal, _ := l.canvass(action)
	l.Write(guest, governance.Vote(proposal, true), record.Write{Contested: true})
}

func (l *local) changeRules() { l.pass(l.otherRules()) }

// otherRules switches a change of nodes between needing a plain majority, and needing eight votes
// of which three are banks'.
func (l *local) otherRules() governance.Action {
	rules := maps.Clone(l.Genesis.Charter.Rules)
	if l.roster().Rules[governance.KindNodes].Count != 8 {
		rules[governance.KindNodes] = governance.Rule{Count: 8, Minimums: map[governance.Class]int{governance.Bank: 3}, LapseSeconds: 3600}
	}
	return governance.Action{Rules: rules}
}
