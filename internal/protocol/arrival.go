package protocol

import "time"

// ArrivalInterval is how often a node says that calls are still arriving, by an empty reply to call 0.
const ArrivalInterval = 100 * time.Millisecond
