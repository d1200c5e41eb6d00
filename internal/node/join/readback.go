package join

import (
	"context"
	"sync/atomic"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/wake"
)

// readBack is how far a node has read its history from the disk and checked it against the tree, for a
// retired node that waits to be switched off. "No known hole" is not enough for that: the scrub may take
// days to meet damage, and by then the last sound copy would be gone.
//
// The reading begins afresh at each retirement, and otherwise goes on where it was. So however often a
// retired node asks, it cannot make a voter read anything twice.
type readBack struct {
	asked atomic.Bool
	done  atomic.Pointer[reading]
}

type reading struct {
	retired int // how many nodes had retired when it began
	size    uint64
}

// since returns how many entries have been read back since so many nodes had retired.
func (r *readBack) since(retired int) uint64 {
	if done := r.done.Load(); done != nil && done.retired == retired {
		return done.size
	}
	return 0
}

func (n *Node) readBackOnRequest(ctx context.Context) {
	var position uint64
	for retired := 0; wake.Poll(ctx, retryPause); {
		if !n.readBack.asked.Swap(false) {
			continue
		}
		if now := len(n.named(governance.Retired)); now != retired {
			retired, position = now, 0
		}
		// A file that was removed can still be read while it is open, and only the inspection finds that.
		committed, archived := n.Ledger.Committed(), n.Ledger.Archived()
		if position = n.readOn(ctx, position, archived); position < archived || n.Ledger.Inspect() != nil {
			continue
		}
		// What is not archived yet is in the log. Once is enough for that, since a retired node is sent no more.
		if n.readBack.since(retired) > 0 || n.Ledger.CheckLog() == nil {
			n.readBack.done.Store(&reading{retired: retired, size: committed})
		}
	}
}

// readOn checks the archive from a position, and returns how far it got. It stops at what is wanted, to
// go on once that has been filled in, and passes over excused losses. Those that return later are read back as
// they are stored.
func (n *Node) readOn(ctx context.Context, position, end uint64) uint64 {
	for bytes := n.pieceBytes(); position < end && n.yield(ctx, bytes); bytes = n.pieceBytes() {
		left, lacking := []copies.Span{{First: position, End: end}}, n.takeStock()
		held := append(copies.Without(left, lacking), copies.Span{First: end, End: end})[0]
		if passed := []copies.Span{{First: position, End: held.First}}; len(copies.Without(passed, n.excused())) > 0 {
			break
		}
		if position = held.First; position == end {
			break
		}
		next, err := n.Ledger.Check(ledger.Span(held), bytes)
		if err != nil {
			break
		}
		position = next
	}
	return position
}
