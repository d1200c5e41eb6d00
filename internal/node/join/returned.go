package join

import (
	"fmt"
	"strings"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node/ledger"
)

// The members' acceptance excuses a loss only while no node in reach holds the range. Once a copy has turned
// up, it is history like any other, and scarcer than most.

// returned returns the accepted losses that another node held at the last census. A retired node is given nothing.
func (n *Node) returned() (spans []copies.Span) {
	c, accepted := n.census.Load(), n.Accepted()
	if c == nil || len(accepted) == 0 || n.isRetired(n.Name) {
		return nil
	}
	for _, h := range c.others {
		spans = copies.Union(spans, h.gives(accepted, n.Ledger.BundleEntries()))
	}
	return spans
}

// excused returns the entries that the node may lack and yet be whole.
func (n *Node) excused() []copies.Span { return copies.Without(n.Accepted(), n.returned()) }

// tellReturned passes returned on to the ledger, by whose account a change of nodes begins.
func (n *Node) tellReturned() {
	var spans []ledger.Span
	for _, s := range n.returned() {
		spans = append(spans, ledger.Span(s))
	}
	n.Ledger.SetReturned(spans)
}

// mustAsk tells whether there are accepted losses, and the node has yet to hear what a majority holds.
func (n *Node) mustAsk() bool { return len(n.Ledger.Accepted()) > 0 && !n.heardMajority() }

// Unsettled says why a node that wants nothing is still not ready, or returns "". The others learn that a range
// has returned only at their next census, and are ready until then. So the node that brought it speaks up for it.
// It does not touch the disk.
func (n *Node) Unsettled() string {
	if len(n.Ledger.Accepted()) == 0 {
		return ""
	} else if n.mustAsk() {
		return "it has yet to hear whether another node holds entries whose loss was accepted"
	} else if cause := n.unshelved.Load(); cause != nil {
		return fmt.Sprintf("it cannot store a snapshot from after the accepted loss (%v)", *cause)
	} else if n.owesSnapshot() {
		return "it has yet to store or check a snapshot from after the accepted loss"
	}
	own, others, voters := n.holding(), n.census.Load().others, n.named(governance.Voter)
	held := own.gives(n.Accepted(), n.Ledger.BundleEntries())
	var late []string
	var lacked []copies.Span
	holders := 0
	for _, name := range voters {
		h, answered := others[name]
		if name == n.Name {
			h, answered = own, true
		}
		if lacks := h.lacks(held); answered && len(lacks) > 0 {
			late, lacked = append(late, name), copies.Union(lacked, lacks)
		} else if answered {
			holders++
		}
	}
	if len(late) == 0 || 2*holders > len(voters) {
		return ""
	}
	return fmt.Sprintf("entries %s, whose loss was accepted, are back on this node and not yet on %s", copies.Describe(lacked), strings.Join(late, ", "))
}
