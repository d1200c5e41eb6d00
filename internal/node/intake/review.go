package intake

import (
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/state"
)

// Final tells whether the exception may end a write for good. Nothing but the leader's word stands behind it, so
// it must pass Review before the client is told. Only a duplicate needs no review, since its receipt proves it.
func (e *Exception) Final() bool { return e.Why == Refused || e.Why == Earlier || e.Why == Invalid }

// Review checks a final exception of a finished batch against this node's own committed state, and returns the one to tell.
// index is the write's place in its request.
//
// A refusal holds in every later state, so what this node finds takes the place of the leader's words. Its rule can
// change with the state, though, and the reply names the position that the leader judged. So a node that finds another
// rule in another state returns Unreached, and the client sends the write again. So does one that finds no refusal because
// it trails, or cannot read a row.
//
// The usual case is that another write has used the version meanwhile. With TakesLater the client is spared
// that round trip: it is told the conflict, as of this node's own position.
func (b *Batch) Review(own *state.DryRun, request *entry.Request, index int, claim Exception) Exception {
	var found state.Outcome
	var err error
	if claim.Why == Invalid {
		if denial := own.BadSignature(request); denial != nil {
			return Exception{Write: claim.Write, Why: Invalid, Reason: denial.Reason}
		}
	} else {
		found, err = own.Judge(request, index)
	}
	if e, denied := exceptionOf(claim.Write, found); denied && e.Final() {
		met := b.Verdict.sizeBefore(claim.Write)
		usedSince := b.TakesLater && e.Why == Earlier && own.Size() > met
		if (e.Why != claim.Why || e.Rule != claim.Rule) && own.Size() != met && !usedSince {
			return Exception{Write: claim.Write, Why: Unreached}
		}
		return e
	}
	if err != nil || own.Size() < b.at.Size {
		return Exception{Write: claim.Write, Why: Unreached}
	}
	return Exception{Write: claim.Write, Why: Disputed}
}

// sizeBefore returns the size of the log just before one write of the batch was judged.
func (v *Verdict) sizeBefore(write int) uint64 {
	denied, _ := slices.BinarySearchFunc(v.Exceptions, write, func(e Exception, write int) int { return e.Write - write })
	return v.Before + uint64(write-denied)
}
