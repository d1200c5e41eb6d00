package main

import (
	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/member/audit"
)

func (a *app) exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Copy the ledger into a folder of C2SP tlog-tiles, or bring such a copy up to date",
		Long: `Copy the ledger into a folder of C2SP tlog-tiles, or bring such a copy up to date.

It checks every file in the folder, and fetches only what is new, missing or damaged, so run it again
after an interruption. It refuses a history that does not extend the one in the folder.`,
		Example: "  tidewater export --as net/auditors/auditor1 --out ledger/",
		Args:    cobra.NoArgs,
	}
	out := cmd.Flags().String("out", "", "the export's `folder`")
	node := cmd.Flags().String("node", "", "copy this `node`'s ledger (default: any)")
	newOnly := cmd.Flags().Bool("new-only", false, "add the new entries without checking the old, which is quicker on a large export")
	require(cmd, "out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return a.using(*node, func(c *client.Client) error {
			update, claim := audit.Update, "holds"
			if *newOnly {
				update, claim = audit.Extend, "was not checked, and should hold"
			}
			export, fetched, err := update(cmd.Context(), *out, c.Genesis().ID(), audit.Through(c), reportProgress("entries"))
			if err != nil {
				if old, openErr := audit.OpenUnder(*out, c.Order()); openErr == nil {
					err = a.orFork(cmd.Context(), c, err, old.Anchor, old)
				}
				return keepFork(*out, err)
			}
			at := export.Anchor.Certificate
			result := map[string]any{"size": at.Size, "root": at.Root, "fetched": fetched, "checked": !*newOnly}
			if len(export.GivenUp) > 0 {
				result["given_up"] = export.GivenUp
				progress("The folder could not prove entries %s, and no node has them. They are a gap until their files come back from a backup.", copies.Describe(export.GivenUp))
			}
			if gaps := export.Gaps(); len(gaps) > 0 {
				result["gaps"] = gaps
				return a.printf(result, "%s %s %d of %d entries (%d new), with root %v. It lacks entries %s, whose loss the members have accepted.",
					*out, claim, at.Size-copies.Entries(gaps), at.Size, fetched, at.Root, copies.Describe(gaps))
			}
			return a.printf(result, "%s %s %d entries (%d new), with root %v.", *out, claim, at.Size, fetched, at.Root)
		})
	}
	return cmd
}
