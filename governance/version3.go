package governance

import "slices"

// asProposed returns the action that is checked when a is proposed. From version 3 that overlooks a release which
// is said to run only an earlier version of apply, as programs that were written for that version say of every
// release. Such a proposal is on record with its obstacle, and is rejected if it gets the votes.
func (r *Roster) asProposed(a Action) Action {
	if r.ApplyVersion >= 3 {
		a.Code.Accept = slices.Clone(a.Code.Accept)
		for i := range a.Code.Accept {
			a.Code.Accept[i].Apply = max(a.Code.Accept[i].Apply, r.ApplyVersion)
		}
	}
	return a
}
