package transport

// Losses is what the system has counted on a connection, up to the nearest proxy.
type Losses struct {
	Packets  uint32 // with data, in both directions
	Resent   uint32 // by this side
	Disorder uint32 // packets that came while an earlier one was missing
}
