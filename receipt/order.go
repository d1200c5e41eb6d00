package receipt

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/sig"
)

var (
	// ErrNeedsOrder is no verdict. It means that a lineage rests on a recovery order which the verifier has not been given.
	ErrNeedsOrder = errors.New("it rests on a recovery order that is not installed here")
	// ErrFingerprint means that an order is not the one that the user has named.
	ErrFingerprint = errors.New("the recovery order does not have that fingerprint")
)

// Order is a recovery order as its file holds it: with the lineage that it ends, and with any earlier orders in that.
//
// Its signatures show only that some keys have signed. Members who have long left could sign one on an old base, and
// anybody could sign one with keys of their own. So trust an order as you trust a genesis: because its fingerprint
// is the one that the members have given you.
type Order struct {
	Entries [][]byte `json:"entries"` // one for each order in the lineage, the oldest first
	Lineage Lineage  `json:"lineage"` // its last link is the newest order's
}

type orderFile struct {
	Format string `json:"format"`
	*Order
}

// Marshal returns the order's file.
func (o *Order) Marshal() []byte { return marshal(orderFile{orderFormat, o}) }

// ParseOrder reads an order's file. It verifies nothing.
func ParseOrder(file []byte) (*Order, error) {
	o := new(Order)
	if err := decode(file, orderFormat, &orderFile{Order: o}); err != nil {
		return nil, err
	}
	return o, nil
}

// Verify returns the trust that the order gives, if it has this fingerprint in hex.
func (o *Order) Verify(id entry.ID, fingerprint string) (*Trust, error) {
	trust, err := o.Installed(id)
	if err == nil && !strings.EqualFold(trust.Fingerprint(), strings.TrimSpace(fingerprint)) {
		return nil, ErrFingerprint
	}
	return trust, err
}

// Installed is Verify for a file that the caller stored itself, after it had verified it.
func (o *Order) Installed(id entry.ID) (*Trust, error) {
	lineage, entries := o.Lineage, o.Entries
	lineage.Links = slices.Clone(lineage.Links)
	for i := range lineage.Links {
		if link := &lineage.Links[i]; link.Fingerprint != nil && len(entries) > 0 {
			var err error
			if link.Order, err = entry.ParseOrder(entries[0]); err != nil {
				return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
			}
			entries = entries[1:]
		}
	}
	if last := len(lineage.Links) - 1; len(entries) > 0 || last < 0 || lineage.Links[last].Order == nil {
		return nil, fmt.Errorf("%w: its lineage must end with a recovery order, and it needs one entry for each", ErrMalformed)
	}
	return NewTrust(id, lineage)
}

// Orders returns the recovery orders that the trust rests on, the oldest first. A nil trust has none.
func (t *Trust) Orders() []*entry.Order {
	if t == nil {
		return nil
	}
	return slices.Clip(t.orders)
}

// Order returns the newest of those, or nil.
func (t *Trust) Order() *entry.Order {
	if orders := t.Orders(); len(orders) > 0 {
		return orders[len(orders)-1]
	}
	return nil
}

// Fingerprint returns that of the newest order in hex, or "" if there is none.
func (t *Trust) Fingerprint() string {
	if o := t.Order(); o != nil {
		return hex.EncodeToString(t.lineage.Links[o.Set.Number-1].Fingerprint[:])
	}
	return ""
}

// CheckUnit holds a unit of entries at a position to the trust's orders: each must be at its place, and there may be no other.
// apply cannot do that. To it, an order that a past roster has signed on an old base is as good as the true one, and so are
// the entries that a recovery has given up.
func (t *Trust) CheckUnit(position uint64, unit [][]byte) error {
	for _, o := range t.Orders() {
		if at := o.Base.Size; position <= at && at < position+uint64(len(unit)) {
			if given, err := entry.ParseOrder(unit[0]); err != nil || given.Fingerprint(t.id) != o.Fingerprint(t.id) {
				return fmt.Errorf("%w, since position %d belongs to the recovery order that is installed here", ErrVoid, at)
			}
			return nil
		}
	}
	if entry.KindOf(unit[0]) == entry.KindOrder {
		return ErrNeedsOrder
	}
	return nil
}

// orderAfter returns the order that ended a set, or nil.
func (t *Trust) orderAfter(set uint64) *entry.Order {
	if set >= uint64(len(t.lineage.Links)) {
		return nil
	}
	return t.lineage.Links[set].Order
}

func sameOrder(a, b entry.Link) bool {
	bare := func(l entry.Link) bool { return l.Fingerprint != nil && l.Certificate == nil && len(l.Path) == 0 }
	return bare(a) && bare(b) && *a.Fingerprint == *b.Fingerprint && a.Position == b.Position && a.Set.Equal(b.Set)
}

// checkOrder checks an order's link from a set that t has.
func (t *Trust) checkOrder(link entry.Link) error {
	o, before := link.Order, t.lineage.Links[:link.Set.Number-1]
	switch {
	case o == nil:
		return fmt.Errorf("%w: ask a member that you trust, and not the sender, for the order at position %d and its fingerprint", ErrNeedsOrder, link.Position)
	case !sameOrder(o.Link(t.id), link) || o.Lineage != entry.HashLinks(before):
		return fmt.Errorf("%w: the recovery order is not the one that it names, or follows another lineage", ErrLineage)
	case len(before) > 0 && link.Position <= before[len(before)-1].Position:
		return fmt.Errorf("%w: set %d was replaced at position %d, before it began", ErrOutOfRange, len(before), link.Position)
	}
	return CheckConsents(t.id, o, t.sets[len(before)])
}

// CheckConsents checks that as many of an order's electors have signed as it needs, and that they own a majority of each set.
func CheckConsents(id entry.ID, o *entry.Order, ended ...entry.NodeSet) error {
	message, checks := o.Message(id), make([]sig.Check, len(o.Consents))
	for i, consent := range o.Consents {
		at := slices.IndexFunc(o.Electors, func(e entry.Elector) bool { return e.Name == consent.Member })
		if at < 0 {
			return fmt.Errorf("%w: %s has signed the recovery order, and has no vote at its base", ErrSigner, consent.Member)
		}
		checks[i] = sig.Check{Key: o.Electors[at].Key, Message: message, Signature: consent.Signature}
	}
	standardChecker(checks)
	if bad := slices.IndexFunc(checks, func(c sig.Check) bool { return !c.OK }); bad >= 0 {
		return fmt.Errorf("%w: the governance key of %s has not signed this recovery order", ErrSignature, o.Consents[bad].Member)
	}
	if len(o.Consents) < o.Needs {
		return fmt.Errorf("%w: %d members have signed the recovery order, where %d are needed", ErrTooFewSigners, len(o.Consents), o.Needs)
	}
	for _, set := range ended {
		owned := len(slices.DeleteFunc(slices.Clone(set.Voters), func(v entry.Voter) bool { return !o.SignedBy(v.Owner) }))
		if owned < set.Majority() {
			return fmt.Errorf("%w: the signers of the recovery order own %d of the %d voters of set %d, where %d are needed",
				ErrTooFewSigners, owned, len(set.Voters), set.Number, set.Majority())
		}
	}
	return nil
}
