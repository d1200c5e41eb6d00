package server

import (
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/internal/protocol"
)

const (
	// An open read holds a goroutine, which counts as one, and its keys, of which each readUnitBytes do.
	readUnitBytes = 8 << 10
	// Once all parties together have maxOpenReads, only one that has fewer than ownOpenReads may begin another.
	maxOpenReads = 20_000
	ownOpenReads = 512
)

// openReads bounds the reads on all connections together.
type openReads struct {
	all     atomic.Int64
	parties sync.Map // of name to *atomic.Int64
}

func (o *openReads) of(party string) *atomic.Int64 {
	own, _ := o.parties.LoadOrStore(party, new(atomic.Int64))
	return own.(*atomic.Int64)
}

// begin counts reads as open for the party whose count is own, unless the node has too many.
func (o *openReads) begin(own *atomic.Int64, units int64) error {
	if o.all.Load()+units > maxOpenReads && own.Load() >= ownOpenReads {
		return protocol.Failf(protocol.CodeBusy, "this node has too many reads open; the limit is %d", maxOpenReads)
	}
	o.all.Add(units)
	own.Add(units)
	return nil
}

func (o *openReads) end(own *atomic.Int64, units int64) {
	o.all.Add(-units)
	own.Add(-units)
}
