package receipt

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
)

// ErrVoid means that something belongs to the history that a recovery order has given up.
var ErrVoid = errors.New("it is void")

// ErrNeedsReceipt is no verdict. It means that a recovery order shows neither that its base holds a receipt's entry, nor that the
// history was committed that far.
var ErrNeedsReceipt = errors.New("the recovery order had no room to say whether it is kept or void")

// Void is a true certificate that a recovery's base lacks. It wraps ErrVoid. If it was signed after the order, then
// some member's declaration in the order was false.
type Void struct {
	Order      *entry.Order
	Checkpoint entry.Checkpoint
	Signers    []entry.Voter
	Entry      *Proved // what the receipt would have proved; nil for a bare certificate
}

func (v *Void) Unwrap() error { return ErrVoid }

func (v *Void) Error() string {
	text := fmt.Sprintf("%v: the members recovered the ledger at %v from its first %d entries, which lack it. Its checkpoint of size %d was signed by %s",
		ErrVoid, v.Order.Time, v.Order.Base.Size, v.Checkpoint.Size, describeVoters(v.Signers))
	if perjured := v.Perjured(); len(perjured) > 0 {
		text += fmt.Sprintf(". It is dated %v, after the plan of that recovery, whose signers declare that these would sign no more: %s", v.Entry.Time, describeVoters(perjured))
	}
	return text
}

// Perjured returns the signers whose owners have signed the order, if the entry is dated after it.
func (v *Void) Perjured() []entry.Voter {
	if v.Entry == nil || v.Entry.Time <= v.Order.Time {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(v.Signers), func(voter entry.Voter) bool { return !v.Order.SignedBy(voter.Owner) })
}

// Unsettled is a true certificate for which a recovery order had no room. It wraps ErrNeedsReceipt.
type Unsettled struct {
	Order      *entry.Order
	Checkpoint entry.Checkpoint
}

func (u *Unsettled) Unwrap() error { return ErrNeedsReceipt }

func (u *Unsettled) Error() string {
	return fmt.Sprintf("its checkpoint has size %d, and %v. If it is kept, 'tidewater anchor' or 'tidewater export' can bring it up to date; "+
		"otherwise keep it as evidence, and begin a new one", u.Checkpoint.Size, ErrNeedsReceipt)
}

// refusalBy returns what the order that has ended a certificate's sets holds against it, if anything. o may be nil.
func refusalBy(o *entry.Order, c *entry.Certificate, sets []entry.NodeSet) error {
	switch {
	case standingUnder(o, c.Checkpoint, 0) == IsVoid:
		return &Void{Order: o, Checkpoint: c.Checkpoint, Signers: signersOf(c, sets)}
	case o != nil && o.Base.IsPastList(c.Size):
		return &Unsettled{Order: o, Checkpoint: c.Checkpoint}
	}
	return nil
}

func describeVoters(voters []entry.Voter) string {
	names := make([]string, len(voters))
	for i, v := range voters {
		names[i] = fmt.Sprintf("%s (%s)", v.Name, v.Owner)
	}
	return strings.Join(names, ", ")
}

// branch returns the trust under which an anchor's certificate was made, and the order that has ended its sets, if one has.
// That trust stops short of the order, and may have transitions which the order has passed over.
func (t *Trust) branch(a *Anchor) (own *Trust, endedBy *entry.Order, err error) {
	for _, link := range a.Lineage.Links {
		if o := t.orderAfter(link.Set.Number - 1); o != nil && link.Fingerprint == nil {
			own, err = t.before(o).Merge(a.Lineage)
			return own, o, t.unlessReplaced(a.Lineage, err)
		}
	}
	if own, err = t.Merge(a.Lineage); err != nil || a.Certificate == nil {
		return own, nil, t.unlessReplaced(a.Lineage, err)
	}
	if o := own.EndedBy(a.Certificate.Checkpoint); o != nil {
		return own.before(o), o, nil
	}
	return own, nil, nil
}

// before returns the trust as it was without one of its orders, and without all that follows.
func (t *Trust) before(o *entry.Order) *Trust {
	earlier := *t
	earlier.sets, earlier.lineage.Links = t.sets[:o.Set.Number], t.lineage.Links[:o.Set.Number-1]
	earlier.orders = t.orders[:slices.Index(t.orders, o)]
	return &earlier
}

// WithAnchor checks that an anchor fits t's lineage, and that its checkpoint is neither *Void nor *Unsettled. It returns the
// trust that the two give together.
func (t *Trust) WithAnchor(a *Anchor) (*Trust, error) {
	own, endedBy, err := t.branch(a)
	if err == nil {
		err = own.CheckCertificate(a.Certificate)
	}
	if err != nil {
		return nil, err
	} else if endedBy == nil {
		return own, nil
	}
	sets, err := own.setsOf(a.Certificate)
	if err = cmp.Or(err, refusalBy(endedBy, a.Certificate, sets)); err != nil {
		return nil, err
	}
	return t, nil
}
