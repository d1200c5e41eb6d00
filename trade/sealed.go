package trade

import (
	"bytes"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
)

// A sealed bill or credit has an id that hides its number, and tokens in place of its customers, drawings and references. Package
// sealing makes and opens those. The rules only compare them, and know that tokens of different documents cannot be compared.

// The form of a sealed id, which is ISSUER/, SealedMark and then SealedIDLength characters of base32. No clear number has a lower-case letter.
const (
	SealedMark     = "~s"
	SealedIDLength = 20
)

// Limits on what the rules carry and never read, in bytes.
const (
	MaxLabelSize    = 255
	MaxEnvelopeSize = 16384
)

// envelopeMark comes before Event.Envelope, which ends a payload.
const envelopeMark = 5

// IsSealed tells whether the id of a bill or credit is a sealed one.
func IsSealed(id string) bool {
	start := len(id) - SealedIDLength - len(SealedMark)
	return start > 0 && id[start-1] == '/' && isSealedNumber(id[start:])
}

func isSealedNumber(number string) bool {
	code, marked := strings.CutPrefix(number, SealedMark)
	if !marked || len(code) != SealedIDLength {
		return false
	}
	// A branch for letters and one for digits would be guessed wrong several times in each id.
	const alphabet uint64 = (1<<6 - 1) | (1<<26-1)<<('A'-'2') // a bit for each character, from '2' on
	valid := uint64(1)
	for _, c := range []byte(code) {
		valid &= alphabet >> (c - '2')
	}
	return valid == 1
}

// Label is what the first issue of a sealed id says of its number. The zero Label is none.
type Label struct {
	NumberKey []byte // the issuer's, which the rules check
	Box       []byte // the number and its proof, under the document's key
}

// IsZero reports whether there is no label.
func (l Label) IsZero() bool { return len(l.Box) == 0 }

func (l Label) append(b []byte) []byte { return entry.AppendBytes(append(b, l.NumberKey...), l.Box) }

func readLabel(r *entry.Reader) Label {
	l := Label{NumberKey: r.Take(governance.NumberKeySize), Box: r.Bytes(MaxLabelSize)}
	if l.IsZero() {
		r.Failf("its label is empty")
	}
	return l
}

// LabelOf returns the label of a bill or credit, if the event is the first issue of that sealed id.
func (e *Event) LabelOf(kind Kind, id string) Label {
	if KindOf(e.Op) != kind {
		return Label{}
	}
	if i := slices.IndexFunc(e.Issued, func(b IssuedBill) bool { return b.ID == id }); i >= 0 {
		return e.Issued[i].Label
	} else if e.Document == id {
		return e.Label
	}
	return Label{}
}

// NamesSealed tells whether the event acts on a sealed bill or credit. Only such an event may have an envelope.
func (e *Event) NamesSealed() bool {
	if kind := KindOf(e.Op); kind != KindBill && kind != KindCredit {
		return false
	}
	return IsSealed(e.Document) || slices.ContainsFunc(e.Bills, func(b BillVersion) bool { return IsSealed(b.ID) }) ||
		slices.ContainsFunc(e.Issued, func(b IssuedBill) bool { return IsSealed(b.ID) })
}

// MayNameSealed is false for nearly every write that names no sealed document, and for no other. It parses nothing.
func MayNameSealed(w *entry.Write) bool {
	return IsSealed(w.Document) || (NamesBills(w.Op) || w.Op == OpCertify || w.Op == OpFileInstruction) && bytes.Contains(w.Payload, []byte("/"+SealedMark))
}

// readEnvelope ends the parse of an event of a bill or credit, and checks that it has a label just where it must.
func (e *Event) readEnvelope(r *entry.Reader, payload []byte) {
	if skipMark(r, payload, envelopeMark) {
		if e.Envelope = r.Bytes(MaxEnvelopeSize); len(e.Envelope) == 0 || !e.NamesSealed() {
			r.Failf("its envelope is empty, or it acts on no sealed document")
		}
	}
	if ops[e.Op].fields&mayAddLabel != 0 && e.Label.IsZero() == (e.Version == 0 && IsSealed(e.Document)) {
		r.Failf("the first issue of a sealed id has a label, and no other write has")
	}
}

// checkNumbering judges the first issue of an id. Under one number key a number has one id, so no number is issued twice.
func (s *step) checkNumbering(id string, label Label) error {
	switch key := s.numberKeyOf(id); {
	case s.saved:
	case IsSealed(id) && !bytes.Equal(label.NumberKey, key):
		return rules.NotNow(governance.RuleNumberKey, "%s is sealed under a number key that is not the present one of %s", id, Issuer(id))
	case !IsSealed(id) && s.sealsNumber(id): // These bytes can never be saved, but the same call may have been, by a client that sealed it.
		return rules.NotNow(RuleSealsNumbers, "each new number of %s must be sealed: use a profile that has its seeds, which 'tidewater member seal' makes", Issuer(id))
	}
	return nil
}

// checkFiledNumbers keeps a filing from putting on the ledger a clear number, and its customers, that the write itself could not.
// A number that has not been issued may be that of a sealed document. Even an issuer with no number key may have lost one in a recovery.
func (s *step) checkFiledNumbers(filed *Event) (denial error) {
	check := func(kind Kind, id string, mayBeNew bool) {
		switch {
		case id == "" || IsSealed(id) || s.rows.Get(s.key(kind, id)) != nil:
		case mayBeNew && !s.sealsNumber(id):
		case mayBeNew:
			denial = worse(denial, s.checkNumbering(id, Label{}))
		default:
			denial = worse(denial, rules.NotNow(RuleNotFound, "%s %s has not been issued, so no write on it can be filed", kind, id))
		}
	}
	if kind := KindOf(filed.Op); s.has(governance.Sealing) && (kind == KindBill || kind == KindCredit) {
		check(kind, filed.Document, ops[filed.Op].traits&creates != 0 && filed.Version == 0 || filed.Op == OpCertify && filed.Claim.Version == 0)
		check(KindCredit, filed.Claim.Credit, false)
		for _, b := range filed.Bills {
			check(KindBill, b.ID, false)
		}
		for i := range filed.Issued {
			check(KindBill, filed.Issued[i].ID, true)
		}
	}
	return denial
}

// mayGrant tells whether the event is a note on a sealed document. That is how a key is passed on, so it is open after leaving.
func (e *Event) mayGrant() bool {
	return (e.Op == OpNoteBill || e.Op == OpNoteCredit) && IsSealed(e.Document)
}

func (s *step) numberKeyOf(id string) []byte {
	if !s.has(governance.Sealing) {
		return nil
	}
	return s.roster.SealingOf(Issuer(id)).NumberKey
}

func (s *step) sealsNumber(id string) bool {
	return s.has(governance.Sealing) && s.roster.SealsNumbers(Issuer(id))
}

// spelledAlike tells whether customers are spelled alike in two documents.
func spelledAlike(id, other string) bool { return !IsSealed(id) && !IsSealed(other) }

// mayBeOne tells whether parties of two documents may be the same. If either is sealed, only clients can compare their customers.
func mayBeOne(id string, p Party, otherID string, other Party) bool {
	if spelledAlike(id, otherID) {
		return p == other
	}
	return p.Member == other.Member && (p.Customer == "") == (other.Customer == "")
}

// payeeOf returns the customer of a credit's beneficiary as a bill spells it, if the rules know that yet.
func (s *step) payeeOf(b *Bill, c *Credit) (customer string, known bool) {
	if c.Beneficiary.Customer == "" || spelledAlike(b.ID, c.ID) {
		return c.Beneficiary.Customer, true
	}
	if i := slices.IndexFunc(s.event.Bills, func(named BillVersion) bool { return named.ID == b.ID }); i >= 0 && i < len(s.event.Payees) {
		return s.event.Payees[i], true
	}
	return "", false
}

// respell gives the payments that a new bill takes over in its own spelling, so that no payee is paid again for the same cargo.
func (e *Event) respell(issued *IssuedBill, paid []Payment) ([]Payment, error) {
	alike := !slices.ContainsFunc(e.Replaced(), func(old BillVersion) bool { return !spelledAlike(old.ID, issued.ID) })
	if alike && len(issued.Payees) == 0 {
		return paid, nil
	}
	if alike || !slices.EqualFunc(paid, issued.Payees, func(p Payment, payee string) bool { return (p.Beneficiary.Customer == "") == (payee == "") }) {
		return nil, rules.Refuse(RuleAlreadyPaid, "bill %s takes over %d payments, and names the payee of each if, and only if, it or an old bill is sealed", issued.ID, len(paid))
	}
	paid = slices.Clone(paid)
	for i := range paid {
		paid[i].Beneficiary.Customer = issued.Payees[i]
	}
	return paid, nil
}
