package intake

import (
	"bytes"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

// ShowsRival tells whether the batch's excerpt proves a conflict: another write, ahead of one of the batch, has used its reference,
// or its version for the same kind of event. Behind a full link a node can trail for seconds, so its own state would show that too late.
func (b *Batch) ShowsRival(ledger Ledger, request *entry.Request, index int, claim Exception) bool {
	if b.Excerpt == nil || claim.Why != Earlier || claim.Position >= b.Verdict.met(claim.Write) {
		return false
	}
	earlier, err := ledger.Entry(claim.Position)
	if err != nil || !areRivals(earlier, request.Member, request.Bodies[index]) {
		return false
	}
	certified := b.Excerpt.Certificate
	path, err := merkle.ProveInclusion(ledger, claim.Position, certified.Size)
	return err == nil && merkle.CheckInclusion(merkle.LeafHash(earlier), claim.Position, certified.Size, path, certified.Root) == nil
}

func areRivals(earlier []byte, member string, body []byte) bool {
	header, savedBody, err := entry.ParseHeader(earlier)
	if err != nil || header.Member == member && bytes.Equal(savedBody, body) {
		return false
	}
	saved, savedErr := entry.ParseWrite(savedBody)
	own, ownErr := entry.ParseWrite(body)
	switch {
	case savedErr != nil || ownErr != nil || saved.Op != own.Op || saved.Ref != own.Ref:
		return false
	case own.Op != trade.OpIssueBill && own.Op != trade.OpTransfer && own.Op != trade.OpPutRecord: // not every event uses a version up
		return false
	case own.Ref != "":
		return header.Member == member
	}
	return saved.Document == own.Document && saved.Version == own.Version
}
