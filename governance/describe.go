package governance

import (
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
)

// Describe says in one line what a saved governance write does.
func Describe(w entry.Write) string {
	payload, err := parsePayload(w)
	if err != nil {
		return err.Error()
	}
	switch payload := payload.(type) {
	case *Motion:
		return fmt.Sprintf("proposal %s: %s", w.Document, strings.Join(payload.Action.Describe(), "; "))
	case *ballot:
		return fmt.Sprintf("vote %s on proposal %s", yesOrNo(payload.Yes), w.Document)
	case *KeyChange:
		var say sentences
		for _, key := range payload.Add {
			say.add("add writer key %s", KeyText(key.Public))
		}
		for _, number := range payload.Revoke {
			say.add("revoke writer key %d", number)
		}
		return strings.Join(say, "; ")
	case *ControlChange:
		return payload.Describe()
	case *SealingKeys:
		return payload.Describe()
	case *Card:
		return fmt.Sprintf("prove that %.40q holds governance key %s and writer key %s", payload.Name, KeyText(payload.GovernanceKey), KeyText(payload.WriterKey))
	case *move:
		return fmt.Sprintf("move node %s to %s", w.Document, payload.Address)
	default:
		return "withdraw proposal " + w.Document
	}
}

// Describe says what a valid action does, one step a line.
func (a Action) Describe() []string {
	var say sentences
	for _, key := range a.Platforms.Accept {
		say.add("accept platform key %s", KeyText(key))
	}
	for _, key := range a.Platforms.Drop {
		say.add("stop accepting platform key %s, which shuts out every node that it attests", KeyText(key))
	}
	for _, code := range a.Code.Accept {
		say.add("accept code version %s, which runs apply up to version %d", code.Version, code.Apply)
	}
	for _, version := range a.Code.Drop {
		if !slices.ContainsFunc(a.Code.Accept, func(c Code) bool { return c.Version == version }) {
			say.add("stop accepting code version %s, which shuts out every node that still runs it", version)
		}
	}
	if a.Code.ApplyVersion != 0 {
		say.add("put version %d of apply in force, for good", a.Code.ApplyVersion)
	}
	for _, card := range a.Members.Admit {
		say.add("admit %s as a member (%s), with governance key %s and writer key %s", card.Name, card.Class, KeyText(card.GovernanceKey), KeyText(card.WriterKey))
	}
	for _, card := range a.Members.Rekey {
		say.add("revoke every key of %s, and give it governance key %s and writer key %s", card.Name, KeyText(card.GovernanceKey), KeyText(card.WriterKey))
	}
	for _, name := range a.Members.Remove {
		say.add("remove member %s", name)
	}
	for _, s := range a.Members.Succeed {
		say.add("let %s act in the name of %s on all its documents, and revoke every key of %[2]s for good", s.Successor, s.Leaver)
	}
	for _, auditor := range a.Auditors.Admit {
		say.add("admit auditor %s, with key %s, to read the whole ledger", auditor.Name, KeyText(auditor.Key))
	}
	for _, name := range a.Auditors.Remove {
		say.add("remove auditor %s", name)
	}
	for _, kind := range Kinds {
		if rule, ok := a.Rules[kind]; ok {
			say.add("make each %q proposal need %s", kind, rule)
		}
	}
	admit := func(nodes []Admission, role string) {
		for _, n := range nodes {
			say.add("add node %s as %s (owner %s, at %s, code %s), with signing key %s and TLS key %s, on platform key %s",
				n.Report.Node, role, n.Report.Owner, n.Address, n.Report.Code, KeyText(n.Report.Key), KeyText(n.Report.TLSKey), KeyText(n.Report.Platform))
		}
	}
	admit(a.Nodes.Add, "a voter")
	admit(a.Nodes.Observe, "an observer")
	for _, name := range a.Nodes.Promote {
		say.add("have node %s as a voter", name)
	}
	for _, name := range a.Nodes.Retire {
		say.add("retire node %s", name)
	}
	if a.Nodes.Unprotected {
		say.add("give up the protection against a dishonest member, so that one member could fork the ledger")
	}
	if a.ResetTime {
		say.add("take ledger time back to the voters' clocks, so that what has lapsed early is open again")
	}
	for _, s := range a.Lost {
		say.add("accept that the entries at %v are lost, so that nothing waits for them", s)
	}
	return say
}

// Describe says what a valid charter sets up, one step a line.
func (c *Charter) Describe() []string {
	privacy := "let every member read each bill and credit, until its issuer turns sealing on"
	if c.Sealed {
		privacy = "take only sealed bills and credits, for which each member runs 'tidewater member seal' once the ledger commits"
	}
	return append(c.action(NodeChange{Add: c.Nodes}).Describe(), privacy)
}

// Consequences says what would be different if a roster became after, beyond the action's own steps.
func (r *Roster) Consequences(after *Roster) []string {
	var say sentences
	if before, set := r.Intended(), after.Intended(); !before.Equal(set) {
		say.add("the voters would be %s", list(Names(set)))
		say.add("those %d keep working with %s; the %d before, with %d",
			len(set.Voters), plural(Survives(set), "failed node"), len(before.Voters), Survives(before))
	}
	if before, members := len(r.Electorate()), len(after.Electorate()); members != before {
		say.add("there would be %d members, and a change of nodes would need %s", members, after.Threshold(KindNodes))
	}
	for _, m := range after.Members {
		if actor := after.member(after.Actor(m.Name)); actor.Name != m.Name && actor.Successor != "" {
			say.add("nobody could act for %s, whose successor is %s, until a vote names another", m.Name, actor.Name)
		}
	}
	if after.Epoch != r.Epoch {
		say.add("every other open proposal would lapse")
	}
	return say
}

// Outcome says what has become of a proposal.
func (p *Proposal) Outcome() string {
	if p.Reason == "" {
		return string(p.State)
	}
	return fmt.Sprintf("%s (%s)", p.State, p.Reason)
}

func (r Rule) String() string {
	needs := plural(r.Count, "yes vote")
	if r.Count == 0 {
		needs = fmt.Sprintf("yes from more than %d/%d of the members", r.MoreThan.Numerator, r.MoreThan.Denominator)
	}
	return fmt.Sprintf("%s%s, within %s", needs, including(r.Minimums), entry.DescribeDuration(r.Lapse()))
}

func (t Threshold) String() string {
	return plural(t.Yes, "yes vote") + including(t.Minimums) + t.consent()
}

func (t Threshold) consent() string {
	if len(t.From) == 0 {
		return ""
	}
	return ", with the yes of " + list(t.From)
}

func including(minimums map[Class]int) string {
	var parts []string
	for _, class := range Classes {
		if least := minimums[class]; least > 0 {
			parts = append(parts, plural(least, string(class)))
		}
	}
	if parts == nil {
		return ""
	}
	return ", including " + list(parts)
}

type sentences []string

func (s *sentences) add(format string, args ...any) { *s = append(*s, fmt.Sprintf(format, args...)) }

func list[T ~string](items []T) string {
	return strings.Join(collect(items, func(item T) string { return string(item) }), ", ")
}

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

func yesOrNo(yes bool) string {
	if yes {
		return "yes"
	}
	return "no"
}
