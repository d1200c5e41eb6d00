package recovery

import (
	"fmt"
	"strings"

	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// Loss is a file or a folder that holds something which a base lacks.
type Loss struct {
	Source string `json:"source"`
	Size   uint64 `json:"size"` // of its last checkpoint
	// Saved says that a certificate shows the lost entries to have been committed. Otherwise they may never have been.
	Saved bool `json:"saved"`
	// The rest is set if it is the receipt of a write, which the recovery makes void.
	Position uint64 `json:"position,omitempty"`
	Member   string `json:"member,omitempty"`
	Document string `json:"document,omitempty"`
}

func (l Loss) String() string {
	switch {
	case l.Member != "":
		return fmt.Sprintf("%s becomes void: the write of %s at position %d, on %q", l.Source, l.Member, l.Position, l.Document)
	case l.Saved:
		return fmt.Sprintf("%s shows that %d entries were committed, and the base lacks some of them", l.Source, l.Size)
	}
	return fmt.Sprintf("%s has a log of %d entries, and the base lacks its last ones", l.Source, l.Size)
}

// lossesIn returns what the plan's base lacks of a pool. holds judges a log's last checkpoint.
func (p *Plan) lossesIn(from *pool.Pool, holds func(merkle.Prefix) bool) (losses []Loss) {
	for _, log := range from.Logs {
		if !holds(log.Last) {
			losses = append(losses, Loss{Source: log.Name, Size: log.Last.Size})
		}
	}
	for _, proof := range from.Proofs {
		c := proof.Certificate
		loss := Loss{Source: proof.Name, Size: c.Size, Saved: true}
		if e := proof.Proved; e != nil && e.Member != "" && !receipt.LeadsToEdge(proof.Receipt, p.Base) {
			loss.Position, loss.Member, loss.Document = e.Position, e.Member, strings.ToValidUTF8(e.Write.Document, "?")
		}
		if !p.Base.Holds(c.Size, c.Root) {
			losses = append(losses, loss)
		}
	}
	return losses
}
