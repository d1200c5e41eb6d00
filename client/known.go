package client

import (
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
)

// StoredTrust extends a trust by the changes of nodes that a profile has verified. A set that is retired there can certify nothing
// later. It returns the same trust if the profile has no such changes, or if they are damaged or void. It asks no node.
func StoredTrust(p *Profile, trust *receipt.Trust) *receipt.Trust {
	if reply, err := protocol.ParseJSON[protocol.DirectoryReply](p.readCache()); err == nil {
		if longer, err := trust.Extend(reply.Links); err == nil {
			return longer
		}
	}
	return trust
}
