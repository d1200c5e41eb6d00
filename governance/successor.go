package governance

import "tidewater.example/tidewater/rules"

// Succession hands the business of a member that has left to another of its class.
type Succession struct {
	Leaver    string `json:"leaver"`
	Successor string `json:"successor"`
}

// Actor returns the member whose keys act in a name now: its successor, or else that member itself.
// Two names with one Actor count as one party. Succession does not chain: when a successor leaves too,
// it takes a vote for each of the two names.
func (r *Roster) Actor(name string) string {
	if m := r.member(name); m != nil && m.Successor != "" {
		return m.Successor
	}
	return name
}

// Heir follows a member's successors to the last. That ends, since only a present member is made a
// successor, and only one that has left gets one.
func (r *Roster) Heir(name string) string {
	for {
		next := r.Actor(name)
		if next == name {
			return name
		}
		name = next
	}
}

// Predecessors returns the members in whose names a member acts, in order of admission.
func (r *Roster) Predecessors(successor string) (names []string) {
	for i := range r.Members {
		if m := &r.Members[i]; m.Successor != "" && m.Successor == successor {
			names = append(names, m.Name)
		}
	}
	return names
}

func (r *Roster) succeed(s Succession) error {
	successor, err := r.present(s.Successor)
	if err != nil {
		return err
	}
	leaver := r.member(s.Leaver)
	switch {
	case leaver == nil:
		return rules.NotNow("unknown-member", "%.40q is not a member", s.Leaver)
	case leaver.Class != successor.Class:
		return rules.Refuse("wrong-class", "the successor of %s must be of its class, %s, and that of %s is %s", leaver.Name, leaver.Class, successor.Name, successor.Class)
	case !leaver.Left:
		return rules.NotNow("member-present", "%s has not left; remove it, in this proposal or before it", leaver.Name)
	case leaver.Successor == successor.Name:
		return rules.NotNow("no-change", "%s is already the successor of %s", successor.Name, leaver.Name)
	}
	leaver.Successor = successor.Name
	leaver.revokeKeys()
	return nil
}

// checkConsent refuses a successor that the same action admits: it must vote yes, and has no vote yet.
func (r *Roster) checkConsent(a Action) error {
	for _, s := range a.Members.Succeed {
		if r.member(s.Successor) == nil {
			return rules.NotNow("unknown-member", "%s must vote on becoming a successor, so admit it first", s.Successor)
		}
	}
	return nil
}
