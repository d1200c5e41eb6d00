package governance

import (
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// Kind is a kind of action. Each has its own rule.
type Kind string

// The kinds of action.
const (
	KindNodes    Kind = "nodes"
	KindMember   Kind = "member" // also replacing a governance key
	KindAuditor  Kind = "auditor"
	KindRules    Kind = "rules"
	KindPlatform Kind = "platform"
	KindCode     Kind = "code" // also raising the version of apply
)

// Kinds lists every kind. Code that ranges over Rules goes by it, to have a fixed order.
var Kinds = []Kind{KindNodes, KindMember, KindAuditor, KindRules, KindPlatform, KindCode}

// Bounds on the time to lapse. With too short a time nothing could pass again, not even a longer one.
const (
	MinLapse = time.Minute
	MaxLapse = 366 * 24 * time.Hour
)

// Fraction is a share of the members.
type Fraction struct {
	Numerator   int `json:"numerator"`
	Denominator int `json:"denominator"`
}

// Rule says what a proposal of one kind needs. It has either a Count or a MoreThan.
type Rule struct {
	Count        int           `json:"count,omitempty"`    // at least this many yes votes
	MoreThan     Fraction      `json:"more_than,omitzero"` // yes from more than this share of the members
	Minimums     map[Class]int `json:"minimums,omitempty"` // at least this many of them from a class
	LapseSeconds int64         `json:"lapse_seconds"`
}

// Rules holds a rule for each kind of action.
type Rules map[Kind]Rule

// DefaultRules asks more than half of the members, within 14 days, for every action.
func DefaultRules() Rules {
	all := Rules{}
	for _, kind := range Kinds {
		all[kind] = Rule{MoreThan: Fraction{1, 2}, LapseSeconds: 14 * 24 * 60 * 60}
	}
	return all
}

// Lapse returns how long a proposal stays open.
func (r Rule) Lapse() time.Duration { return time.Duration(r.LapseSeconds) * time.Second }

// Threshold is what a proposal needs from a given membership.
type Threshold struct {
	Yes      int           `json:"yes"`
	Minimums map[Class]int `json:"minimums,omitempty"`
	From     []string      `json:"from,omitempty"` // members that must be among them: the successors named
}

// Threshold returns what an action of all these kinds needs: enough to satisfy each one's rule.
func (r *Roster) Threshold(kinds ...Kind) Threshold {
	members := len(r.Electorate())
	t := Threshold{Minimums: map[Class]int{}}
	for _, kind := range kinds {
		rule := r.Rules[kind]
		t.Yes = max(t.Yes, rule.Count)
		if share := rule.MoreThan; share.Denominator > 0 {
			t.Yes = max(t.Yes, members*share.Numerator/share.Denominator+1)
		}
		for class, least := range rule.Minimums {
			t.Minimums[class] = max(t.Minimums[class], least)
		}
	}
	sum := 0
	for _, least := range t.Minimums {
		sum += least
	}
	t.Yes = max(t.Yes, sum)
	return t
}

// MetBy tells whether yes votes from these members would be enough.
func (t Threshold) MetBy(members []Member) bool {
	for class, least := range t.Minimums {
		if count(members, func(m Member) bool { return m.Class == class }) < least {
			return false
		}
	}
	for _, name := range t.From {
		if !slices.ContainsFunc(members, func(m Member) bool { return m.Name == name }) {
			return false
		}
	}
	return len(members) >= t.Yes
}

func (r *Roster) changeRules(change Rules) error {
	if count(Kinds, func(kind Kind) bool { _, ok := change[kind]; return ok }) != len(change) {
		return rules.Refuse("malformed", "a rule is for an unknown kind of action; the kinds are %s", list(Kinds))
	}
	for _, kind := range Kinds {
		if rule, ok := change[kind]; ok {
			if err := rule.check(); err != nil {
				return rules.Refuse("malformed", "the rule for %q %v", kind, err)
			}
			r.Rules[kind] = rule
		}
	}
	return nil
}

func (r Rule) check() error {
	share := r.MoreThan
	byCount := r.Count > 0 && r.Count <= MaxMembers && share == Fraction{}
	byShare := r.Count == 0 && 0 <= share.Numerator && share.Numerator < share.Denominator && share.Denominator <= 1000
	if !byCount && !byShare {
		return fmt.Errorf("needs either a count from 1 to %d, or a fraction below 1 with a denominator of at most 1000", MaxMembers)
	}
	for class, least := range r.Minimums {
		if !slices.Contains(Classes, class) || least < 1 || least > MaxMembers {
			return fmt.Errorf("may have minimums only of 1 to %d, and only for %s", MaxMembers, list(Classes))
		}
	}
	if r.LapseSeconds < int64(MinLapse.Seconds()) || r.LapseSeconds > int64(MaxLapse.Seconds()) {
		return fmt.Errorf("needs a time to lapse from %s to %s", entry.DescribeDuration(MinLapse), entry.DescribeDuration(MaxLapse))
	}
	return nil
}

// checkRules refuses rules and a membership under which one member could pass a proposal, or block
// the rest. It follows that nobody can block an action of several kinds either.
func (r *Roster) checkRules() error {
	members := r.Electorate()
	if len(members) < MinMembers || len(members) > MaxMembers {
		return rules.NotNow("one-member-controls", "there would be %d members; it takes %d to keep control from any one, and the limit is %d", len(members), MinMembers, MaxMembers)
	}
	for _, kind := range Kinds {
		if _, ok := r.Rules[kind]; !ok {
			return rules.Refuse("malformed", "there is no rule for %q", kind)
		}
		t := r.Threshold(kind)
		if t.Yes < 2 {
			return rules.NotNow("one-member-controls", "one member alone could pass a %q proposal; it must need 2 votes or more", kind)
		}
		if t.Yes >= len(members) {
			return rules.NotNow("one-member-controls", "a %q proposal would need %d votes of %d, so one member could block the rest", kind, t.Yes, len(members))
		}
		for _, class := range Classes {
			size := count(members, func(m Member) bool { return m.Class == class })
			if least := t.Minimums[class]; least > 0 && least >= size {
				return rules.NotNow("one-member-controls", "a %q proposal would need %d of %s, so one member could block the rest", kind, least, plural(size, string(class)))
			}
		}
	}
	return nil
}
