package main

import (
	"bytes"
	"strconv"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/receipt"
)

func (a *app) receiptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "receipt POSITION",
		Short: "Get a receipt for any position, under the newest certificate",
		Long: `Get a receipt for any position, under the newest certificate, from a node or an export.

The ledger doesn't hold a document's salt. To keep it, name the receipt that has it as --receipt:
that file is renewed in place.`,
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
		if err := checkReceiptPath(*out, ""); err != nil {
			return err
		}
		g, err := genesis()
		if err != nil {
			return err
		}
		var r *receipt.Receipt
		if *ledger == "" {
			err = a.using(*node, func(c *client.Client) (err error) {
				r, err = c.Receipt(cmd.Context(), position)
				return err
			})
		} else if export, openErr := audit.Open(*ledger, g.ID()); openErr != nil {
			err = unopenedExport(openErr)
		} else {
			r, err = export.Receipt(position)
			err = fromExport(err)
		}
		if err != nil {
			return err
		}
		proved, err := receipt.Verify(r, g.ID())
		if err != nil {
			return err
		}
		if *out == "" {
			return a.printf(r, "%s", bytes.TrimSpace(r.Marshal()))
		}
		if err := storeReceipt(*out, r); err != nil {
			return err
		}
		return a.printf(map[string]uint64{"position": position, "size": r.Certificate.Size}, "Position %d: %s\nThe receipt is in %s.", position, describeProved(proved), *out)
	}
	return cmd
}
