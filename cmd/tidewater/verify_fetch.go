package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/audit"
	"tidewater.example/tidewater/internal/files"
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
			err = missingIsWrongCall(openErr)
		} else {
			r, err = export.Receipt(position)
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

// storeReceipt never loses a salt, which no node could give back.
func storeReceipt(path string, r *receipt.Receipt) error {
	if old, err := audit.ReadFile(path, receipt.Parse); err == nil && len(old.Salt) > 0 {
		if !bytes.Equal(old.Entry, r.Entry) {
			return wrongCall("%s holds the salt of the document at position %d: name another file", path, old.Position)
		}
		salted := *r
		salted.Salt = old.Salt
		r = &salted
	}
	return files.Replace(path, r.Marshal(), 0o600)
}

func (a *app) anchorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "anchor",
		Short: "Pin the newest checkpoint, for verify and audit to hold later evidence to",
		Long: `Pin the newest checkpoint, for verify and audit to hold later evidence to.

If the file holds an anchor already, the new one must be proved to extend it.`,
		Example: "  tidewater anchor --as net/auditors/auditor1 --out anchor.json",
		Args:    cobra.NoArgs,
	}
	out := cmd.Flags().String("out", "anchor.json", "the anchor's `file`")
	node := cmd.Flags().String("node", "", "ask this `node`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		old, err := readPinned(*out)
		if err != nil {
			return err
		}
		return a.using(*node, func(c *client.Client) error {
			id, source := c.Genesis().ID(), audit.Through(c)
			if old != nil {
				if _, err := old.Verify(id); err != nil {
					return fmt.Errorf("%s: %w", *out, err)
				}
				c.Observe(old.Certificate.Size - 1)
			}
			anchor, err := source.Newest(cmd.Context())
			if err == nil && old != nil {
				_, err = audit.Join(cmd.Context(), id, source, old, anchor)
			}
			if err != nil {
				return keepFork(filepath.Dir(*out), err)
			}
			if err := files.Replace(*out, anchor.Marshal(), 0o644); err != nil {
				return err
			}
			pinned := anchor.Certificate.Checkpoint
			return a.printf(pinned, "Pinned size %d, root %v, in %s.", pinned.Size, pinned.Root, *out)
		})
	}
	return cmd
}

// readPinned reads an anchor that is about to be replaced, and returns nil if there is none yet.
func readPinned(path string) (*receipt.Anchor, error) {
	if err := spareReceipt(path); err != nil {
		return nil, err
	}
	anchor, err := audit.ReadFile(path, receipt.ParseAnchor)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return anchor, err
}

// spareReceipt refuses an output path that holds a receipt, whose salt may be the only copy.
func spareReceipt(path string) error {
	if _, err := audit.ReadFile(path, receipt.Parse); err == nil {
		return wrongCall("%s holds a receipt, which would be lost: name another file", path)
	}
	return nil
}
