package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
)

func (a *app) voteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vote ID yes|no",
		Short: "Vote on a proposal, with your governance key",
		Long:  "Vote on a proposal. A vote cannot be changed, so read 'tidewater proposal ID' first. Sending it again is safe.",
		Args: cobra.MatchAll(cobra.ExactArgs(2), func(_ *cobra.Command, args []string) error {
			if args[1] != "yes" && args[1] != "no" {
				return fmt.Errorf("a vote is yes or no, not %q", args[1])
			}
			return nil
		}),
	}
	anyway := cmd.Flags().Bool("anyway", false, "vote yes without asking the nodes first; the leader still declines a deciding vote that would stop the ledger")
	write := a.governanceWrite(cmd, false)
	cmd.RunE = write.run(func(ctx context.Context, c *client.Client, args []string) error {
		p, err := readProposal(ctx, c, args[0])
		if err != nil {
			return err
		}
		var risks client.Progress
		judged := false
		if args[1] == "yes" && !*anyway {
			// This is the guard's own judgement. To ask again would wait once more for each silent node.
			risks, err = c.Progress(ctx, p)
			judged = err == nil
		}
		var briefing strings.Builder
		writeItems(&briefing, slices.Concat(p.Does, p.Consequences, risks.Holdings, risks.Cautions))
		progress("%s votes %s on proposal %s, by %s:\n%s", c.Profile().Name, args[1], p.ID, p.Proposer, strings.TrimRight(briefing.String(), "\n"))
		cast := c.Vote
		if *anyway || judged && risks.Objection == "" {
			cast = c.VoteAnyway
		}
		saved, err := write.keep(cast(ctx, p.ID, args[1] == "yes"))
		if err != nil {
			return err
		}
		result, said := map[string]any{"position": saved.Position, "proposal": p.ID, "duplicate": saved.Duplicate}, "Saved at position %d.\n"
		if saved.Duplicate {
			said = "This vote was already saved, at position %d, and counts only once.\n"
		}
		// The vote is saved, so failing to read its effect is no failure of the command.
		view := proposalView{Progress: risks}
		if view.Proposal, err = c.Proposal(ctx, client.Read{}, p.ID); err == nil && (!judged || view.State != p.State) {
			view.Progress, err = c.Progress(ctx, view.Proposal)
		}
		if err == nil {
			result["state"] = view.State
		}
		return a.print(result, func(w io.Writer) {
			if fmt.Fprintf(w, said, saved.Position); err == nil {
				view.writeStanding(w)
			}
		})
	})
	return cmd
}
