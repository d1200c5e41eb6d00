package budget

import "time"

// The timers of a client.
const (
	// ClientTick is how often a client looks at its nodes, so each of these timers can run that much over.
	ClientTick = 50 * time.Millisecond

	// Ping, and a round trip, is how long a connection may be silent while it owes an answer.
	Ping = 150 * time.Millisecond
	// Spare, and a round trip, is how long that ping may be unanswered before another connection is dialled beside it. The
	// wait doubles with each connection that has lately fallen silent, but not past LongestSpare while a call is waiting.
	Spare        = 100 * time.Millisecond
	LongestSpare = 450 * time.Millisecond
	// ClientDial is the longest that a handshake may hang, while something waits for it, before another starts beside it.
	ClientDial = 500 * time.Millisecond

	// Stall, and a round trip, is how long a node may owe writes and answer none before the client probes the others.
	Stall = 300 * time.Millisecond
	// Grace is how much longer it has once another node has shown that the ledger works.
	Grace = 100 * time.Millisecond
	// WarmUp takes the place of Stall after an outage, when the node's links are cold, and AnsweringWarmUp does if it answers late.
	WarmUp          = 1300 * time.Millisecond
	AnsweringWarmUp = 3 * WarmUp
	// Crowd takes the place of Stall for a near node which says that its path to the leader is full, if all others are far.
	Crowd = 4 * time.Second
	// Busy takes the place of Crowd if that node turns the writes away.
	Busy = 900 * time.Millisecond

	// Stranded is for how long no node in reach must serve the client before it opens two detours.
	Stranded = 250 * time.Millisecond
	// FirstDetours is how long those two have before all the others are opened.
	FirstDetours = 100 * time.Millisecond
)
