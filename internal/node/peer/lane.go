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
