package client

import (
	"fmt"
	"slices"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
)

// RuleFewKeepers names the guard's answer to a vote after which less than half of the voters would keep the whole history on their disks.
const RuleFewKeepers = "few-keepers"

// judgeKeepers counts only the keepers that answer. A node that has yet to be admitted cannot be asked, so it counts as none.
// A proposal that does not lessen their share may be the way back to enough, so it gets only a caution.
func (p *Proposal) judgeKeepers(risks *Progress, nodes []NodeStatus) {
	count := func(voters []string, is func(NodeStatus) bool) int {
		return len(slices.DeleteFunc(slices.Clone(nodes), func(n NodeStatus) bool { return !slices.Contains(voters, n.Name) || !is(n) }))
	}
	drops := func(n NodeStatus) bool { return n.dropsPacks() }
	before, after := governance.Names(p.roster.Intended()), governance.Names(p.after.Intended())
	had := count(before, func(n NodeStatus) bool { return n.Up && !drops(n) })
	left := count(after, func(n NodeStatus) bool { return n.Up && !drops(n) && !p.shutsOut(n) })
	if !slices.ContainsFunc(nodes, drops) || copies.Half(left, len(after)) {
		return
	}
	text := fmt.Sprintf("only %d of the %d voters would be known to keep the whole history on their disks, and no node drops a pack unless half do", left, len(after))
	if left*len(before) < had*len(after) || p.addsRelease() && 2*count(after, drops) > len(after) {
		risks.object(RuleFewKeepers, "%s; have more members remove keep_bytes first, or vote anyway (--anyway, VoteAnyway, or \"anyway\" at a gateway) "+
			"if enough of the new or silent nodes have no keep_bytes", text)
	} else {
		risks.Cautions = append(risks.Cautions, text)
	}
}
