package receipt

import (
	"errors"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// Receipt is the proof that an entry is committed at a position.
type Receipt struct {
	Position    uint64             `json:"position"`
	Entry       []byte             `json:"entry"`
	Path        []merkle.Hash      `json:"path"`
	Certificate *entry.Certificate `json:"certificate"`
	Lineage     Lineage            `json:"lineage"`
	Salt        []byte             `json:"salt,omitempty"`
}

// Proved is what a valid receipt shows.
type Proved struct {
	Ledger     entry.ID
	Position   uint64
	Kind       entry.Kind
	Time       entry.Time  // of a write or root entry
	Member     string      // who made a write
	Key        *uint32     // the number of the member's key that signed it; only the first entry of a request holds that
	Clock      entry.Time  // on the signer's machine, or 0; only that entry holds it, and only if the request has signed it
	Write      entry.Write // if Kind is entry.KindWrite
	Root       *entry.Root // if Kind is entry.KindRoot
	Checkpoint entry.Checkpoint
	Signers    []entry.Voter
	Sets       []entry.NodeSet // the one or two that the signers are a majority of
	// KeptByOrder says that a recovery has kept the entry, and perhaps not the checkpoint. So no later checkpoint need extend that.
	KeptByOrder bool
	// EndedBy is the first recovery order since the signers' time, or nil. Such signers cannot say what holds today.
	EndedBy *entry.Order
	// Standing is CannotTell if that order shows neither that its base holds the entry nor that it lacks it.
	// Only a proof up to a checkpoint that stands can settle that.
	Standing Standing
}

// Verify checks a receipt against a ledger's id alone.
func Verify(r *Receipt, id entry.ID) (*Proved, error) {
	trust, err := NewTrust(id, r.Lineage)
	if err != nil {
		return nil, err
	}
	return trust.Verify(r)
}

// Verify checks a receipt against both its own lineage and t's, which may be the longer. It does
// not check again the links that t holds.
func (t *Trust) Verify(r *Receipt) (*Proved, error) { return t.VerifyIn(r, nil) }

// VerifyIn is Verify, but asks the present history before it gives ErrNeedsReceipt.
func (t *Trust) VerifyIn(r *Receipt, present History) (*Proved, error) {
	own, endedBy, err := t.branch(r.Anchor())
	if err != nil {
		return nil, err
	}
	proved, err := own.prove(r)
	if err != nil || endedBy == nil {
		return proved, err
	}
	checkpoint := standingUnder(endedBy, proved.Checkpoint, proved.Time)
	inBase, differs := compareWithEdge(r, endedBy.Base)
	if differs {
		checkpoint = IsVoid
	}
	if proved.EndedBy = endedBy; inBase {
		proved.KeptByOrder = checkpoint == IsVoid || endedBy.Base.IsPastList(proved.Checkpoint.Size)
		return proved, nil
	}
	if c := proved.Checkpoint; !differs && proved.Time <= endedBy.Time && endedBy.Base.IsPastList(c.Size) {
		if checkpoint = present.Standing(merkle.Prefix{Size: c.Size, Root: c.Root}); checkpoint == CannotTell {
			return nil, fmt.Errorf("%w: compare it with the receipt that 'tidewater receipt %d' gives now", ErrNeedsReceipt, r.Position)
		}
	}
	if proved.Standing = checkpoint; checkpoint == IsVoid {
		return nil, &Void{Order: endedBy, Checkpoint: proved.Checkpoint, Signers: proved.Signers, Entry: proved}
	}
	return proved, nil
}

func (t *Trust) prove(r *Receipt) (*Proved, error) {
	c := r.Certificate
	if err := t.CheckCertificate(c); err != nil {
		return nil, err
	}
	if err := merkle.CheckInclusion(merkle.LeafHash(r.Entry), r.Position, c.Size, r.Path, c.Root); err != nil {
		return nil, fmt.Errorf("the entry is not at position %d under the signed root: %w", r.Position, err)
	}
	p := &Proved{Ledger: t.id, Position: r.Position, Kind: entry.KindOf(r.Entry), Checkpoint: c.Checkpoint, Signers: t.signers(c), Standing: Stands}
	p.Sets, _ = t.setsOf(c) // The certificate has been checked.
	if err := p.read(r.Entry); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return p, nil
}

// read fills in what the entry says. One of a kind that a later release has added says nothing, and is
// no less committed.
func (p *Proved) read(e []byte) (err error) {
	var largest uint64 // of the numbers that a verifier shows
	switch p.Kind {
	case entry.KindGenesis:
		_, err = entry.ParseGenesis(e)
	case entry.KindWrite:
		var header entry.Header
		if header, e, err = entry.ParseHeader(e); err == nil {
			p.Write, err = entry.ParseWrite(e)
		}
		if header.Sealed {
			p.Key, p.Clock = &header.Seal.Key, header.Seal.Clock
		}
		p.Time, p.Member, largest = header.Time, header.Member, p.Write.Version
	case entry.KindRoot:
		if p.Root, err = entry.ParseRoot(e); err == nil {
			p.Time, largest = p.Root.Time, p.Root.Term
		}
	case entry.KindTransition:
		var set entry.NodeSet
		set, err = entry.ParseTransition(e)
		largest = set.Number
	case entry.KindHandover:
		var link entry.Link
		link, err = entry.ParseHandover(e)
		largest = link.Set.Number
	default:
		if len(e) > entry.MaxSize {
			err = fmt.Errorf("the entry has %d bytes; the limit is %d", len(e), entry.MaxSize)
		}
	}
	if err == nil && max(largest, uint64(p.Time)) > entry.MaxExactNumber {
		return errors.New("the entry's time, version, term or set is above 2^53 − 1")
	}
	return err
}
