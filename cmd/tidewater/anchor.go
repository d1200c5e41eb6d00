package main

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/member/evidence"
	"tidewater.example/tidewater/receipt"
)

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
				if err := checkPinned(c, *out, old); err != nil && !errors.Is(err, receipt.ErrNeedsReceipt) { // Join settles that.
					return err
				}
				c.Observe(old.Certificate.Size - 1)
			}
			anchor, err := source.Newest(cmd.Context())
			if err == nil && old != nil {
				_, err = audit.Join(cmd.Context(), id, source, old, anchor)
			}
			if err != nil {
				return keepFork(filepath.Dir(*out), a.orFork(cmd.Context(), c, err, old, nil))
			}
			if err := pin(*out, old, anchor); err != nil {
				return err
			}
			pinned := anchor.Certificate.Checkpoint
			return a.printf(pinned, "Pinned size %d, root %v, in %s.", pinned.Size, pinned.Root, *out)
		})
	}
	return cmd
}

// checkPinned verifies an anchor from a file, under the recovery orders that a client has.
func checkPinned(c *client.Client, path string, pinned *receipt.Anchor) error {
	trust := c.Order()
	pinned.Lineage = pinned.Lineage.CompletedBy(trust.Lineage())
	if _, err := trust.WithAnchor(pinned); errors.Is(err, receipt.ErrVoid) {
		return fmt.Errorf("move %s aside as evidence, and pin a new anchor: %w", path, err)
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// readPinned reads an anchor that is about to be replaced, and returns nil if there is none yet.
func readPinned(path string) (*receipt.Anchor, error) {
	if err := checkNotOfExport(path); err != nil {
		return nil, err
	}
	return evidence.ReadReplaced(path, "an anchor", func(file []byte) (*receipt.Anchor, error) {
		if _, err := receipt.Parse(file); err == nil { // which ParseAnchor takes too
			return nil, errors.New("it is a receipt")
		}
		return receipt.ParseAnchor(file)
	})
}

// pin replaces an anchor by one that is proved to extend old. It reads the file again, since anything may have taken its place.
func pin(path string, old, anchor *receipt.Anchor) error {
	name, err := evidence.Lock(path, 0o644)
	if err != nil {
		return err
	}
	defer name.Unlock()
	present, err := readPinned(path)
	if err != nil {
		return err
	}
	is := func(a *receipt.Anchor) bool {
		return a != nil && present.Certificate != nil && a.Certificate.Root == present.Certificate.Root
	}
	if present != nil && !is(old) && !is(anchor) {
		return exitError{exitNotNow, fmt.Errorf("another program has changed %s, so it stays as it is: run this again, to go on from that anchor", path)}
	}
	return name.Replace(anchor.Marshal())
}

// checkNotOfExport keeps an export's anchor from being moved past its entries, where it would prove none of them.
func checkNotOfExport(path string) error {
	for _, name := range files.NamesOf(path) {
		if dir := filepath.Dir(name); filepath.Base(name) == audit.AnchorFile && audit.HoldsExport(dir) {
			return wrongCall("%s is an export, and only 'tidewater export' may move its %s: name another place", dir, audit.AnchorFile)
		}
	}
	return nil
}
