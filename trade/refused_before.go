package trade

import (
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
)

// OwnBillPrefix begins the reference of a successor's presentation that nodes of release 0.4.0 cannot have refused.
const OwnBillPrefix = "own-bill:"

// CheckOnceRefused is for a leader of a ledger that began before version 5. Nodes of that time refused, for good, a successor's
// presentation of a bill that it holds in its own name, which the rules now allow. A refusal leaves no trace, so only a mark
// tells a new presentation from the repeat of a refused one. The answer counts only for a write that Apply allows.
func CheckOnceRefused(rows rules.Rows, w entry.Write) error {
	if w.Op != OpPresent || strings.HasPrefix(w.Ref, OwnBillPrefix) {
		return nil
	}
	e, err := ParseEvent(w)
	for i := 0; err == nil && e.For != "" && !e.NamesSealed() && i < len(e.Bills); i++ {
		id := e.Bills[i].ID
		if b, err := DecodeBill(id, rows.Get(BillKey(id))); err == nil && b.Holder.Member != e.For {
			return rules.NotNow(RuleApplyVersion, "an earlier release of this ledger may have refused this presentation, since %s does not hold bill %s; "+
				"if you mean to present it now, use a reference that begins with %q", e.For, id, OwnBillPrefix)
		}
	}
	return nil
}
