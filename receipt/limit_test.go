package receipt_test

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/receipt"
)

// Only the files' sizes matter here, so one link stands for all. The vectors show how a lineage that omits links is verified.
func TestAReceiptCanBeReadHoweverLongItsLineage(t *testing.T) {
	effort.Medium(t)
	h := found(1)
	r := h.receipt(1, h.change(h.nextSet("n1", "n2", "n3", "n5"), "n1", "n2", "n3"))
	link, size := r.Lineage.Links[0], len(r.Marshal())
	withLinks := func(count int) *receipt.Receipt {
		r.Lineage.Links = slices.Repeat([]entry.Link{link}, count)
		return r
	}
	filling := receipt.MaxFileSize / (len(withLinks(2).Marshal()) - size)
	r.Entry = make([]byte, entry.MaxSize)
	if read := clone(withLinks(filling * 98 / 100)); read.Lineage.Omitted != 0 {
		t.Errorf("a receipt omits %d links, though it has room for all", read.Lineage.Omitted)
	}
	read := clone(withLinks(filling + 2))
	if l := read.Lineage; len(l.Links) != 256 || int(l.Omitted)+len(l.Links) != filling+2 {
		t.Errorf("of %d links, a receipt omits %d and holds %d", filling+2, l.Omitted, len(l.Links))
	}
	if anchor, err := receipt.ParseAnchor(r.Anchor().Marshal()); err != nil || len(anchor.Lineage.Links) != filling+2 {
		t.Errorf("the anchor is not whole: %v", err)
	}
}
