package audit

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// The files of an export besides its tiles.
const (
	AnchorFile     = "anchor.json"
	checkpointFile = "checkpoint"
	verifiersFile  = "verifiers"
	unfinishedFile = "unfinished.json"
)

// Export is a copy of a ledger in a folder or in packs, whose checkpoint has been verified.
type Export struct {
	Anchor *receipt.Anchor
	Trust  *receipt.Trust
	// GivenUp is set by Update. It has the lost entries that the folder had no gap for, and that it could not prove.
	GivenUp []governance.Span
	tiles   *tiles
	packs   *packs // if set, they take the place of the tiles' files
}

// ErrNotHeld means that an export ends too early or has a gap, which says nothing against what was asked of it.
var ErrNotHeld = errors.New("the export cannot tell")

// ErrNoAnchor means that a folder's anchor is missing or cannot be read, which says nothing of its entries.
var ErrNoAnchor = errors.New("no finished export")

// HoldsExport tells whether a folder is that of an export, finished or not, by the names in it.
func HoldsExport(dir string) bool {
	return slices.ContainsFunc([]string{"tile/entries", verifiersFile}, func(name string) bool { // The tiles may be on a volume that is away.
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	})
}

// Open opens an export of a ledger. Tiles are checked as they are used.
func Open(dir string, id entry.ID) (*Export, error) { return open(dir, id, receipt.Lineage{}) }

// OpenUnder is Open for a caller whose trust may rest on recovery orders.
func OpenUnder(dir string, trust *receipt.Trust) (*Export, error) {
	return open(dir, trust.ID(), trust.Lineage())
}

// OpenForEntries is OpenUnder for a caller that checks every entry against a tree of its own. So it also takes an export that has
// gone on under a recovery order which the caller lacks.
func OpenForEntries(dir string, trust *receipt.Trust) (*Export, error) {
	export, err := OpenUnder(dir, trust)
	if !errors.Is(err, receipt.ErrNeedsOrder) {
		return export, err
	}
	anchor, err := ReadFile(filepath.Join(dir, AnchorFile), receipt.ParseAnchor)
	if err != nil {
		return nil, err
	}
	return openAt(dir, anchor, trust), nil
}

func open(dir string, id entry.ID, known receipt.Lineage) (*Export, error) {
	anchor, err := ReadFile(filepath.Join(dir, AnchorFile), receipt.ParseAnchor)
	if err != nil {
		return nil, fmt.Errorf("%s holds %w: %w", dir, ErrNoAnchor, err)
	}
	anchor.Lineage = anchor.Lineage.CompletedBy(known)
	trust, err := anchor.Verify(id)
	if err != nil {
		return nil, fmt.Errorf("the export in %s: %w", dir, err)
	}
	return openAt(dir, anchor, trust), nil
}

func openAt(dir string, anchor *receipt.Anchor, trust *receipt.Trust) *Export {
	return &Export{Anchor: anchor, Trust: trust, tiles: openTiles(dir, anchor.Certificate.Size, anchor.Certificate.Root)}
}

// Gaps returns the lost ranges that the export lacks.
func (e *Export) Gaps() []governance.Span { return e.tiles.gaps.spans() }

// Holds checks that a certified checkpoint is one of the export's history.
func (e *Export) Holds(c entry.Checkpoint) error {
	if err := e.reaches(c.Size); err != nil {
		return err
	}
	root, err := merkle.Root(e, c.Size)
	if err == nil && root != c.Root {
		err = fmt.Errorf("%w: the export has another root at size %d than the one certified", receipt.ErrFork, c.Size)
	}
	return err
}

// Admits is Compatible and Holds for an anchor. A conflict is a *Fork, unless the entry that would prove it is missing.
func (e *Export) Admits(a *receipt.Anchor) error {
	if err := Compatible(e.Trust.ID(), a, e.Anchor); err != nil {
		return err
	}
	err := e.Holds(a.Certificate.Checkpoint)
	if errors.Is(err, receipt.ErrFork) {
		if r, missing := e.Receipt(a.Certificate.Size - 1); missing == nil {
			return cmp.Or(Extends(e.Trust.ID(), a, r), err)
		}
	}
	return err
}

// Consistency returns the proof that one size of the export extends another.
func (e *Export) Consistency(old, size uint64) (*receipt.Consistency, error) {
	if err := e.reaches(size); err != nil {
		return nil, err
	}
	path, err := merkle.ProveConsistency(e, old, size)
	return &receipt.Consistency{Old: old, New: size, Path: path}, err
}

// Receipt issues a receipt for any position, under the export's certificate.
func (e *Export) Receipt(position uint64) (*receipt.Receipt, error) {
	if position >= e.tiles.size {
		return nil, fmt.Errorf("%w: it ends at position %d, so export again", ErrNotHeld, e.tiles.size-1)
	}
	entries, err := e.Entries(position, position+1)
	if err != nil {
		return nil, err
	}
	r := &receipt.Receipt{Position: position, Entry: entries[0], Certificate: e.Anchor.Certificate, Lineage: e.Anchor.Lineage}
	if r.Path, err = merkle.ProveInclusion(e, position, e.tiles.size); err != nil {
		return nil, err
	}
	if _, err := e.Trust.Verify(r); err != nil {
		return nil, fmt.Errorf("the export is damaged: %w", err)
	}
	return r, nil
}

// Key returns the number of the key that signed the write at a position, from the first entry of its request.
func (e *Export) Key(position uint64) (uint32, error) {
	first, err := e.requestStart(position)
	if err != nil {
		return 0, err
	}
	proof, err := e.Receipt(first)
	if err != nil {
		return 0, err
	}
	header, _, err := entry.ParseHeader(proof.Entry)
	if err == nil && position-first >= uint64(header.Seal.Entries) {
		err = fmt.Errorf("the export is damaged: position %d belongs to no request", position)
	}
	return header.Seal.Key, err
}

// requestStart looks back from a position for the entry that begins its unit. It checks nothing.
func (e *Export) requestStart(position uint64) (uint64, error) {
	if err := e.reaches(position + 1); err != nil {
		return 0, err
	}
	for {
		entries, err := e.tiles.bundle(position / tileWidth)
		if err != nil {
			return 0, err
		}
		for i := int(position % tileWidth); i >= 0; i, position = i-1, position-1 {
			if err := e.tiles.gaps.lacks(position, position+1); err != nil {
				return 0, err
			}
			if position == 0 || entry.UnitLength(entries[i]) > 0 {
				return position, nil
			}
		}
	}
}

func (e *Export) reaches(size uint64) error {
	if size > e.tiles.size {
		return fmt.Errorf("%w: it has %d entries, and does not reach the checkpoint of size %d, so export again", ErrNotHeld, e.tiles.size, size)
	}
	return nil
}
