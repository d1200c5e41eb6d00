package platform

import "errors"

// The counter judges a disk by its stamp. Call these methods after Begin and before Advance.

// Trusts tells whether a disk with this stamp holds all that its node ever vouched for: the stamp is
// from an earlier start of this counter and not behind it, or the operator has vouched for it.
func (c *Counter) Trusts(stamp Stamp) bool {
	return c.fits(stamp) && stamp.Start > c.unprovenUntil || stamp != Stamp{} && stamp == c.vouched.Disk
}

func (c *Counter) fits(stamp Stamp) bool { return !stamp.Before(c.last) && stamp.Start < c.start }

// MayOwn tells whether a disk is unproven, on a node that release 0.1.0 has run. Nothing shows such a disk to be
// old or another node's, and nothing shows that it is not.
func (c *Counter) MayOwn(stamp Stamp) bool {
	return !c.Trusts(stamp) && (c.fits(stamp) || c.inherited.fits(stamp))
}

// lastSyncs is how many syncs one frame of the log can hold.
const lastSyncs = 32

// Lost returns the extent of the last advance if a disk has lost its last frames, and otherwise the zero one. Such a disk
// has a log that is damaged or missing, or a stamp just before that advance.
//
// An empty disk or an older one has been replaced or restored, and so may the counter have been. It gets the extent only
// if the operator has vouched for the counter.
func (c *Counter) Lost(stamp Stamp, damaged bool) Extent {
	if c.last.Start > c.unprovenUntil && !c.Trusts(stamp) && (damaged || c.justBefore(stamp) || c.vouched.Counter) {
		return c.extent
	}
	return Extent{}
}

func (c *Counter) justBefore(stamp Stamp) bool {
	earlierStart := stamp.Start < c.last.Start && stamp.Start>>startBits == c.last.Start>>startBits
	return stamp.Start == c.last.Start && stamp.Sync < c.last.Sync && c.last.Sync-stamp.Sync <= lastSyncs || earlierStart && c.last.Sync == 1
}

// Last returns the stamp of the last advance.
func (c *Counter) Last() Stamp { return c.last }

// Outdates tells whether a stamp is that of an old disk or of another node's, and not just of one that has lost its last
// frames. The zero stamp is neither. This method may be called before Begin.
func (c *Counter) Outdates(stamp Stamp) bool {
	current := !stamp.Before(c.last) && stamp.Start>>startBits == c.start>>startBits && c.start > 0
	return stamp != Stamp{} && !c.Blank() && !current && !c.justBefore(stamp) && !c.inherited.fits(stamp) && stamp != c.vouched.Disk
}

// Blank tells whether the counter knows of no disk: it is new, or has been lost since the node last counted.
func (c *Counter) Blank() bool { return c.last.Sync == 0 && c.inherited == inheritance{} }

// vouching is what the operator has declared. It holds until the counter advances.
type vouching struct {
	Disk    Stamp // the disk with this stamp is the one that the node last ran with
	Counter bool  // the counter is the one that the node last ran with
}

// The reasons why an operator's word is not taken.
var (
	ErrDiskIsOld   = errors.New("the platform counter shows that this is not the data folder that the node last ran with")
	ErrNeverSynced = errors.New("the data folder is empty or damaged, so it does not hold all that the node has signed")
	ErrNoExtent    = errors.New("the platform counter does not know how far the node had got, since it is new, lost, a copy's, or of an old release")
)

// VouchForDisk takes the operator's word that the disk with this stamp is the one that the node last ran with.
// It does so only where the counter cannot tell.
func (c *Counter) VouchForDisk(stamp Stamp) error {
	return c.change(func() error {
		switch {
		case stamp == Stamp{}:
			return ErrNeverSynced
		case !c.Trusts(stamp) && !c.MayOwn(stamp) && !c.Blank():
			return ErrDiskIsOld
		}
		c.vouched.Disk = stamp
		return nil
	})
}

// VouchForCounter takes the operator's word that the counter has not been restored from a copy.
func (c *Counter) VouchForCounter() error {
	return c.change(func() error {
		if c.extent == (Extent{}) || c.last.Start <= c.unprovenUntil {
			return ErrNoExtent
		}
		c.vouched.Counter = true
		return nil
	})
}

// Vouched tells whether VouchForCounter has been called since the last advance.
func (c *Counter) Vouched() bool { return c.vouched.Counter }
