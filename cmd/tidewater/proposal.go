package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

func (a *app) proposalCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "proposal ID",
		Short: "Show what a proposal does, who has voted, and how far it has got",
		Args:  cobra.ExactArgs(1),
	}
	wait := cmd.Flags().Bool("wait", false, "wait, for at most --timeout, until it is applied; exit 1 if it ends otherwise")
	cmd.RunE = a.connected(func(ctx context.Context, c *client.Client, args []string) error {
		if _, err := readProposal(ctx, c, args[0]); err != nil {
			return err
		}
		if *wait {
			if _, err := c.AwaitProposal(ctx, args[0], reportChanges(ctx, c)); err != nil {
				return err
			}
		}
		view, err := viewProposal(ctx, c, args[0])
		// Retired nodes learn of the handover a moment after the others, and the voters soon read a short history back.
		for until := time.Now().Add(5 * time.Second); err == nil && *wait && len(view.KeepRunning) > 0 && time.Now().Before(until); {
			time.Sleep(20 * time.Millisecond)
			view, err = viewProposal(ctx, c, args[0])
		}
		if err != nil {
			return err
		}
		if err := a.print(view, view.write); err != nil || !*wait || view.State == governance.Applied {
			return err
		}
		return fmt.Errorf("proposal %s ended as %s", view.ID, view.Outcome())
	})
	cmd.AddCommand(a.proposalListCommand(), a.withdrawProposalCommand())
	return cmd
}

// reportChanges returns a function that tells the user what a proposal waits for, whenever that changes.
func reportChanges(ctx context.Context, c *client.Client) func(*client.Proposal) {
	last := ""
	return func(p *client.Proposal) {
		waiting := fmt.Sprintf("votes: it has %d of %v", len(p.Yes), p.Needs)
		if p.State == governance.Passed {
			progress, err := c.Progress(ctx, p)
			if err != nil {
				return
			}
			waiting = progress.Waiting
		}
		if waiting != last {
			last = waiting
			progress("Waiting for %s.", waiting)
		}
	}
}

// readProposal takes an unknown id for a mistake, since people get ids only from saved proposals.
func readProposal(ctx context.Context, c *client.Client, id string) (*client.Proposal, error) {
	p, err := c.Proposal(ctx, client.Read{}, id)
	if failure, ok := errors.AsType[*client.Error](err); ok && failure.Rule == "unknown-proposal" {
		return nil, fmt.Errorf("%s: see 'tidewater proposal list'", failure.Reason)
	}
	return p, err
}

// proposalView is all that there is to show of a proposal.
type proposalView struct {
	*client.Proposal
	client.Progress
}

func viewProposal(ctx context.Context, c *client.Client, id string) (view proposalView, err error) {
	if view.Proposal, err = c.Proposal(ctx, client.Read{}, id); err == nil {
		view.Progress, err = c.Progress(ctx, view.Proposal)
	}
	return view, err
}

func (v proposalView) write(w io.Writer) {
	fmt.Fprintf(w, "Proposal %s, by %s, at position %d:\n", v.ID, v.Proposer, v.Position)
	writeItems(w, v.Does)
	if v.Note != "" {
		fmt.Fprintf(w, "Its proposer says: %q\n", v.Note)
	}
	if len(v.Consequences) > 0 {
		fmt.Fprintln(w, "If it passes:")
		writeItems(w, v.Consequences)
	}
	if v.BearsDishonestMember != nil {
		fmt.Fprintln(w, "Afterwards:", governance.DescribeProtection(v.Weakness))
	}
	fmt.Fprintln(w)
	v.writeStanding(w)
}

func (v proposalView) writeStanding(w io.Writer) {
	row := func(label string, items ...string) {
		if text := strings.Join(items, ", "); text != "" {
			fmt.Fprintf(w, "%s\t%s\n", label, text)
		}
	}
	row("State", v.Outcome())
	if v.State == governance.Open {
		row("Needs", fmt.Sprintf("%v, by %v", v.Needs, v.Deadline))
	}
	row(fmt.Sprintf("Yes (%d)", len(v.Yes)), v.Yes...)
	row(fmt.Sprintf("No (%d)", len(v.No)), v.No...)
	row("Yet to vote", v.Undecided...)
	row("Cannot pass now", v.Obstacle)
	if v.Obstacle == "" {
		row("Unsafe now", v.Objection)
	}
	for _, holdings := range v.Holdings {
		row("Unfinished", holdings)
	}
	for _, caution := range v.Cautions {
		row("Caution", caution)
	}
	row("Waits for", v.Waiting)
	row("Keep running", v.KeepRunning...)
	row("Safe to switch off", v.SafeToStop...)
	row("Retired, and may still run", v.Unheard...)
	row("Retired and off", slices.DeleteFunc(slices.Clone(v.Unreached), func(name string) bool { return slices.Contains(v.Unheard, name) })...)
}

func (a *app) proposalListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List proposals, the newest first", Args: cobra.NoArgs}
	open := cmd.Flags().Bool("open", false, "only those that still take votes")
	cmd.RunE = a.connected(func(ctx context.Context, c *client.Client, _ []string) error {
		proposals, err := c.Proposals(ctx, client.Read{})
		if err != nil {
			return err
		}
		proposals = slices.DeleteFunc(proposals, func(p *client.Proposal) bool { return *open && p.State != governance.Open })
		return a.print(map[string]any{"proposals": proposals}, func(w io.Writer) {
			fmt.Fprintln(w, "ID\tSTATE\tYES\tNO\tPROPOSER\tDOES")
			for _, p := range proposals {
				does := p.Does[0]
				if more := len(p.Does) - 1; more > 0 {
					does += fmt.Sprintf(", and %d more", more)
				}
				fmt.Fprintf(w, "%s\t%s\t%d/%d\t%d\t%s\t%s\n", p.ID, p.State, len(p.Yes), p.Needs.Yes, len(p.No), p.Proposer, does)
			}
		})
	})
	return cmd
}

func (a *app) withdrawProposalCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "withdraw ID", Short: "End an open proposal that you made", Args: cobra.ExactArgs(1)}
	write := a.governanceWrite(cmd, false)
	cmd.RunE = write.run(func(ctx context.Context, c *client.Client, args []string) error {
		p, err := readProposal(ctx, c, args[0])
		if err != nil {
			return err
		}
		saved, err := write.keep(c.Write(ctx, governance.Withdraw(p.Hash)))
		if err != nil {
			return err
		}
		return a.printf(map[string]any{"position": saved.Position}, "Saved at position %d: proposal %s is withdrawn.", saved.Position, p.ID)
	})
	return cmd
}
