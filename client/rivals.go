package client

import (
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

// Most conflicts come with the entry that has won, and its proof. A second node then adds only its word on the document's
// present state, so the client waits for one only until the write is provedPatience old.
const provedPatience = 750 * time.Millisecond

// provedConflict returns the error that ends a write, if the rival in its result bears that out, and otherwise nil.
func (c *Client) provedConflict(result *protocol.Result, body []byte) *Error {
	rival := result.Rival
	if rival == nil || !protocol.AreRivals(rival.Entry, c.profile.Name, body) {
		return nil
	}
	certificate := c.verifier.RecentOf(rival.Size)
	if certificate == nil || c.verifier.Check(certificate) != nil ||
		merkle.CheckInclusion(merkle.LeafHash(rival.Entry), rival.Position, certificate.Size, rival.Path, certificate.Root) != nil {
		return nil
	}
	header, _, _ := entry.ParseHeader(rival.Entry) // AreRivals has read it
	return &Error{Result: Refused, Rule: trade.RuleConflict, Reason: protocol.ConflictReason(header.Member, rival.Position, body), Position: certificate.Size - 1}
}
