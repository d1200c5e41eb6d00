package audit

import (
	"encoding/hex"
	"errors"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// Recovery is a recovery order that an audit has found in the ledger.
type Recovery struct {
	Position    uint64     `json:"position"`
	Fingerprint string     `json:"fingerprint"`
	Time        entry.Time `json:"time"`
	Certified   uint64     `json:"certified"` // how many of the entries before it are known to have been committed by the old nodes
	Signers     []string   `json:"signers"`
	Members     int        `json:"members"`
	Needs       int        `json:"needs"`
	Voters      []string   `json:"voters"`
}

// installed holds an order entry to the orders on which the export's certificate rests.
func (r *replay) installed(e []byte) error {
	o, err := entry.ParseOrder(e)
	if err != nil {
		return err
	}
	if err := r.Trust.CheckUnit(o.Base.Size, [][]byte{e}); err != nil {
		return faultAt(o.Base.Size, errors.New("the recovery order is not in the lineage of the export's certificate"))
	}
	return nil
}

// recountOrder checks what apply cannot: that the ledger has the order of a link, and the checkpoints by which verifiers
// tell a void receipt. It adds the order to the report.
func (r *replay) recountOrder(link entry.Link) error {
	o, id := link.Order, r.Trust.ID()
	if link.Position >= r.Size() {
		return nil
	}
	if !r.lacks(link.Position) {
		held, err := r.Entries(link.Position, link.Position+1)
		if err != nil {
			return err
		}
		if o, err = entry.ParseOrder(held[0]); err != nil || o.Fingerprint(id) != *link.Fingerprint {
			return errors.New("the entry is not the recovery order that the lineage names")
		}
	}
	for _, c := range o.Base.Listed() {
		if err := r.Holds(entry.Checkpoint{Size: c.Size, Root: c.Root}); err != nil && !r.lacks(c.Size-1) {
			return fmt.Errorf("the recovery order lists a checkpoint that its base lacks: %w", err)
		}
	}
	r.report.Recoveries = append(r.report.Recoveries, Recovery{
		Position: link.Position, Fingerprint: hex.EncodeToString(link.Fingerprint[:]), Time: o.Time, Certified: o.Base.Certified(),
		Signers: o.Signers(), Members: len(o.Electors), Needs: o.Needs, Voters: governance.Names(o.Set),
	})
	return nil
}
