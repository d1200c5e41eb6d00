package governance

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

// This file has all that apply knows of time from version 6 on. docs/time.md explains it.

const (
	// DateSlack is how far past the voters' clocks in the log an entry may be dated.
	DateSlack = 5 * time.Minute
	// ClockGrace allows for a request's way, and for small errors. A clock that is this close to a deadline contradicts no verdict on it.
	ClockGrace = 30 * time.Second
)

// ClocksKey is the key of the row that holds the Clocks.
var ClocksKey = []byte{rules.GovernancePrefix, 't'}

// Clocks is what the last clock entry has said. The zero value stands for a ledger that has none yet. It never changes once built.
type Clocks struct {
	Position uint64 `json:"position"`
	Term     uint64 `json:"term"`
	// Half of the voters' clocks had reached Low, and half had not passed High.
	Low  entry.Time `json:"low"`
	High entry.Time `json:"high"`
	Held bool       `json:"held,omitempty"`
	// Resets is the roster's TimeResets that have been carried out.
	Resets uint64 `json:"resets,omitempty"`
	// Peak is the LatestDate before this entry.
	Peak entry.Time `json:"peak,omitempty"`
	// Standing is like Peak, but leaves out the dates before the last reset.
	Standing entry.Time `json:"standing,omitempty"`
	// Floor is the ledger time that the last recovery order set, or else the last under version 5. No reset goes past it,
	// so that dates still tell the histories apart, and what was refused as too late stays so.
	Floor entry.Time `json:"floor,omitempty"`
}

// DecodeClocks decodes the row at ClocksKey, which may be missing.
func DecodeClocks(row []byte) (*Clocks, error) {
	c := new(Clocks)
	if row == nil {
		return c, nil
	}
	return c, decode(row, c, "clocks")
}

// InLog tells whether the log has a clock entry. Until then, dates and ledger time are one, as before version 6.
func (c *Clocks) InLog() bool { return c.Position > 0 }

// ClockRange weighs the clocks that are known of the voters. It fails unless those are a majority of each set in force.
//
// It finds the latest time that half of a set has reached, and the earliest that half has not passed, and returns the
// earlier first. Fewer than half can put low no later, and high no earlier, than some other voter's clock.
func (r *Roster) ClockRange(clockOf func(node string) (entry.Time, bool)) (low, high entry.Time, ok bool) {
	low, high = math.MaxInt64, math.MinInt64
	for _, set := range []*entry.NodeSet{&r.Current, r.Next} {
		if set == nil {
			continue
		}
		clocks := make([]entry.Time, 0, entry.MaxVoters)
		for i := range set.Voters {
			if clock, known := clockOf(set.Voters[i].Name); known {
				clocks = append(clocks, clock)
			}
		}
		if len(clocks) < set.Majority() {
			return 0, 0, false
		}
		slices.Sort(clocks)
		half := (len(set.Voters) + 1) / 2
		reached, notPassed := clocks[len(clocks)-half], clocks[half-1]
		low, high = min(low, reached, notPassed), max(high, reached, notPassed)
	}
	return low, high, true
}

// IsNew tells whether a reading of a term, by a voter whose log had a size, was taken after the last clock entry.
func (c *Clocks) IsNew(term, size uint64) bool { return term > c.Term || size > c.Position }

// ApplyClocks applies a clock entry that stands at a position, in a term. It returns the clocks, and the ledger time after it.
func ApplyClocks(tx rules.Txn, r *Roster, last *Clocks, position, term uint64, ledgerTime entry.Time, e *entry.Clocks) (*Clocks, entry.Time, error) {
	if !r.Has(VotersClocks) {
		return nil, 0, fmt.Errorf("a clock entry needs version %d of the rules", VotersClocks.Version())
	}
	clocks, checks := map[string]entry.Time{}, make([]sig.Check, len(e.Readings))
	for i, reading := range e.Readings {
		voter, listed := r.Voter(reading.Node)
		if !listed {
			return nil, 0, fmt.Errorf("the clock entry has a reading of %s, which is not a voter", reading.Node)
		}
		if !last.IsNew(term, reading.Size) || reading.Size > position {
			return nil, 0, fmt.Errorf("the reading of %s was not taken between the last clock entry and this one", reading.Node)
		}
		clocks[reading.Node], checks[i] = reading.Clock, sig.Check{Key: voter.Key, Message: reading.Message(r.Ledger, term), Signature: reading.Signature}
	}
	low, high, ok := r.ClockRange(func(node string) (entry.Time, bool) {
		clock, read := clocks[node]
		return clock, read
	})
	if !ok {
		return nil, 0, errors.New("the clock entry lacks the readings of a majority")
	}
	sig.VerifyAll(checks)
	if i := slices.IndexFunc(checks, func(c sig.Check) bool { return !c.OK }); i >= 0 {
		return nil, 0, fmt.Errorf("the reading of %s is not signed by it for term %d", e.Readings[i].Node, term)
	}
	c := Clocks{Position: position, Term: term, Low: low, High: high, Held: e.Held, Resets: r.TimeResets, Peak: last.LatestDate(ledgerTime), Floor: last.Floor}
	if r.TimeResets == last.Resets {
		c.Standing = last.LatestStandingDate(ledgerTime)
	} else if ledgerTime > high.Add(DateSlack) {
		ledgerTime = max(high, c.Floor)
	}
	return c.store(tx), ledgerTime, nil
}

func (c Clocks) store(tx rules.Txn) *Clocks {
	tx.Put(ClocksKey, entry.MarshalCanonical(c))
	return &c
}

// AfterOrder returns the clocks after a recovery order that sets a ledger time.
func (c *Clocks) AfterOrder(tx rules.Txn, at entry.Time) *Clocks {
	if !c.InLog() {
		return c
	}
	after := *c
	after.Floor = at
	return after.store(tx)
}

// LatestDate returns a time after which no entry so far is dated.
func (c *Clocks) LatestDate(ledgerTime entry.Time) entry.Time {
	return max(c.LatestStandingDate(ledgerTime), c.Peak)
}

// LatestStandingDate is LatestDate for the entries since the last vote to take time back.
func (c *Clocks) LatestStandingDate(ledgerTime entry.Time) entry.Time {
	if c.Held {
		_, ledgerTime = c.Dates(ledgerTime)
	}
	return max(ledgerTime, c.Standing)
}

// Dates returns the earliest and the latest date of the next write. A root entry may have any from ledger time to the latest.
func (c *Clocks) Dates(ledgerTime entry.Time) (earliest, latest entry.Time) {
	if !c.InLog() {
		return ledgerTime, math.MaxInt64
	}
	return max(ledgerTime, c.Low), max(ledgerTime, c.Low.Add(DateSlack))
}

// TimeAfter returns what a write of a date makes of ledger time.
func (c *Clocks) TimeAfter(ledgerTime, date entry.Time) entry.Time {
	if c.Held {
		return ledgerTime
	}
	return date
}

// Doubt returns how far the true time may be from a write's date. signed is the signer's clock, or 0 if the request has none.
// So a deadline has passed if that clock and ledger time are past it, and is open if that clock, the date and High are not.
// The signer's clock and High have ClockGrace.
func (c *Clocks) Doubt(ledgerTime, date, signed entry.Time) rules.Doubt {
	witness := signed // against a slow date
	if signed == 0 {
		signed, witness = date, c.High
	}
	ledgerTime, signed = c.TimeAfter(ledgerTime, date), min(signed, entry.MaxClock)
	return rules.Doubt{
		Behind: date - min(ledgerTime, signed.Add(ClockGrace)), Ahead: max(0, max(signed, c.High).Add(-ClockGrace)-date),
		Unborne: date > max(ledgerTime, signed).Add(DateSlack) || witness > date.Add(ClockGrace), Floor: c.Floor,
		Leapt: date > signed.Add(DateSlack) || c.InLog() && date > c.High.Add(DateSlack),
	}
}

// resetTime has the next clock entry take ledger time back to the voters' clocks, if it is far past them.
func (r *Roster) resetTime() error {
	r.TimeResets++
	return nil
}
