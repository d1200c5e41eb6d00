package main

import (
	"bytes"
	"context"
	"strconv"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/member/evidence"
	"tidewater.example/tidewater/receipt"
)

func (a *app) receiptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "receipt POSITION",
		Short: "Get a receipt for any position, under the newest certificate",
		Long: `Get a receipt for any position, under the newest certificate, from a node or an export.

The ledger doesn't hold a document's salt. To keep it, name the receipt that has it as --receipt:
that file is renewed in place, once the new certificate is proved to extend its own.`,
		Example: "  tidewater receipt 41 --as net/auditors/auditor1 --receipt r.json",
		Args:    cobra.ExactArgs(1),
	}
	genesis, flags := a.genesisFlag(cmd), cmd.Flags()
	out := flags.String("receipt", "", "write it to this `file`, not to standard output")
	node := flags.String("node", "", "ask this `node`")
	ledger := flags.String("ledger", "", "take it from the export in this `folder`, offline")
	cmd.MarkFlagsMutuallyExclusive("node", "ledger")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		position, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return wrongCall("%.40q is not a position", args[0])
		}
		if err := evidence.CheckReceiptPath(*out, ""); err != nil {
			return err
		}
		g, err := genesis()
		if err != nil {
			return err
		}
		deliver := func(r *receipt.Receipt, join evidence.Prover) error {
			proved, err := g.trust.Verify(r)
			if err != nil {
				return err
			}
			if *out == "" {
				return a.printf(r, "%s", bytes.TrimSpace(r.Marshal()))
			}
			if err := renewReceipt(*out, r, join); err != nil {
				return err
			}
			return a.printf(map[string]uint64{"position": position, "size": r.Certificate.Size}, "Position %d: %s\nThe receipt is in %s.", position, describeProved(proved), *out)
		}
		if *ledger == "" {
			return a.using(*node, func(c *client.Client) error {
				r, err := c.Receipt(cmd.Context(), position)
				if err != nil {
					return err
				}
				return deliver(r, joinThrough(cmd.Context(), c))
			})
		}
		export, err := audit.OpenUnder(*ledger, g.trust)
		if err != nil {
			return unopenedExport(err)
		}
		r, err := export.Receipt(position)
		if err != nil {
			return fromExport(err)
		}
		return deliver(r, func(older, _ *receipt.Anchor) error { return fromExport(export.Admits(older)) }) // The newer is the export's own.
	}
	return cmd
}

// joinThrough asks the nodes for the proofs.
func joinThrough(ctx context.Context, c *client.Client) evidence.Prover {
	return func(older, newer *receipt.Anchor) error {
		_, err := audit.Join(ctx, c.Genesis().ID(), audit.Through(c), older, newer)
		return err
	}
}
