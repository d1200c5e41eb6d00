package receipt

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// Why a lineage fails, besides the reasons for which its certificates and paths do.
var (
	ErrOtherLedger = errors.New("it belongs to another ledger")
	ErrLineage     = errors.New("malformed lineage")
	// ErrNeedsAnchor is no verdict. It means that a lineage omits links which the verifier does not have either.
	ErrNeedsAnchor = errors.New("its lineage omits the first changes of node set")
	// ErrFork means that two things which are each validly signed cannot both be true.
	ErrFork = errors.New("the history has forked")
)

// Lineage is the chain of node sets from the genesis, each certified by the one before.
type Lineage struct {
	Genesis merkle.Hash   `json:"genesis"` // the leaf hash of the entry at position 0
	First   entry.NodeSet `json:"first"`
	// Omitted is how many of the first links are left out, for an anchor to supply.
	Omitted uint64       `json:"omitted,omitempty"`
	Links   []entry.Link `json:"links,omitempty"` // Links[i] leads to set Omitted+i+1
}

// ID returns the id of the ledger that the lineage claims to be of.
func (l Lineage) ID() entry.ID { return entry.LedgerID(l.Genesis, l.First) }

// CompletedBy returns the lineage with the links that it omits, and the installed recovery orders that it names, taken
// from another if that has them. It checks nothing.
func (l Lineage) CompletedBy(other Lineage) Lineage {
	if l.Omitted > 0 && other.Omitted == 0 && l.Omitted <= uint64(len(other.Links)) {
		l.Omitted, l.Links = 0, slices.Concat(other.Links[:l.Omitted], l.Links)
	}
	for _, installed := range other.Links {
		if i := installed.Set.Number - 1 - l.Omitted; installed.Order != nil && i < uint64(len(l.Links)) && sameOrder(installed, l.Links[i]) {
			l.Links = slices.Clone(l.Links)
			l.Links[i] = installed
		}
	}
	return l
}

func (l Lineage) checkID(id entry.ID) error {
	if claimed := l.ID(); claimed != id {
		return fmt.Errorf("%w: %.16s…, not %.16s…", ErrOtherLedger, claimed, id)
	}
	return nil
}

// Trust is a lineage that has been checked. It is immutable, and so is all that goes in or comes out.
type Trust struct {
	id      entry.ID
	lineage Lineage
	sets    []entry.NodeSet // by number
	orders  []*entry.Order
}

// NewTrust checks a lineage against a ledger's id.
func NewTrust(id entry.ID, l Lineage) (*Trust, error) {
	if err := l.checkID(id); err != nil {
		return nil, err
	}
	if err := checkSet(l.First, 0); err != nil {
		return nil, err
	}
	t := &Trust{id: id, lineage: Lineage{Genesis: l.Genesis, First: l.First}, sets: []entry.NodeSet{l.First}}
	return t.Merge(l)
}

// ID returns the ledger's id.
func (t *Trust) ID() entry.ID { return t.id }

// Lineage returns the checked lineage.
func (t *Trust) Lineage() Lineage {
	l := t.lineage
	l.Links = slices.Clip(l.Links)
	return l
}

// Sets returns the node sets, by number.
func (t *Trust) Sets() []entry.NodeSet { return slices.Clip(t.sets) }

// Merge returns the trust in the longer of t's lineage and l, which must agree as far as both go.
func (t *Trust) Merge(l Lineage) (*Trust, error) {
	if err := l.checkID(t.id); err != nil {
		return nil, err
	}
	if l.Omitted >= uint64(len(t.sets)) {
		return nil, fmt.Errorf("%w, so it needs an anchor from the time of set %d or later", ErrNeedsAnchor, l.Omitted)
	}
	for i, link := range l.Links {
		if number := l.Omitted + uint64(i+1); link.Set.Number != number {
			_, err := t.Extend(l.Links[:i]) // the first rule to fail gives the reason
			return nil, cmp.Or(err, fmt.Errorf("%w: link %d leads to set %d", ErrLineage, number, link.Set.Number))
		}
	}
	return t.Extend(l.Links)
}

// Extend returns the trust that further links give. They may begin with links that t has; if they
// add nothing, the result is t.
func (t *Trust) Extend(links []entry.Link) (*Trust, error) {
	given := t
	for _, link := range links {
		number := link.Set.Number
		if number == 0 || number > uint64(len(t.sets)) {
			return nil, fmt.Errorf("%w: set %d cannot follow set %d", ErrLineage, number, len(t.sets)-1)
		}
		var known *entry.Link
		if number < uint64(len(t.sets)) {
			if known = &t.lineage.Links[number-1]; identical(*known, link) {
				continue
			} else if known.Order != nil && link.Order == nil {
				if link.Fingerprint != nil && *link.Fingerprint != *known.Fingerprint { // Either order may have replaced the other.
					return nil, t.unlessReplaced(Lineage{Links: links}, t.checkOrder(link))
				}
				return nil, fmt.Errorf("%w: its lineage passes over the recovery order at position %d", ErrVoid, known.Position)
			}
		}
		if err := t.checkLink(link); err != nil {
			return nil, fmt.Errorf("the lineage's link to set %d: %w", number, err)
		}
		if known == nil {
			if t == given { // others may hold it
				t = &Trust{id: t.id, lineage: t.lineage, sets: slices.Clone(t.sets), orders: t.Orders()}
				t.lineage.Links = slices.Clone(t.lineage.Links)
			}
			t.sets, t.lineage.Links = append(t.sets, link.Set), append(t.lineage.Links, link)
			if link.Fingerprint != nil {
				t.orders = append(t.orders, link.Order)
			}
		} else if link.Order != nil {
			return nil, fmt.Errorf("%w: set %d has two successors, and that at position %d is by a recovery order", ErrFork, number-1, link.Position)
		} else if known.Position != link.Position || !known.Set.Equal(link.Set) {
			// Any joint certificate proves a transition, so links may differ in all else.
			return nil, fmt.Errorf("%w: set %d certified two different successors, at positions %d and %d", ErrFork, number-1, known.Position, link.Position)
		}
	}
	return t, nil
}

func identical(checked, other entry.Link) bool {
	if checked.Fingerprint != nil || other.Fingerprint != nil {
		return sameOrder(checked, other)
	}
	return checked.Position == other.Position && checked.Set.Equal(other.Set) && slices.Equal(checked.Path, other.Path) &&
		other.Certificate != nil && checked.Certificate.Checkpoint == other.Certificate.Checkpoint &&
		slices.Equal(checked.Certificate.Signers, other.Certificate.Signers)
}

// checkLink checks a link from a set that t has.
func (t *Trust) checkLink(link entry.Link) error {
	from, c := link.Set.Number-1, link.Certificate
	if err := checkSet(link.Set, from+1); err != nil {
		return err
	}
	if link.Fingerprint != nil {
		return t.checkOrder(link)
	}
	if c == nil || !c.Joint || c.Set != from {
		return fmt.Errorf("%w: it needs a certificate of sets %d and %d", ErrLineage, from, from+1)
	}
	if link.Position == 0 || from > 0 && link.Position <= t.lineage.Links[from-1].Position {
		return fmt.Errorf("%w: set %d was replaced at position %d, before it began", ErrOutOfRange, from, link.Position)
	}
	if err := CheckSignatures(t.id, c, t.sets[from], link.Set); err != nil {
		return err
	}
	return merkle.CheckInclusion(merkle.LeafHash(entry.Transition(link.Set)), link.Position, c.Size, link.Path, c.Root)
}

// checkSet refuses a set in which one signer could count twice, or that no entry could hold.
func checkSet(set entry.NodeSet, number uint64) error {
	if set.Number != number || len(set.Voters) == 0 || len(set.Voters) > entry.MaxVoters {
		return fmt.Errorf("%w: set %d has number %d and %d voters", ErrLineage, number, set.Number, len(set.Voters))
	}
	for i, voter := range set.Voters {
		if err := errors.Join(entry.CheckName(voter.Name), entry.CheckName(voter.Owner)); err != nil {
			return fmt.Errorf("%w: set %d: %w", ErrLineage, number, err)
		}
		if slices.ContainsFunc(set.Voters[:i], func(v entry.Voter) bool { return v.Name >= voter.Name || v.Key == voter.Key }) {
			return fmt.Errorf("%w: in set %d, node %s is out of order or repeats a name or key", ErrLineage, number, voter.Name)
		}
	}
	return nil
}
