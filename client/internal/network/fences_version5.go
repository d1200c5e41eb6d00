package network

// ChangeFormat is for a request that the leader has found to be in the format of another version of the rules. The vote for
// version 6 has just passed, as a rule, and the node's next pulse would take up to watchWait to say so.
func (n *Node) ChangeFormat(hadExtras bool) {
	if hadExtras {
		n.settled.Store(0)
	} else {
		n.settled.CompareAndSwap(0, 1)
	}
}
