package governance

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// MaxChangesPerMinute bounds each member's proposals and changes of keys and addresses. They cost far
// more than other writes, and need nobody's consent.
const MaxChangesPerMinute = 120

// Apply runs a write that the caller has found to be signed by c.Member's governance key, and to have
// an unused reference. It returns r itself if the roster is unchanged, and r with a *rules.Denial if
// the write is turned down.
func Apply(tx rules.Txn, c rules.Context, r *Roster, w entry.Write) (*Roster, error) {
	payload, err := parsePayload(w)
	if err == nil && isPaced(w.Op) && !r.LeavesPaceToLeader(w.Op) {
		err = pace(tx, c)
	}
	if err != nil {
		return r, err
	}
	after := r
	switch payload := payload.(type) {
	case *Motion:
		err = propose(tx, c, r, w, *payload)
	case *ballot:
		after, err = vote(tx, c, r, w.Document, *payload)
	case *withdrawal:
		err = withdraw(tx, c, r, w.Document, *payload)
	case *KeyChange:
		after, err = changeKeys(tx, c, r, w.Document, *payload)
	case *ControlChange:
		after, err = changeControls(tx, c, r, w.Document, *payload)
	case *SealingKeys:
		after, err = publishKeys(tx, c, r, w.Document, *payload)
	case *Card:
		err = proveCard(tx, c, r, w.Document, *payload)
	case *move:
		after, err = setAddress(tx, c, r, w.Document, payload.Address)
	}
	if err != nil {
		return r, err
	}
	return after, nil
}

// isPaced leaves out the proofs of cards, of which one proposal may need more than a minute's changes.
func isPaced(op entry.Op) bool {
	return op == OpPropose || op == OpChangeKeys || op == OpSetAddress || op == OpChangeControls || op == OpPublishKeys
}

// LeavesPaceToLeader tells whether it is for the leader to hold an op to MaxChangesPerMinute. Before version 3
// apply does that by ledger time, so a member's changes do not come back while that stands still.
func (r *Roster) LeavesPaceToLeader(op entry.Op) bool { return r.Has(LeadersPace) && isPaced(op) }

// TooManyChanges is the denial of a write past MaxChangesPerMinute.
func TooManyChanges(member string) *rules.Denial {
	return rules.NotNow("too-many-changes", "%s has made %d proposals and changes of keys or addresses in this minute, which is the limit", member, MaxChangesPerMinute)
}

// pace counts a write against its member's allowance for this minute of ledger time.
func pace(tx rules.Txn, c rules.Context) error {
	key := append(slices.Clone(pacePrefix), c.Member...)
	minute := uint64(c.Time) / uint64(time.Minute.Milliseconds())
	row, used := entry.NewReader(tx.Get(key)), uint64(0)
	if row.Uint() == minute {
		used = row.Uint()
	}
	if used >= MaxChangesPerMinute {
		return TooManyChanges(c.Member)
	}
	tx.Put(key, entry.AppendUint(entry.AppendUint(nil, minute), used+1))
	return nil
}

func denial(err error) *rules.Denial {
	d, ok := errors.AsType[*rules.Denial](err)
	if !ok {
		panic(fmt.Sprintf("a governance rule failed without a denial: %v", err))
	}
	return d
}
