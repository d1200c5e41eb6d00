package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// ErrNoPacks means that a folder or bucket has no pack of the ledger.
var ErrNoPacks = errors.New("it has no packs of this ledger")

// OpenPacks opens the packs in a bucket or folder as an export that ends with their last waypoint. It serves for Audit
// alone, and only until ctx ends. The lineage that trust lacks comes from the packs' own handover entries.
func OpenPacks(ctx context.Context, source bucket.Source, trust *receipt.Trust) (*Export, error) {
	p, err := listPacks(ctx, source, trust)
	if err != nil {
		return nil, err
	}
	claimed := packTree{packs: p, page: p.uncheckedPage}
	c, page, err := claimed.waypointBefore(p.objects[len(p.objects)-1].Name.End)
	if err != nil {
		return nil, err
	} else if c == nil {
		return nil, noVerdict(errors.New("the packs hold no certificate, which comes about every 1,000 entries: audit an export instead"))
	}
	if trust, err = claimed.extend(trust, c); err != nil {
		return nil, err
	} else if err := trust.CheckCertificate(c); errors.Is(err, receipt.ErrNeedsReceipt) {
		return nil, noVerdict(fmt.Errorf("the packs' last certificate: %w; get the next pack", receipt.ErrNeedsReceipt))
	} else if err != nil {
		return nil, fmt.Errorf("the packs' last certificate is not of this ledger: %w", err)
	}
	// Every checked page leads to this tree, so all are certified if the tree begins with the certified one.
	p.tree = merkle.Prefix{Size: page.of.Name.End, Root: page.Root}
	p.roots.Store(p.tree.Size, p.tree.Root)
	if root, err := merkle.Root(p.checked(), c.Size); err != nil {
		return nil, err
	} else if root != c.Root {
		return nil, faultAt(c.Size-1, errors.New("the packs' hashes are not those of their last certificate"))
	}
	return p.exportAt(c, trust), nil
}

// IsPacks tells whether OpenPacks has made the export. The ledger then goes on past it.
func (e *Export) IsPacks() bool { return e.packs != nil }

func (p *packs) exportAt(c *entry.Certificate, trust *receipt.Trust) *Export {
	return &Export{Anchor: &receipt.Anchor{Certificate: c, Lineage: trust.Lineage()}, Trust: trust, tiles: &tiles{size: c.Size}, packs: p}
}

// findFirst returns the position from which the packs go on to their end with no break.
func (p *packs) findFirst() uint64 {
	first := p.objects[len(p.objects)-1].Name.End
	for _, o := range slices.Backward(p.objects) {
		if o.Name.End >= first {
			first = min(first, o.Name.First)
		}
	}
	return first
}

// waypointBefore returns the last waypoint of one node set alone in the bundles that begin before a position, or nil.
func (t packTree) waypointBefore(end uint64) (_ *entry.Certificate, page indexed, err error) {
	step := uint64(1) << pack.Standard.BundleHeight
	for ; end > t.first; end = (end - 1) / step * step {
		if page, err = t.pageAt(end - 1); err != nil {
			return nil, page, err
		} else if !page.HasWaypoint(end - 1) {
			continue
		}
		found, err := t.bundles(end-1, end)
		if err != nil {
			return nil, page, err
		} else if c := found[0].Waypoint; c != nil && !c.Joint && c.Size > 0 && (c.Size-1)/step == (end-1)/step {
			return c, page, nil
		}
	}
	return nil, page, nil
}

// extend adds links to a trust until it has the set of a waypoint. The waypoints name their sets, so a search by halves finds
// the two between which each handover lies.
func (t packTree) extend(trust *receipt.Trust, last *entry.Certificate) (*receipt.Trust, error) {
	for next := uint64(len(trust.Sets())); next <= last.Set; next = uint64(len(trust.Sets())) {
		from := t.first
		end, err := search(from, last.Size, func(position uint64) (bool, error) {
			c, _, err := t.waypointBefore(position)
			if c != nil && c.Set < next {
				from = max(from, c.Size)
			}
			return c != nil && c.Set >= next, err
		})
		for end = min(end+1<<pack.Standard.BundleHeight, last.Size); err == nil && from < end; from += tileWidth {
			trust, err = t.takeHandovers(trust, from, min(from+tileWidth, end))
		}
		if err != nil {
			return nil, err
		} else if uint64(len(trust.Sets())) == next {
			return nil, noVerdict(fmt.Errorf("the packs do not show how node set %d came about: give --anchor, or --order if the ledger has been recovered", next))
		}
	}
	return trust, nil
}

func (t packTree) takeHandovers(trust *receipt.Trust, first, end uint64) (*receipt.Trust, error) {
	entries, err := t.Entries(first, end)
	for i, e := range entries {
		if entry.KindOf(e) != entry.KindHandover {
			continue
		}
		link, err := entry.ParseHandover(e)
		if err == nil && link.Set.Number > uint64(len(trust.Sets())) {
			continue // A set before it came by a recovery order, or before the packs begin.
		} else if err == nil {
			trust, err = trust.Extend([]entry.Link{link})
		}
		if err != nil {
			return nil, faultAt(first+uint64(i), err)
		}
	}
	return trust, err
}

// search returns the first position from first up to end that is past some point, or else end.
func search(first, end uint64, isPast func(position uint64) (bool, error)) (uint64, error) {
	for first < end {
		middle := first + (end-first)/2
		if past, err := isPast(middle); err != nil {
			return 0, err
		} else if past {
			end = middle
		} else {
			first = middle + 1
		}
	}
	return first, nil
}
