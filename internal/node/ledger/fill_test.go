package ledger

import (
	"testing"

	"tidewater.example/tidewater/merkle"
)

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

// addBundles gives a Filler each bundle of a span by itself, as the peer's packs have it.
func (d *driver) addBundles(f *Filler, peer *driver, span Span) error {
	for _, bundle := range span.cut(d.options.BundleHeight) {
		packed, end, err := peer.NewPackReader().Read(bundle)
		must(d.t, err)
		s, err := d.Unpack(packed, end)
		must(d.t, err)
		proof, err := merkle.ProveConsistency(peer, end, d.Committed())
		must(d.t, err)
		if err := f.Add(s, d.Committed(), proof); err != nil {
			return err
		}
	}
	return nil
}

func TestAFillerEndsItsPackAtEachGapAndSegment(t *testing.T) {
	d, peer, _ := joined(t)
	d.synced = peer.synced
	peer.reopen()
	lost, f := []Span{{12, 16}, {36, 60}}, d.NewFiller()
	for _, kept := range without(d.Missing(), lost) {
		must(t, d.addBundles(f, peer, kept))
	}
	must(t, f.Finish())
	d.checkLacksOnly(lost)
	must(t, d.moveBase())
	d.reopen()
	d.checkLacksOnly(lost)
}

func TestAFillersPackCountsOnlyOnceTheDiskHasGivenItBack(t *testing.T) {
	d, peer, fs := joined(t)
	d.synced = peer.synced
	peer.reopen()
	f, before := d.NewFiller(), d.Missing()
	must(t, d.addBundles(f, peer, Span{32, 48}))
	must(t, fs.Remove(f.draft.path()))
	must(t, f.Finish())
	d.checkLacksOnly(without(before, []Span{{44, 48}})) // It still had the last stretch in memory.
}
