package check

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// assembly counts the recorded votes by the recorded rules. It assumes that an action which has the
// votes is valid, so a driver must not propose one that the system has to veto.
type assembly struct {
	members  map[string]governance.Class
	rules    governance.Rules
	open     map[string]*motion     // by proposal id
	admitted map[string]entry.Voter // every node ever voted in
	intended map[string]bool        // the voters once every passed change is carried out
	apply    int                    // the version in force
	past     []constitution
	heritage map[string][]succession // by successor
}

type succession struct {
	position uint64
	leaver   string
}

type motion struct {
	action   governance.Action
	proposed entry.Time
	ballots  map[string]bool
}

// constitution is the members and the rules from a position on.
type constitution struct {
	position uint64
	members  []string
	rules    governance.Rules
}

func found(genesis *governance.Genesis) *assembly {
	a := &assembly{
		members: map[string]governance.Class{}, rules: governance.Rules{}, open: map[string]*motion{},
		admitted: map[string]entry.Voter{}, intended: map[string]bool{}, heritage: map[string][]succession{},
	}
	charter := genesis.Charter
	a.apply = max(1, charter.ApplyVersion)
	a.enact(0, governance.Action{
		Members: governance.MemberChange{Admit: charter.Members}, Rules: charter.Rules, Nodes: governance.NodeChange{Add: charter.Nodes},
	})
	return a
}

func (c *run) readGovernance(position uint64, header entry.Header, write entry.Write) error {
	a := c.history.assembly
	var payload struct {
		Action governance.Action `json:"action"`
		Yes    bool              `json:"yes"`
	}
	if err := json.Unmarshal(write.Payload, &payload); err != nil {
		return err
	}
	switch m := a.open[write.Document]; {
	case write.Op == governance.OpPropose:
		a.open[write.Document] = &motion{payload.Action, header.Time, map[string]bool{}}
	case write.Op == governance.OpWithdraw:
		delete(a.open, write.Document)
	case write.Op == governance.OpVote && m != nil:
		if _, voted := m.ballots[header.Member]; !voted {
			m.ballots[header.Member] = payload.Yes
		}
		if a.carried(m, header.Time) {
			delete(a.open, write.Document)
			a.enact(position, m.action)
			c.Passed++
		}
	}
	return nil
}

func (a *assembly) carried(m *motion, now entry.Time) bool {
	yes, byClass := 0, map[governance.Class]int{}
	for member, class := range a.members {
		if m.ballots[member] {
			yes++
			byClass[class]++
		}
	}
	for _, kind := range a.kindsToMeet(m.action) {
		rule := a.rules[kind]
		share := rule.MoreThan
		if yes < rule.Count || share.Denominator > 0 && yes*share.Denominator <= len(a.members)*share.Numerator || now > m.proposed.Add(rule.Lapse()) {
			return false
		}
		for class, least := range rule.Minimums {
			if byClass[class] < least {
				return false
			}
		}
	}
	return true
}

// kindsToMeet adds, from version 3 of apply, each rule that an action replaces, and all if it changes the members.
func (a *assembly) kindsToMeet(action governance.Action) []governance.Kind {
	switch {
	case a.apply < 3:
		return action.Kinds()
	case !action.Members.IsZero():
		return governance.Kinds
	}
	return slices.AppendSeq(action.Kinds(), maps.Keys(action.Rules))
}

func (a *assembly) enact(position uint64, action governance.Action) {
	for _, card := range action.Members.Admit {
		a.members[card.Name] = card.Class
	}
	for _, name := range action.Members.Remove {
		delete(a.members, name)
	}
	for _, s := range action.Members.Succeed {
		a.heritage[s.Successor] = append(a.heritage[s.Successor], succession{position, s.Leaver})
	}
	a.apply = max(a.apply, action.Code.ApplyVersion)
	maps.Copy(a.rules, action.Rules)
	if !action.Members.IsZero() || len(action.Rules) > 0 {
		clear(a.open)
		a.past = append(a.past, constitution{position, slices.Sorted(maps.Keys(a.members)), maps.Clone(a.rules)})
	}
	nodes := action.Nodes
	for _, admission := range slices.Concat(nodes.Add, nodes.Observe) {
		report := admission.Report
		a.admitted[report.Node] = entry.Voter{Name: report.Node, Owner: report.Owner, Key: report.Key}
	}
	for _, admission := range nodes.Add {
		a.intended[admission.Report.Node] = true
	}
	for _, name := range nodes.Promote {
		a.intended[name] = true
	}
	for _, name := range nodes.Retire {
		delete(a.intended, name)
	}
}

// approves tells whether the votes so far ask for exactly this set, with these keys.
func (a *assembly) approves(set entry.NodeSet) bool {
	return len(set.Voters) == len(a.intended) && !slices.ContainsFunc(set.Voters, func(v entry.Voter) bool {
		return !a.intended[v.Name] || a.admitted[v.Name] != v
	})
}

// checkRosters compares the members, rules and voters that nodes reported with the count.
func (c *run) checkRosters() {
	for _, seen := range c.record.Rosters {
		var want constitution
		for _, past := range c.history.assembly.past {
			if past.position < seen.Size {
				want = past
			}
		}
		voters := names(c.history.setsAt(seen.Size - 1)[0].NodeSet)
		if !slices.Equal(seen.Members, want.members) || !reflect.DeepEqual(seen.Rules, want.rules) || !slices.Equal(seen.Voters, voters) {
			c.broke(ChangesVoted, "a node reports %v, where the votes give members %v, voters %v and rules %v", seen, want.members, voters, want.rules)
		}
	}
}
