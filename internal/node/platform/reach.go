package platform

// Reach is how far a node had got at a stamp. All that it has voted for or signed lies within the reach that its
// counter keeps, so a node whose last frames are damaged knows how much it lacks.
type Reach struct {
	Term           uint64
	LastTerm, Size uint64 // of its log
}

// lastSyncs is how many syncs one frame of the log can hold.
const lastSyncs = 32

// Lost returns the reach of the last advance if a disk has lost its last frames, and otherwise the zero one. Such a disk
// is damaged, or has a stamp just before that advance. Call it after Begin and before Advance.
//
// An empty disk or an older one gets none. It has been replaced or restored, and so may the counter have been.
func (c *Counter) Lost(stamp Stamp, damaged bool) Reach {
	earlierStart := stamp.Start < c.last.Start && stamp.Start>>startBits == c.last.Start>>startBits
	justBefore := stamp.Start == c.last.Start && stamp.Sync < c.last.Sync && c.last.Sync-stamp.Sync <= lastSyncs ||
		earlierStart && c.last.Sync == 1
	if c.NeededByRelease() || !damaged && !justBefore {
		return Reach{}
	}
	return c.reach
}
