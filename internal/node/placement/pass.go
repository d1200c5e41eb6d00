package placement

import (
	"cmp"
	"slices"
	"time"
)

// Cause is why the lead is passed.
type Cause int

// The causes.
const (
	NotPassing Cause = iota
	ToImprove
	ToGiveWay
	ToUnstick
	ToEscape
	ToProve
	ToRecover
	ToStop
	ToLeave
	causes
)

// Terms shape an attempt to pass the lead.
type Terms struct {
	Stuck   bool // the log cannot commit, and the attempt ends if it does
	Drains  bool // the log commits first, since this node will not be there to give its clients their receipts
	AnyHeir bool // one that is reluctant will do, after the others
	Failing Fallback
	Rest    int // in election timeouts, before the next attempt for the same cause
	Abstain int // and before the node stands again, if it steps down
}

// Fallback is what a leader does when no heir takes over.
type Fallback int

// The fallbacks.
const (
	LeadOn Fallback = iota
	StepDown
	KeepTrying
)

var terms = [causes]Terms{
	ToImprove: {Rest: 10},
	ToGiveWay: {AnyHeir: true, Rest: 10},
	ToUnstick: {AnyHeir: true, Rest: 2, Stuck: true},
	ToEscape:  {AnyHeir: true, Rest: 10},
	ToProve:   {AnyHeir: true, Rest: 2},
	ToRecover: {AnyHeir: true, Failing: StepDown, Abstain: 2},
	ToStop:    {AnyHeir: true, Failing: StepDown, Drains: true},
	ToLeave:   {AnyHeir: true, Failing: KeepTrying}, // only an heir can write the handover
}

// Terms returns the terms of an attempt for this cause.
func (c Cause) Terms() Terms { return terms[c] }

// Pass is an attempt to hand the lead to an heir.
type Pass struct {
	Cause Cause
	Why   string
	Blame Blame

	suits suits
	first string // whom to invite before the others, if anyone
}

// suits tells whether a voter would cure what an attempt is for. It is asked anew for each invitation.
type suits func(*Facts, *Voter) bool

func anyone(*Facts, *Voter) bool { return true }

func only(name string) suits { return func(_ *Facts, v *Voter) bool { return v.Name == name } }

func (f *Facts) mayPass(m *Memory, cause Cause) bool {
	return f.Passing == NotPassing && f.Now >= m.restUntil[cause]
}

func (f *Facts) pass(p Pass) Decision { return Decision{Pass: &p} }

// Heirs returns whom to invite, in order. The log had that size when the attempt began, and overdue says that the
// willing heirs have had their turn.
func (p *Pass) Heirs(f *Facts, size uint64, overdue bool) []string {
	terms := p.Cause.Terms()
	needed := terms.AnyHeir && (overdue || len(f.heirs(willing, p.suits)) == 0)
	heirs := names(those(f.heirs(needed, p.suits), func(v *Voter) bool { return v.Stored >= size || v.KeepsPace && !terms.Stuck }))
	if i := slices.Index(heirs, p.first); i > 0 {
		heirs = slices.Insert(slices.Delete(heirs, i, i+1), 0, p.first)
	}
	return heirs
}

const willing, willingOrNot = false, true

// heirs returns the voters that could lead and that suit, the nearest to a majority first. Those that would
// rather not come last, and only if an heir is needed.
func (f *Facts) heirs(needed bool, suits suits) []*Voter {
	var fit, reluctant, slow []*Voter
	for _, v := range f.Voters {
		switch {
		case !v.Electable || !v.Confirmed || !v.Up || v.Refuses || !suits(f, v):
		case v.SlowDisk || v.Failed:
			slow = append(slow, v)
		case v.Reluctant:
			reluctant = append(reluctant, v)
		default:
			fit = append(fit, v)
		}
	}
	rank := func(v *Voter) time.Duration {
		if v.Reach == 0 || v.Shaky {
			return (f.ElectionTimeout + cmp.Or(v.Reach, f.ElectionTimeout)) / ClearGain
		}
		return v.Reach / ClearGain
	}
	// Of two that are as near to a majority, the one that is nearer to the leader stands sooner.
	slices.SortStableFunc(fit, func(a, b *Voter) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.RoundTrip/ClearGain, b.RoundTrip/ClearGain))
	})
	if needed {
		return slices.Concat(fit, reluctant, slow)
	}
	return fit
}

func (f *Facts) hasHeir(suits suits) bool { return len(f.heirs(willingOrNot, suits)) > 0 }

// betterHeirs returns the heirs for a leader that need not go. It returns none unless an attempt may begin.
func (f *Facts) betterHeirs(m *Memory) []*Voter {
	if !f.mayImprove(m) {
		return nil
	}
	return f.heirs(willing, func(_ *Facts, v *Voter) bool { return v.KeepsPace })
}

func (f *Facts) mayImprove(m *Memory) bool { return f.mayPass(m, ToImprove) && f.Established }
