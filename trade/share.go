package trade

import (
	"fmt"
	"strings"

	"tidewater.example/tidewater/entry"
)

// Share is an amount in billionths of a credit's original amount, which the ledger never learns.
type Share uint64

// The scale of a Share.
const (
	Whole    Share = 1_000_000_000 // the original amount
	MaxShare Share = 1000 * Whole
)

// String returns the share as an exact percentage.
func (s Share) String() string {
	const percent = Whole / 100
	digits := fmt.Sprintf("%d.%07d", uint64(s/percent), uint64(s%percent))
	return strings.TrimSuffix(strings.TrimRight(digits, "0"), ".") + "%"
}

func readShare(r *entry.Reader) Share { return Share(r.Below(uint64(MaxShare) + 1)) }
