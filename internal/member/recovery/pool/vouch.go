package pool

import (
	"slices"

	"tidewater.example/tidewater/internal/node/platform"
)

// A log's files begin as zeros, so a log whose last frames have become zeros has the very bytes of an earlier copy. Only the
// platform counter that has stamped the log knows whether its node had signed any more.

// LogEnd says whose counter can vouch for the end of a disk's log.
type LogEnd struct {
	Node  string `json:"node,omitempty"`  // by the disk's label, if it has one
	Owner string `json:"owner,omitempty"` // of that node, once a plan has looked it up
	Start uint64 `json:"start"`           // of the log's last stamp, which names the counter
}

// VouchesFor tells whether a pooled counter shows where a log has really ended. A base that falls short of that is then a known loss.
func (p *Pool) VouchesFor(end *LogEnd) bool {
	return slices.ContainsFunc(p.counters, platform.Stamp{Start: end.Start}.SameCounter)
}

// vouch leaves Unvouched only in the sources for which no counter was found.
func (p *Pool) vouch() {
	for _, source := range p.Sources {
		if source.Unvouched != nil && p.VouchesFor(source.Unvouched) {
			source.Unvouched = nil
		}
	}
}
