package ledger

import "testing"

// After a recovery no peer knows the hashes of a lost range. Only the proofs in the base have them.
func TestWhatIsFilledInBesideALossCanBeProved(t *testing.T) {
	for _, lost := range [][]Span{{{28, 32}}, {{12, 16}}, {{20, 40}}, {{8, 12}, {24, 32}}, {{32, 36}}} {
		d, peer, _ := joined(t)
		d.synced = peer.synced
		for _, kept := range without(d.Missing(), lost) {
			for _, piece := range kept.cut(d.options.SegmentHeight) {
				must(t, d.fillPiece(peer, piece))
			}
		}
		d.checkLacksOnly(lost)
		must(t, d.moveBase())
		d.reopen()
		d.checkLacksOnly(lost)
	}
}
