package receipt_test

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/receipt"
)

// Only the file's size matters here, so one link stands for all.
func TestAReceiptCanBeReadHoweverLongItsLineage(t *testing.T) {
	h := found(1)
	r := h.receipt(1, h.change(h.nextSet("n1", "n2", "n3", "n5"), "n1", "n2", "n3"))
	size := len(r.Marshal())
	r.Lineage.Links = append(r.Lineage.Links, r.Lineage.Links[0])
	for range receipt.MaxFileSize / (len(r.Marshal()) - size) {
		r.Lineage.Links = append(r.Lineage.Links, r.Lineage.Links[0])
	}
	known.Bug(t, "long-lineage-receipt", func() error {
		if _, err := receipt.Parse(r.Marshal()); err != nil {
			return fmt.Errorf("after %d changes of four voters: %w", len(r.Lineage.Links), err)
		}
		return nil
	})
}
