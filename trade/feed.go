package trade

import (
	"slices"

	"tidewater.example/tidewater/entry"
)

// Mentions reports whether a write names a member: as the issuer of a document that it touches, or in
// its payload. The write's author is in the entry's header, and is for the caller to check.
func Mentions(member string, w entry.Write) bool {
	if kind := KindOf(w.Op); member == "" || kind != KindBill && kind != KindCredit {
		return false
	}
	if Issuer(w.Document) == member {
		return true
	}
	e, err := ParseEvent(w)
	return err == nil && (e.For == member || e.Holder.Member == member || e.Endorsee.Member == member || e.Surrenderer == member || e.includes(member) ||
		slices.ContainsFunc(e.Bills, func(bill BillVersion) bool { return Issuer(bill.ID) == member }))
}

// Concerns is Mentions, and also true for every event of a credit to which the member is a party. It
// is the filter of a member's feed. get reads a row from any state that includes the write; a credit's
// parties never change, so every node gives the same answer at any time.
func Concerns(member string, w entry.Write, get func(key []byte) ([]byte, error)) (bool, error) {
	if mentioned := Mentions(member, w); mentioned || member == "" || KindOf(w.Op) != KindCredit {
		return mentioned, nil
	}
	value, err := get(CreditKey(w.Document))
	if err != nil {
		return false, err
	}
	c, err := DecodeCredit(w.Document, value)
	return err == nil && c.IsParty(member), err
}
