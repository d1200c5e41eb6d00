package main

import (
	"cmp"
	"context"
	"errors"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/member/evidence"
	"tidewater.example/tidewater/receipt"
)

// comparison is two checkpoints, and where a proof that joins them may come from.
type comparison struct {
	id                entry.ID
	trust             *receipt.Trust
	older, newer      *certified
	proofPath, ledger string
	node, out         string
}

// certified is a file that holds a checkpoint.
type certified struct {
	*receipt.Anchor
	receipt *receipt.Receipt // nil if the file is an anchor
}

type comparisonResult struct {
	Consistent bool   `json:"consistent"`
	Fork       bool   `json:"fork,omitempty"`
	Old        uint64 `json:"old"`
	New        uint64 `json:"new"`
	Error      string `json:"error,omitempty"`
}

func (a *app) consistencyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "consistency FILE FILE",
		Short: "Prove that two receipts or anchors belong to one history",
		Long: `Prove that two receipts or anchors belong to one history.

The proof comes from --proof or --ledger, offline, or else from a node. This also checks the two
files of a fork that 'tidewater monitor' has saved, which need no proof.`,
		Example: "  tidewater consistency r.json anchor.json --as net/auditors/auditor1 --out proof.json",
		Args:    cobra.ExactArgs(2),
	}
	var c comparison
	genesis, flags := a.genesisFlag(cmd), cmd.Flags()
	flags.StringVar(&c.proofPath, "proof", "", "check the proof in this `file`")
	flags.StringVar(&c.ledger, "ledger", "", "take the proof from the export in this `folder`")
	flags.StringVar(&c.node, "node", "", "ask this `node` for the proof")
	flags.StringVar(&c.out, "out", "", "write the proof to this `file`")
	cmd.MarkFlagsMutuallyExclusive("proof", "ledger", "node")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		g, err := genesis()
		if err != nil {
			return err
		}
		if _, err := evidence.ReadReplaced(c.out, "a proof", receipt.ParseConsistency); err != nil {
			return err
		}
		if err := c.read(g, args); err != nil {
			return err
		}
		result := comparisonResult{Old: c.older.Certificate.Size, New: c.newer.Certificate.Size}
		proof, err := a.compare(cmd.Context(), &c)
		if errors.Is(err, receipt.ErrVoid) { // read has found that neither file is
			return wrongCall("no verdict: both files are valid, but a recovery has given up the checkpoint under a receipt, or that of the export. "+
				"Renew the receipt with 'tidewater receipt', or export into a new folder. As to that checkpoint, %w", err)
		} else if err != nil && exitStatus(err) != exitRefused {
			return err
		} else if err != nil {
			result.Fork, result.Error = errors.Is(err, receipt.ErrFork), err.Error()
			return a.invalid(result, err)
		}
		if c.out != "" {
			if err := files.Replace(c.out, proof.Marshal(), 0o644); err != nil {
				return err
			}
		}
		result.Consistent = true
		return a.printf(result, "Consistent: the checkpoint of size %d extends that of size %d.", result.New, result.Old)
	}
	return cmd
}

func parseCertified(file []byte) (*certified, error) {
	if r, err := receipt.Parse(file); err == nil {
		return &certified{r.Anchor(), r}, nil
	}
	anchor, err := receipt.ParseAnchor(file)
	return &certified{Anchor: anchor}, err
}

// read verifies two files, the whole of them if they are receipts.
func (c *comparison) read(g *trusted, paths []string) error {
	var both [2]*certified
	for i, path := range paths {
		var err error
		if both[i], err = readNamed(path, parseCertified); err != nil {
			return err
		}
	}
	for i, path := range paths {
		file := both[i]
		file.Lineage = file.Lineage.CompletedBy(both[1-i].Lineage)
		g.complete(&file.Lineage)
		var err error
		if file.receipt != nil {
			file.receipt.Lineage = file.Lineage
			_, err = g.trust.Verify(file.receipt)
		} else {
			_, err = g.trust.WithAnchor(file.Anchor)
		}
		if err != nil {
			return notValid(path, err)
		}
	}
	if c.id, c.trust, c.older, c.newer = g.ID(), g.trust, both[0], both[1]; c.older.Certificate.Size > c.newer.Certificate.Size {
		c.older, c.newer = c.newer, c.older
	}
	return nil
}

// compare returns the proof, checked. It may be nil if none is to be written.
func (a *app) compare(ctx context.Context, c *comparison) (proof *receipt.Consistency, err error) {
	older, newer := c.older.Certificate.Checkpoint, c.newer.Certificate.Checkpoint
	if err := audit.Compatible(c.id, c.older.Anchor, c.newer.Anchor); err != nil {
		return nil, err
	}
	if r := c.newer.receipt; r != nil && r.Position == older.Size-1 {
		if err := audit.Extends(c.id, c.older.Anchor, r); err != nil || c.out == "" {
			return nil, err
		}
	}
	switch {
	case older.Size == newer.Size:
		proof = &receipt.Consistency{Old: older.Size, New: newer.Size}
	case c.proofPath != "":
		proof, err = readNamed(c.proofPath, receipt.ParseConsistency)
		err = noVerdict(err)
	case c.ledger != "":
		export, openErr := audit.OpenUnder(c.ledger, c.trust)
		if openErr != nil {
			return nil, unopenedExport(openErr)
		}
		if err = cmp.Or(export.Admits(c.older.Anchor), export.Admits(c.newer.Anchor)); err == nil {
			proof, err = export.Consistency(older.Size, newer.Size)
		}
		err = keepFork(".", fromExport(err))
	case a.as == "":
		err = wrongCall("the checkpoints have sizes %d and %d, so a proof is needed: give --proof, --ledger or --as", older.Size, newer.Size)
	default:
		err = a.using(c.node, func(session *client.Client) (err error) {
			proof, err = audit.Join(ctx, c.id, audit.Through(session), c.older.Anchor, c.newer.Anchor)
			return keepFork(".", a.orFork(ctx, session, err, c.newer.Anchor, nil))
		})
	}
	if err != nil {
		return nil, err
	}
	return proof, unjoined(receipt.CheckConsistent(older, newer, proof))
}
