package trade

import (
	"fmt"

	"tidewater.example/tidewater/entry"
)

// DrawingState is how far a drawing has got. It never returns to an earlier state.
type DrawingState byte

// The states of a drawing. In the first two it is live, and locks its bills.
const (
	Presented DrawingState = 1 + iota
	Refused
	Honoured
	Settled
	Withdrawn
)

func (s DrawingState) String() string {
	return stateName(s, "presented", "refused", "honoured", "settled", "withdrawn")
}

// MarshalText returns the state's name.
func (s DrawingState) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// Drawing is the state of one presentation under a credit.
type Drawing struct {
	Credit      string        `json:"credit"`
	Number      string        `json:"drawing"`
	State       DrawingState  `json:"state"`
	Late        bool          `json:"late"`   // presented after the expiry
	Waived      bool          `json:"waived"` // honoured after a refusal
	Presenter   string        `json:"presenter"`
	Payer       string        `json:"payer,omitempty"` // the bank that honoured it
	Share       Share         `json:"share"`
	Bills       []BillVersion `json:"bills"` // at the versions that they have while it locks them
	Commitment  Commitment    `json:"commitment,omitzero"`
	PresentedAt uint64        `json:"presented_at"`
	// The banks that could honour it when it was presented, beside the issuer. They are copied here
	// because index rows must follow from one row alone.
	nominated, confirmer string
}

// DecodeDrawing decodes a drawing's row. The result shares memory with value.
func DecodeDrawing(credit, number string, value []byte) (Drawing, error) {
	r := entry.NewReader(value)
	d := Drawing{Credit: credit, Number: number, State: DrawingState(r.Below(uint64(Withdrawn) + 1))}
	unpackFlags(&r, &d.Late, &d.Waived)
	d.Presenter, d.Payer, d.nominated, d.confirmer = r.Name(), readMember(&r), readMember(&r), readMember(&r)
	d.Share, d.Bills, d.Commitment, d.PresentedAt = readShare(&r), readBills(&r), readOptionalCommitment(&r), r.Uint()
	return d, r.Finish("drawing row")
}

func (d *Drawing) append(row []byte) []byte {
	row = append(row, byte(d.State), packFlags(d.Late, d.Waived))
	for _, member := range [...]string{d.Presenter, d.Payer, d.nominated, d.confirmer} {
		row = entry.AppendBytes(row, member)
	}
	row = appendBills(entry.AppendUint(row, uint64(d.Share)), d.Bills)
	return entry.AppendUint(d.Commitment.appendOptional(row), d.PresentedAt)
}

// Live reports whether the drawing can still be honoured or withdrawn.
func (d *Drawing) Live() bool { return d.State == Presented || d.State == Refused }

// Summary gives the drawing's present state in words.
func (d *Drawing) Summary() string {
	text := fmt.Sprintf("drawing %s of credit %s, by %s for %v, is %v", d.Number, d.Credit, d.Presenter, d.Share, d.State)
	if d.Payer != "" {
		text += " by " + d.Payer
	}
	return text
}
