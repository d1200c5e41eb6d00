package entry

import (
	"crypto/sha256"
	"math/bits"
	"slices"
	"strings"

	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// Limits on an order.
const (
	MaxElectors        = 200
	MaxBaseCheckpoints = 1024
)

// Base is the history that a recovery keeps.
type Base struct {
	Size uint64
	Edge []merkle.Hash // the roots of its largest complete subtrees, from left to right
	// Checkpoints begins with the last one that is known to be certified, or with the genesis. Each later one follows.
	// If they are too many, the second is a mark with a root of zeros, which stands for all up to its size.
	Checkpoints []merkle.Prefix
}

// Certified returns the size up to which the base is known to have been committed.
func (b Base) Certified() uint64 { return b.Checkpoints[0].Size }

// Unlisted returns the size of the mark, or 0 if there is none. Up to there the members have taken the base for committed.
func (b Base) Unlisted() uint64 {
	if len(b.Checkpoints) > 1 && b.Checkpoints[1].Root == (merkle.Hash{}) {
		return b.Checkpoints[1].Size
	}
	return 0
}

// IsPastList tells whether a size lies within the base, and past the last checkpoint for which the order had room.
func (b Base) IsPastList(size uint64) bool {
	return b.Checkpoints[len(b.Checkpoints)-1].Size < size && size <= b.Size
}

// Listed returns the checkpoints without the mark.
func (b Base) Listed() []merkle.Prefix {
	if b.Unlisted() > 0 {
		return slices.Concat(b.Checkpoints[:1], b.Checkpoints[2:])
	}
	return b.Checkpoints
}

// Elector is a member that has a vote at the base, with its governance key.
type Elector struct {
	Name string
	Key  sig.PublicKey
}

// Plan is what members sign to recover from a lost majority.
type Plan struct {
	Base     Base
	Lineage  merkle.Hash // the HashLinks of the base's lineage
	Time     Time        // ledger time goes on from here
	Set      NodeSet     // the new voters
	Electors []Elector
	Needs    int    // how many of them must sign, at least
	Details  []byte // for package governance
}

func (p *Plan) append(b []byte) []byte {
	b = AppendUint(AppendHashes(AppendUint(b, p.Base.Size), p.Base.Edge), uint64(len(p.Base.Checkpoints)))
	for _, c := range p.Base.Checkpoints {
		b = append(AppendUint(b, c.Size), c.Root[:]...)
	}
	b = AppendUint(p.Set.Append(AppendTime(append(b, p.Lineage[:]...), p.Time)), uint64(len(p.Electors)))
	for _, e := range p.Electors {
		b = append(AppendBytes(b, e.Name), e.Key[:]...)
	}
	return AppendBytes(AppendUint(b, uint64(p.Needs)), p.Details)
}

// Message returns what each member signs with its governance key.
func (p *Plan) Message(id ID) []byte {
	return p.append(append([]byte("tidewater recovery v1\n"), id[:]...))
}

// Fingerprint names the plan, and any order that is made of it.
func (p *Plan) Fingerprint(id ID) merkle.Hash { return sha256.Sum256(p.Message(id)) }

// Link returns the step of the lineage that the plan makes.
func (p *Plan) Link(id ID) Link {
	return Link{Position: p.Base.Size, Set: p.Set, Fingerprint: new(p.Fingerprint(id))}
}

// Consent is one member's signature over a plan. It declares that the member's old nodes will never sign again.
type Consent struct {
	Member    string        `json:"member"`
	Signature sig.Signature `json:"signature"`
}

// Order is a plan with the members' signatures. It is the entry after the base, and needs no certificate.
type Order struct {
	Plan
	Consents []Consent // in ascending order of member
}

// SignedBy tells whether the order lists a member among its signers.
func (o *Order) SignedBy(member string) bool {
	return slices.ContainsFunc(o.Consents, func(c Consent) bool { return c.Member == member })
}

// Signers returns the names of those members.
func (o *Order) Signers() (members []string) {
	for _, c := range o.Consents {
		members = append(members, c.Member)
	}
	return members
}

// Entry returns the order entry.
func (o *Order) Entry() []byte {
	b := AppendUint(o.append(begin(nil, KindOrder)), uint64(len(o.Consents)))
	for _, c := range o.Consents {
		b = append(AppendBytes(b, c.Member), c.Signature[:]...)
	}
	return b
}

// ParseOrder parses an order entry. The result shares no memory with the input.
func ParseOrder(entry []byte) (*Order, error) {
	r := open(entry, KindOrder)
	o := &Order{Plan: Plan{Base: r.base(), Lineage: r.Hash(), Time: r.Time(), Set: r.NodeSet()}}
	for range r.Count(MaxElectors) {
		o.Electors = append(o.Electors, Elector{Name: strings.Clone(r.Name()), Key: sig.PublicKey(r.Hash())})
	}
	o.Needs, o.Details = int(r.Below(MaxElectors+1)), slices.Clone(r.Bytes(MaxSize))
	for i := range r.Count(MaxElectors) {
		o.Consents = append(o.Consents, Consent{Member: strings.Clone(r.Name()), Signature: r.Signature()})
		if i > 0 && o.Consents[i].Member <= o.Consents[i-1].Member {
			r.Failf("signatures are out of order or repeated")
		}
	}
	return o, r.Finish("order entry")
}

func (r *Reader) base() Base {
	b, last := Base{Size: r.Below(MaxExactNumber), Edge: r.Hashes(MaxPathLength)}, uint64(0)
	for range r.Count(MaxBaseCheckpoints) {
		c := merkle.Prefix{Size: r.Uint(), Root: r.Hash()}
		if c.Size <= last || c.Size > b.Size {
			r.Failf("the base's checkpoints are out of order, or past its end")
		}
		b.Checkpoints, last = append(b.Checkpoints, c), c.Size
	}
	if len(b.Checkpoints) == 0 || len(b.Edge) != bits.OnesCount64(b.Size) {
		r.Failf("the base has no checkpoint, or an edge that does not fit its size")
	}
	return b
}

// HashLinks sums up a lineage, less the proofs in which two copies of it may differ.
func HashLinks(links []Link) merkle.Hash {
	b := []byte("tidewater lineage v1\n")
	for _, link := range links {
		if b = AppendBool(link.Set.Append(AppendUint(b, link.Position)), link.Fingerprint != nil); link.Fingerprint != nil {
			b = append(b, link.Fingerprint[:]...)
		}
	}
	return sha256.Sum256(b)
}
