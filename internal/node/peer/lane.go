package peer

// Lane is one of the streams of a link. Frames keep their order within a lane, and not across lanes.
// Between LinkUp and the next LinkUp or LinkDown, none is lost.
type Lane byte

// The lanes, the most urgent first.
const (
	Control   Lane = iota // small messages of the consensus: votes, heartbeats, acks and signatures
	Replicate             // entries
	Forward               // clients' writes on their way to the leader, and its verdicts
)

// Vital is Control, for a frame that shows its sender alive. If the lane stalls, the newest also overtakes the
// stall, and so arrives twice. It is received as Control.
const Vital = Forward + 1
