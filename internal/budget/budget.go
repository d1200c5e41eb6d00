// Package budget holds the timers on a write's path, and the bound that they share.
//
// A write that meets a fault waits for a chain of steps: the fault is noticed, a way past it is found, and the write is sent
// again and committed. Each timer looks harmless beside its own code, so all are kept here, where the tests add up each
// chain. A timeout that only frees a socket, while another attempt is under way beside it, does not belong here.
package budget

import "time"

const (
	// Bound is the longest that a valid write may wait while a majority is up and connected.
	Bound = 2 * time.Second
	// Trip is the longest round trip for which the chains are added up.
	Trip = 180 * time.Millisecond
	// Sync is what they allow for a disk.
	Sync = 10 * time.Millisecond
	// Drain is how long after its start a node may need all its cores for a backlog. Work that can wait does so.
	Drain = time.Second + Bound
)

// The shares of the bound. What they leave is for busy processors.
const (
	// Notice is for finding that a leader, a node or a link does not work.
	Notice = 650 * time.Millisecond
	// Replace is for electing another leader, or for opening another link.
	Replace = 700 * time.Millisecond
	// Commit is what a write takes with no fault, at an entry node that is far from a leader whose majority is far too.
	Commit = 2*Trip + Sync
)
