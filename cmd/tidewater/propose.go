package main

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

// actionMaker turns a command's flags and arguments into an action.
type actionMaker func(from basis, args []string) (governance.Action, error)

// basis gives an action what its flags leave open.
type basis struct {
	roster *governance.Roster
	// earlier is the action that has used the command's reference, if any. It comes before the roster, which may
	// have changed since, because a repeat must be the same write.
	earlier *governance.Action
}

func (a *app) proposeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "propose",
		Short: "Propose a change for the members to vote on",
		Long:  "Propose a change. Proposing is not voting: the proposer votes like any other member.",
	}
	for _, kind := range []func() (*cobra.Command, actionMaker){
		proposeNodes, proposeMember, proposeAuditor, proposeRules, proposePlatform, proposeCode, proposeLoss, proposeTime, proposeFile,
	} {
		cmd.AddCommand(a.proposing(kind()))
	}
	return cmd
}

// proposing gives a command all that proposals have in common.
func (a *app) proposing(cmd *cobra.Command, makeAction actionMaker) *cobra.Command {
	note := cmd.Flags().String("note", "", "your reason, in one line, which every member and auditor can read")
	dryRun := cmd.Flags().Bool("dry-run", false, "check and show what it would do, and propose nothing")
	write := a.governanceWrite(cmd, true)
	cmd.RunE = write.run(func(ctx context.Context, c *client.Client, args []string) error {
		read, err := c.Get(ctx, client.Read{}, governance.RosterKey)
		if err != nil {
			return err
		}
		roster, err := governance.DecodeRoster(read.Values[0])
		if err != nil {
			return err
		}
		from := basis{roster: roster}
		if cmd.Flags().Changed("ref") {
			if from.earlier, err = proposedUnder(ctx, c, write.ref); err != nil {
				return err
			}
		}
		action, err := makeAction(from, args)
		if err != nil {
			return unreadableIsWrongCall(err)
		}
		if err := a.tieTo(governance.MarshalFile(action)); err != nil {
			return err
		}
		if len(action.Kinds()) == 0 {
			return wrongCall("say what to change: see '%s --help'", cmd.CommandPath())
		}
		proved, err := provedCards(ctx, c, action)
		if err != nil {
			return err
		}
		effects, needs := action.Describe(), roster.Needs(action)
		weakness := roster.WeaknessAfter(roster)
		if after, err := roster.PreviewProposal(action, read.Position+1, proved...); err == nil {
			weakness = roster.WeaknessAfter(after)
			holdings, _ := c.Holdings(ctx, action) // voters are shown them too, so a proposal need not wait for them
			effects = slices.Concat(effects, roster.Consequences(after), holdings)
		} else if *dryRun || !cmd.Flags().Changed("ref") {
			// With a reference this may be a repeat of a proposal that has passed since, so the ledger must judge.
			return fmt.Errorf("nothing was proposed, because it could not pass: %w", err)
		}
		if *dryRun {
			return a.print(map[string]any{"action": action, "effects": effects, "needs": needs, "bears_dishonest_member": weakness == ""}, func(w io.Writer) {
				writeItems(w, effects)
				fmt.Fprintln(w, "Afterwards:", governance.DescribeProtection(weakness))
				fmt.Fprintf(w, "It would need %v. Nothing was proposed.\n", needs)
			})
		}
		id, saved, err := c.Propose(ctx, write.ref, governance.Motion{Action: action, Note: *note})
		if _, err := write.keep(saved, err); err != nil {
			return err
		}
		return a.print(map[string]any{"proposal": id, "position": saved.Position, "effects": effects, "needs": needs, "bears_dishonest_member": weakness == ""}, func(w io.Writer) {
			fmt.Fprintf(w, "Proposal %s is saved at position %d:\n", id, saved.Position)
			writeItems(w, effects)
			fmt.Fprintln(w, "Afterwards:", governance.DescribeProtection(weakness))
			fmt.Fprintf(w, "It needs %v. Each member, you too, votes with:\n\n  tidewater vote %s yes\n", needs, id)
		})
	})
	return cmd
}

// provedCards returns those of an action's cards that bring no proof, and need none. A proposal shows its cards so.
func provedCards(ctx context.Context, c *client.Client, action governance.Action) (proved []governance.Card, err error) {
	for _, card := range slices.DeleteFunc(action.Cards(), governance.Card.HasProof) {
		rows, err := c.Get(ctx, client.Read{}, card.ProvedKey())
		if err != nil {
			return nil, err
		}
		if rows.Values[0] != nil {
			proved = append(proved, card)
		}
	}
	return proved, nil
}

// proposedUnder returns the action that the member has proposed under a reference, or nil.
func proposedUnder(ctx context.Context, c *client.Client, ref string) (*governance.Action, error) {
	p, err := c.ProposalUnder(ctx, ref)
	if client.ResultOf(err) == client.Refused {
		return nil, nil // a member that has left may not read everything, but may still repeat a write
	}
	if p == nil {
		return nil, err
	}
	return &p.Action, nil
}

// rule returns the rule that flags edit.
func (b basis) rule(kind governance.Kind) governance.Rule {
	if b.earlier != nil {
		if rule, ok := b.earlier.Rules[kind]; ok {
			return rule
		}
	}
	return b.roster.Rules[kind]
}

// retiring returns the nodes that must retire if these members leave, and then the others that are named.
func (b basis) retiring(members, others []string) (names []string) {
	if b.earlier != nil {
		return b.earlier.Nodes.Retire
	}
	for _, member := range members {
		for _, node := range b.roster.NodesOf(member) {
			if node.Role == governance.Observer || b.roster.Intended().Has(node.Name) {
				names = append(names, node.Name)
			}
		}
	}
	return append(names, slices.DeleteFunc(others, func(name string) bool { return slices.Contains(names, name) })...)
}
