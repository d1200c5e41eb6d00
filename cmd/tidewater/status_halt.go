package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
)

// describeHalt sums up why too few voters count, and says what to do next. It is empty if there is a leader, or no known cause.
func describeHalt(status *client.Status) string {
	var voters, sound int
	var down, noCounter, noData []string
	for _, n := range status.Nodes {
		if n.Role != string(governance.Voter) {
			continue
		}
		switch voters++; {
		case !n.Up:
			down = append(down, n.Name)
		case n.Causes.Has(protocol.CauseLostCounter):
			noCounter = append(noCounter, n.Name)
		case n.Causes.Has(protocol.CauseOldDisk):
			noData = append(noData, n.Name)
		default:
			sound++
		}
	}
	lacking := slices.Concat(down, noCounter, noData)
	if status.Leader != "" {
		return ""
	} else if sound > voters/2 && !breaksASet(status, lacking) {
		return cmp.Or(describeRivalOrders(status), describeStuckChange(status, lacking))
	}
	list := func(label string, names []string) string {
		return onlyIf(len(names) > 0, fmt.Sprintf(" %s: %s.", label, strings.Join(names, ", ")))
	}
	return fmt.Sprintf("Only %d of the %d voters can count, which is too few.", sound, voters) +
		list("Out of reach", down) + list("Without their platform counters", noCounter) + list("Without their last data", noData) +
		onlyIf(len(down) == voters, "\nIf the members have recovered the ledger, ask one for the order and its fingerprint, and run 'tidewater recover install'.") +
		"\nStart the voters that are down, put back what is missing, and follow each node's advice. That loses nothing." +
		"\nIf a majority cannot be brought back so, the members must sign a recovery order: keep every disk, and see 'tidewater recover --help'."
}

// describeStuckChange is empty unless a change of nodes has begun, and its new set needs joiners that cannot count. A joiner
// with an empty disk cannot say so itself, since it has not seen the change begin.
func describeStuckChange(status *client.Status, lackingVoters []string) string {
	var joiners []string
	for _, n := range status.Nodes {
		if n.Role == string(governance.Joiner) && (!n.Up || !n.Confirmed) {
			joiners = append(joiners, n.Name)
		}
	}
	if !breaksASet(status, slices.Concat(lackingVoters, joiners)) {
		return ""
	}
	return fmt.Sprintf("A change of nodes has begun, and no leader can be elected while these new nodes cannot count: %s.", strings.Join(joiners, ", ")) +
		"\nStart all nodes that are down, each with the data folder that it last ran with. That loses nothing." +
		"\nIf a new node's folder is gone or was emptied, waiting will not help. If you are sure that its platform counter was not restored from a copy, " +
		"stop it, run 'tidewater node vouch DIR --for counter', and start it again."
}

// describeRivalOrders is empty unless the voters were installed with different orders of one plan.
func describeRivalOrders(status *client.Status) string {
	holders := map[string][]string{}
	for _, n := range status.Nodes {
		if signers := strings.Join(n.OrderSigners, ", "); signers != "" && n.Role == string(governance.Voter) {
			holders[signers] = append(holders[signers], n.Name)
		}
	}
	if len(holders) < 2 {
		return ""
	}
	text := "The voters have different recovery orders, so they cannot work together."
	for _, signers := range slices.Sorted(maps.Keys(holders)) {
		text += fmt.Sprintf("\n%s: signed by %q.", strings.Join(holders[signers], ", "), signers)
	}
	return text + "\nUnless a majority has the same one, the members must recover again: see 'tidewater recover --help'."
}

// breaksASet tells whether some voters are half or more of a set in force. During a change of nodes there are two.
func breaksASet(status *client.Status, lacking []string) bool {
	return slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool {
		return slices.ContainsFunc(n.Sets, func(set []string) bool {
			return len(slices.DeleteFunc(slices.Clone(set), func(name string) bool { return slices.Contains(lacking, name) })) <= len(set)/2
		})
	})
}
