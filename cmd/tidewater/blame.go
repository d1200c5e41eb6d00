package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/receipt"
)

var errNobodyCharged = errors.New("these files prove nothing against any one node. If they show a fork, add an export of each history with --ledger. " +
	"For a history that has no export, add a receipt for the last position that its certificate covers, from a node that still has it")

type blameResult struct {
	Charges []audit.Charge `json:"charges"`
	Proof   string         `json:"proof,omitempty"` // the folder of its receipts
	Caveat  string         `json:"caveat,omitempty"`
}

func (a *app) blameCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "blame [RECEIPT...]",
		Short: "Name the nodes that are at fault for a fork, offline",
		Long: `Name the nodes that are at fault for a fork, offline.

Give the rival receipts, and an export of each history. It looks for a node that has signed two things of which an
honest node signs at most one. With --out it saves the few receipts that prove this, and 'tidewater blame' checks those
without the exports. The exit status is 3 if it can name nobody.`,
		Example: "  tidewater blame ours.json theirs.json --ledger ours/ --ledger theirs/ --genesis genesis.json --out proof/",
	}
	genesis := a.genesisFlag(cmd)
	ledgers := cmd.Flags().StringArray("ledger", nil, "the `folder` of an export; give one for each history")
	out := cmd.Flags().String("out", "", "a new `folder` for the proof")
	cmd.RunE = func(_ *cobra.Command, paths []string) error {
		if len(paths)+len(*ledgers) < 2 {
			return wrongCall("it takes at least two receipts or exports")
		}
		g, err := genesis()
		if err != nil {
			return err
		}
		result, err := blame(g, paths, *ledgers)
		if err != nil {
			return err
		}
		if result.Proof = *out; *out != "" {
			if err := saveCharges(*out, result.Charges); err != nil {
				return err
			}
		}
		return a.print(result, result.write)
	}
	return cmd
}

func blame(g *trusted, paths, ledgers []string) (result blameResult, err error) {
	given, exports := make([]*receipt.Receipt, len(paths)), make([]*audit.Export, len(ledgers))
	for i, path := range paths {
		if given[i], err = readNamed(path, receipt.Parse); err != nil {
			return result, err
		}
		g.complete(&given[i].Lineage)
		if _, err := receipt.Verify(given[i], g.ID()); err != nil {
			return result, notValid(path, err)
		}
	}
	for i, dir := range ledgers {
		if exports[i], err = audit.OpenUnder(dir, g.trust); err != nil {
			return result, unopenedExport(err)
		}
	}
	evidence, trouble := audit.GatherEvidence(given, exports)
	if result.Charges, err = audit.Blame(g.ID(), evidence); err == nil && len(result.Charges) == 0 {
		err = exitError{exitNotNow, cmp.Or(trouble, errNobodyCharged)}
	}
	if !g.Roster().ProvesElections() {
		result.Caveat = "This ledger was founded before elections were proved. A vote with too low a mark counts against a node only if " +
			"the checkpoint that it forgot came after the first election entry that rests on the vote for version 4 of apply."
	}
	return result, err
}

func saveCharges(dir string, charges []audit.Charge) error {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return wrongCall("--out needs a new folder: %w", err)
	}
	var saved []*receipt.Receipt
	for _, charge := range charges {
		for _, r := range charge.Proof {
			if slices.Contains(saved, r) {
				continue
			}
			saved = append(saved, r)
			shared := *r
			shared.Salt = nil // it would let the proof's readers test guesses at a document
			if err := files.Replace(filepath.Join(dir, fmt.Sprintf("%d.json", len(saved))), shared.Marshal(), 0o644); err != nil {
				return err
			}
		}
	}
	return files.SyncDir(filepath.Dir(filepath.Clean(dir)))
}

func (r blameResult) write(w io.Writer) {
	for _, c := range r.Charges {
		fmt.Fprintf(w, "%s, owned by %s, is at fault: %s.\n", c.Node, c.Owner, c.Deed)
		if c.Unless != "" {
			fmt.Fprintf(w, "  It is cleared only if %s.\n", c.Unless)
		}
	}
	fmt.Fprintln(w, "A node does that if it lies, or if its machine was restored or cloned. An honest one can if it lost its disk or fetched a snapshot after the fork began.")
	if r.Caveat != "" {
		fmt.Fprintln(w, r.Caveat)
	}
	if r.Proof != "" {
		var lineages []receipt.Lineage
		for _, c := range r.Charges {
			for _, proof := range c.Proof {
				lineages = append(lineages, proof.Lineage)
			}
		}
		fmt.Fprintf(w, "Anyone can check this offline: tidewater blame %s/*.json %s\n", shellQuote(filepath.Clean(r.Proof)), trustFlags(lineages...))
	}
}
