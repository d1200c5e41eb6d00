package intake

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

// ShowsRival tells whether the batch's excerpt proves a conflict: another write, ahead of one of the batch, has used its reference,
// or its version for the same kind of event. Behind a full link a node can trail for seconds, so its own state would show that too late.
func (b *Batch) ShowsRival(ledger Ledger, request *entry.Request, index int, claim Exception) bool {
	if b.Excerpt == nil || claim.Why != Earlier || claim.Position >= b.Verdict.sizeBefore(claim.Write) {
		return false
	}
	earlier, err := ledger.Entry(claim.Position)
	if err != nil || !protocol.AreRivals(earlier, request.Member, request.Bodies[index]) {
		return false
	}
	certified := b.Excerpt.Certificate
	path, err := merkle.ProveInclusion(ledger, claim.Position, certified.Size)
	return err == nil && merkle.CheckInclusion(merkle.LeafHash(earlier), claim.Position, certified.Size, path, certified.Root) == nil
}
