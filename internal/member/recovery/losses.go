package recovery

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"tidewater.example/tidewater/entry"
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

// lossesIn returns what the plan's base lacks of a pool. holds tells whether the base has a checkpoint.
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
		if !holds(merkle.Prefix{Size: c.Size, Root: c.Root}) {
			losses = append(losses, loss)
		}
	}
	return losses
}

// holdsByPlan judges a checkpoint by the plan alone, which shows no root below the base's last certificate.
func (p *Plan) holdsByPlan(c merkle.Prefix) bool { return p.Base.Holds(c.Size, c.Root) }

// holdsByFile hashes the file of the plan's base, and returns an exact judge of a pool's checkpoints. So it also finds a base
// that lies on a fork, or that the keys of a retired set have forged.
func (p *Plan) holdsByFile(ctx context.Context, path string, of *pool.Pool) (func(merkle.Prefix) bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	tree := newWatchedTree()
	tree.watchPool(of)
	if err := hashBase(ctx, file, tree); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := tree.is(p.Base); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if tree.first != p.From {
		return nil, fmt.Errorf("%s lacks the first %d entries, and the plan does not say so", path, tree.first)
	}
	return tree.mayHold, nil
}

func hashBase(ctx context.Context, file io.Reader, tree *watchedTree) error {
	base, err := OpenBase(file)
	if err != nil {
		return err
	}
	if err := cmp.Or(tree.begin(base.start), base.skipState()); err != nil {
		return err
	}
	return base.each(ctx, func(entries [][]byte, _ []*entry.Certificate) error {
		tree.addEntries(entries)
		return nil
	})
}
