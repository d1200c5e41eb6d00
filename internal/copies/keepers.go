package copies

import "sort"

// All buckets may fail together, since nothing shows who can empty them. So the history is safe only while half of the voters
// have it on their disks. Every majority then has one of those disks, and no member owns them all.

// Half tells whether so many voters are at least half of all, and so meet every majority.
func Half(some, voters int) bool { return some > 0 && 2*some >= voters }

// MayDrop tells whether a node may do without a span on its disk: half of the voters are keepers, and have it on theirs.
func MayDrop(span Span, voters []string, holdings map[string]Holding) bool {
	keepers := 0
	for _, name := range voters {
		if h := holdings[name]; h.Keeper && h.HasOnDisk(span) {
			keepers++
		}
	}
	return Half(keepers, len(voters))
}

// MustTakeBack tells whether a span is on too few disks for good, as after a change of the voters, so that the nodes which
// have dropped it need it back. A keeper fills its disk by itself, and a voter that has not answered may be one.
func MustTakeBack(span Span, voters []string, holdings map[string]Holding) bool {
	disks := 0
	for _, name := range voters {
		if h, answered := holdings[name]; !answered || h.Keeper || h.HasOnDisk(span) {
			disks++
		}
	}
	return len(voters) > 0 && !Half(disks, len(voters))
}

// TooFewKeepers tells whether so many voters have said that they are no keepers that the rest are less than half.
func TooFewKeepers(voters []string, holdings map[string]Holding) bool {
	return MustTakeBack(Span{End: ^uint64(0)}, voters, holdings) // Nobody has that on its disk.
}

// HasOnDisk tells whether the node has all of a span without its bucket.
func (h Holding) HasOnDisk(span Span) bool {
	return span.End <= h.Commit && !overlaps(h.Holes, span) && !overlaps(h.Dropped, span)
}

// overlaps needs ascending spans.
func overlaps(spans []Span, span Span) bool {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].End > span.First })
	return i < len(spans) && spans[i].First < span.End
}
