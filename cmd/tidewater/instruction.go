package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/member/evidence"
	"tidewater.example/tidewater/trade"
)

func (a *app) instructionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "instruction",
		Short: "List, approve and cancel the writes that wait for a second key",
		Long:  "An instruction is a write that one of your keys has filed, because 'tidewater member controls' demands a second key's approval of it.",
	}
	cmd.AddCommand(a.instructionListCommand(), a.instructionShowCommand(), a.approveCommand(), a.historyCommand(trade.KindInstruction))
	cmd.AddCommand(a.plainCommands(trade.KindInstruction)...)
	return cmd
}

func (a *app) approveCommand() *cobra.Command {
	e := a.event(trade.OpApprove, "approve ID")
	e.filesFlag("approve only if the write commits to this document; repeat the flag for each file of a presentation or replacement")
	e.receiptsFlag()
	path := e.Flags().String("prepare", "", "save nothing, and write a draft to this `file`, for an approving key that is offline: see 'tidewater draft'")
	key := e.Flags().Uint32("key", 0, "the `number` of the key that will sign that draft")
	e.MarkFlagsRequiredTogether("prepare", "key")
	e.MarkFlagsMutuallyExclusive("prepare", "receipt")
	e.MarkFlagsMutuallyExclusive("prepare", "version")
	approve := e.RunE
	e.RunE = func(cmd *cobra.Command, args []string) error {
		if *path == "" {
			return approve(cmd, args)
		}
		_, unfit := evidence.ReadReplaced(*path, "a draft", client.ParseDraft)
		if err := cmp.Or(unfit, e.prepare(args)); err != nil {
			return err
		}
		return a.connected(func(ctx context.Context, c *client.Client, args []string) error {
			d, err := c.DraftApproval(ctx, args[0], *key, e.action.File)
			if err != nil {
				return err
			}
			return a.keepDraft(d, *path, "")
		})(cmd, args)
	}
	return e.Command
}

func (a *app) instructionListCommand() *cobra.Command {
	var query client.ListQuery
	cmd := &cobra.Command{Use: "list", Short: "List the writes that wait for approval", Args: cobra.NoArgs}
	return a.listing(cmd, &query, func(ctx context.Context, c *client.Client, read client.Read) (*client.ListPage, error) {
		return c.Instructions(ctx, read, query)
	})
}

func (a *app) instructionShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show ID", Short: "Show an instruction, and what its write would do", Args: cobra.ExactArgs(1)}
	return a.reading(cmd, func(ctx context.Context, c *client.Client, read client.Read, args []string) error {
		in, err := c.Instruction(ctx, read, args[0])
		if err != nil {
			return err
		}
		return a.print(in, func(w io.Writer) {
			fmt.Fprintf(w, "Instruction\t%s\nWrite\t%s\n", in.ID, in.Description)
			if in.Details.Ref == "" {
				fmt.Fprintf(w, "Builds on\tversion %d of %s\n", in.BuildsOn, in.Details.Document)
			}
			if in.Details.Op == trade.OpPutRecord {
				fmt.Fprintf(w, "Value\t%q\n", in.Details.Value)
			}
			fmt.Fprintf(w, "Filed\tby key %d, at %v\n", in.FiledBy, in.FiledAt)
			fmt.Fprintf(w, "State\t%v%s\n", in.State, onlyIf(in.State != trade.InstructionWaiting, fmt.Sprint(" by key ", in.EndedBy)))
			if in.FilerRevoked {
				fmt.Fprintf(w, "Warning\t%s\n", in.Warning())
			}
			writeVersion(w, &in.History, in.Position)
		})
	})
}
