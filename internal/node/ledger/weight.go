package ledger

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

const (
	// An entry no longer than this names few bills.
	lightEntryBytes = 128
	// bytesPerWeight names about four bills, whose rows can be as large together as one record's.
	bytesPerWeight = 24
)

// Weight counts entries by what they may change, which a lagging node keeps in memory until its next waypoint. Most
// replace one row of up to 64 KB, and count as one. An event of a drawing may rewrite a hundred bills.
func Weight(entries ...[]byte) (weight int) {
	for _, e := range entries {
		if weight++; len(e) <= lightEntryBytes+bytesPerWeight || entry.KindOf(e) != entry.KindWrite {
			continue
		}
		if len(e) <= lightEntryBytes+bytesPerWeight+len(sig.Signature{}) && entry.UnitLength(e) > 0 { // It holds a signature.
			continue
		}
		if _, body, err := entry.ParseHeader(e); err == nil && len(body) > lightEntryBytes && trade.NamesBills(entry.Op(body[0])) {
			weight += (len(body) - lightEntryBytes) / bytesPerWeight
		}
	}
	return weight
}
