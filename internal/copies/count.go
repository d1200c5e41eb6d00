// Package copies counts the copies of a ledger's history.
//
// A node may vote while it still fills in old entries, so a majority of voters is not a majority of
// copies. The history is only as safe as its scarcest range. Each voter's disk is one copy, and all buckets together are one more.
package copies

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const (
	// MaxHoles bounds the holes in one node's account of itself.
	MaxHoles = 1 << 10
	// Nodes are asked at slightly different moments, and learn of a commit one after another. So a node that
	// follows the ledger counts for the newest entries unless it is further behind than this: about 5 s at
	// the peak. Those entries are committed, so a majority has them in any case.
	newestEntries = 1 << 17
)

// Holding is what one node says that it holds: the first Commit entries, but for Holes.
type Holding struct {
	Node      string
	Commit    uint64
	Holes     []Span
	Following bool   // it is confirmed, so its log is current
	Dropped   []Span // what it has only in its bucket
	Keeper    bool   // it drops nothing, and fills its disk with all that it lacks
}

// Abridge fits ascending holes into MaxHoles by joining the last ones, so it never overstates what is held.
func Abridge(holes []Span) []Span {
	if len(holes) <= MaxHoles {
		return holes
	}
	return append(slices.Clone(holes[:MaxHoles-1]), Span{First: holes[MaxHoles-1].First, End: holes[len(holes)-1].End})
}

// Count says how well the history is kept. A node that did not answer holds nothing.
type Count struct {
	Voters   int      `json:"voters"`
	Copies   int      `json:"copies"`             // of Scarcest: Disks, and one more if any voter has it only in a bucket
	Disks    int      `json:"disks"`              // how many voters have Scarcest on their disks
	Scarcest Span     `json:"scarcest"`           // the first range that has the fewest disks, and then the fewest copies
	Holders  []string `json:"holders,omitempty"`  // the voters that hold it, on a disk or in a bucket
	Others   []string `json:"others,omitempty"`   // other nodes that hold it, retired ones too
	Lost     []Span   `json:"lost,omitempty"`     // what no node that answered holds
	Accepted []Span   `json:"accepted,omitempty"` // losses that the members have accepted
	Returned []Span   `json:"returned,omitempty"` // those of them that some node holds; the rest are not counted
}

// Take counts the copies that the given voters have.
func Take(holdings []Holding, voters []string, accepted []Span) Count {
	var size uint64
	scarce := accepted
	for _, h := range holdings {
		size, scarce = max(size, h.Commit), Union(scarce, h.Holes)
	}
	count := Count{Voters: len(voters), Accepted: Union(accepted)}
	lacking, dropped := make([][]Span, len(holdings)), make([][]Span, len(holdings))
	for i, h := range holdings {
		newest := []Span{{First: h.Commit, End: size}}
		if h.Following && size-h.Commit <= newestEntries {
			newest = Within(newest, scarce) // Where a copy is gone, only a real one counts.
		}
		lacking[i], dropped[i] = Union(h.Holes, newest), Union(h.Dropped)
	}
	for _, piece := range cut(size, append(slices.Concat(lacking, dropped), count.Accepted)) {
		var holders, others []string
		disks := 0
		for i, h := range holdings {
			switch {
			case has(lacking[i], piece.First):
			case slices.Contains(voters, h.Node):
				if holders = append(holders, h.Node); !has(dropped[i], piece.First) {
					disks++
				}
			default:
				others = append(others, h.Node)
			}
		}
		if has(count.Accepted, piece.First) {
			if len(holders)+len(others) == 0 {
				continue
			}
			count.Returned = append(count.Returned, piece)
		}
		count.note(piece, disks, holders, others)
	}
	count.Lost, count.Returned = Union(count.Lost), Union(count.Returned)
	return count
}

// cut divides the first size positions wherever a span begins or ends.
func cut(size uint64, lists [][]Span) (pieces []Span) {
	bounds := []uint64{0, size}
	for _, s := range slices.Concat(lists...) {
		bounds = append(bounds, min(s.First, size), min(s.End, size))
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	for i := range len(bounds) - 1 {
		pieces = append(pieces, Span{First: bounds[i], End: bounds[i+1]})
	}
	return pieces
}

// note takes the pieces in ascending order.
func (c *Count) note(piece Span, disks int, holders, others []string) {
	if len(holders)+len(others) == 0 {
		c.Lost = append(c.Lost, piece)
	}
	copies := min(len(holders), disks+1)
	switch order := cmp.Or(cmp.Compare(disks, c.Disks), cmp.Compare(copies, c.Copies), cmp.Compare(len(others), len(c.Others))); {
	case c.Scarcest == Span{}, order < 0:
		c.Scarcest, c.Copies, c.Disks, c.Holders, c.Others = piece, copies, disks, holders, others
	case order == 0 && c.Scarcest.End == piece.First && slices.Equal(holders, c.Holders) && slices.Equal(others, c.Others):
		c.Scarcest.End = piece.End
	}
}

// Short tells whether some range has no more copies than half of the voters, or is on the disks of less than half.
func (c Count) Short() bool { return 2*c.Copies <= c.Voters || !Half(c.Disks, c.Voters) }

// String says the count in a sentence or two.
func (c Count) String() string {
	var text string
	switch {
	case c.Scarcest == Span{}:
		return "No node in reach holds any of the history."
	case len(c.Lost) > 0:
		text = fmt.Sprintf("No node in reach holds entries %s. Start a node that does, retired or not, or fill them in from an export.", Describe(c.Lost))
	case c.Copies > c.Disks && c.Short():
		text = fmt.Sprintf("Entries %s are on the disks of only %d of the %d voters, and in buckets, which may all fail together. Keep the data and the buckets of %s.",
			Describe([]Span{c.Scarcest}), c.Disks, c.Voters, strings.Join(slices.Concat(c.Holders, c.Others), ", "))
	case c.Copies > c.Disks:
		text = fmt.Sprintf("Every entry is on the disks of at least %d of the %d voters. The buckets together are one more copy.", c.Disks, c.Voters)
	case !c.Short():
		text = fmt.Sprintf("Every entry is held by at least %d of the %d voters.", c.Copies, c.Voters)
	default:
		text = fmt.Sprintf("Entries %s are held by only %d of the %d voters. Keep the data of %s.",
			Describe([]Span{c.Scarcest}), c.Copies, c.Voters, strings.Join(slices.Concat(c.Holders, c.Others), ", "))
	}
	if gone := Without(c.Accepted, c.Returned); len(gone) > 0 {
		text += fmt.Sprintf(" That leaves out entries %s, whose loss the members have accepted.", Describe(gone))
	}
	if len(c.Returned) > 0 {
		text += fmt.Sprintf(" Entries %s are back, after their loss was accepted.", Describe(c.Returned))
	}
	return text
}
