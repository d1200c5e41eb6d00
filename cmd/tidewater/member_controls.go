package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

const eventsHelp = "A list of events has names such as bill.transfer, or bill for all the events of bills, with commas between them.\nIt may also be all, or none."

// eventsFlag adds a flag that takes a list of events, and returns what reads it.
func eventsFlag(cmd *cobra.Command, name, usage string) func() governance.Events {
	list := cmd.Flags().StringSlice(name, nil, usage)
	return func() governance.Events {
		if slices.Equal(*list, []string{"none"}) {
			return nil
		}
		return slices.Compact(slices.Sorted(slices.Values(*list)))
	}
}

// limitsFlags adds --writes and --approves, and returns what reads them.
func limitsFlags(cmd *cobra.Command) func() (governance.Limits, error) {
	writes := eventsFlag(cmd, "writes", "the `events` that it may write, or file for approval (default: none)")
	approves := eventsFlag(cmd, "approves", "the `events` that it may approve (default: none)")
	return func() (governance.Limits, error) {
		if err := trade.CheckEvents(writes(), approves()); err != nil {
			return governance.Limits{}, wrongCall("%w", err)
		}
		return governance.Limits{Writes: writes(), Approves: approves()}, nil
	}
}

func parseKeyNumber(text string) (uint32, error) {
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, wrongCall("%q is not a key's number: see 'tidewater member key list'", text)
	}
	return uint32(number), nil
}

func (a *app) keyLimitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "limit NUMBER",
		Short:   "Say which events a writer key may write, and which it may approve",
		Long:    "Say which events a writer key may write, and which it may approve. This replaces both of its lists.\n\n" + eventsHelp,
		Example: "  tidewater member key limit 2 --writes bill,credit.present",
		Args:    cobra.ExactArgs(1),
	}
	limits, write := limitsFlags(cmd), a.governanceWrite(cmd, true)
	cmd.MarkFlagsOneRequired("writes", "approves")
	cmd.RunE = write.run(func(ctx context.Context, c *client.Client, args []string) (err error) {
		var key governance.KeyLimits
		if key.Key, err = parseKeyNumber(args[0]); err != nil {
			return err
		}
		if key.Limits, err = limits(); err != nil {
			return err
		}
		return write.changeControls(ctx, c, governance.ControlChange{Keys: []governance.KeyLimits{key}})
	})
	return cmd
}

func (a *app) controlsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "controls",
		Short: "Show what each of your keys may do, or say which events need a second key's approval",
		Long: "Show what each of your keys may do. With --needs-approval, replace the list of events that need a second key.\n" +
			"bill.transfer covers every event by which a holder gives away a bill, its title or its goods.\n\n" + eventsHelp,
		Example: "  tidewater member controls --needs-approval bill.transfer,credit.honour",
		Args:    cobra.NoArgs,
	}
	demanded := eventsFlag(cmd, "needs-approval", "the `events` that one key may only file, for another to approve")
	write := a.governanceWrite(cmd, true)
	change := write.run(func(ctx context.Context, c *client.Client, _ []string) error {
		return write.changeControls(ctx, c, governance.ControlChange{Controls: &governance.Controls{NeedsApproval: demanded()}})
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("needs-approval") {
			return change(cmd, args)
		}
		return a.connected(a.showControls)(cmd, args)
	}
	return cmd
}

func (w *governanceWrite) changeControls(ctx context.Context, c *client.Client, change governance.ControlChange) error {
	saved, err := w.keep(c.ChangeControls(ctx, w.ref, change))
	if err != nil {
		return err
	}
	return w.app.printf(map[string]any{"position": saved.Position}, "Saved at position %d: %s", saved.Position, change.Describe())
}

func (a *app) showControls(ctx context.Context, c *client.Client, _ []string) error {
	member, err := ownMember(ctx, c)
	if err != nil {
		return err
	}
	return a.print(member, func(w io.Writer) {
		fmt.Fprintln(w, "KEY\tWRITES\tAPPROVES")
		for _, key := range member.WriterKeys() {
			limits := key.Limits.Spelled()
			fmt.Fprintf(w, "%d%s\t%v\t%v\n", key.Number, onlyIf(key.Number == c.Profile().WriterKeyNumber, " (this profile's)"), limits.Writes, limits.Approves)
		}
		if member.Controls == nil {
			fmt.Fprintf(w, "%s has set no controls, so any one writer key can write any event.\n", member.Name)
			return
		}
		fmt.Fprintf(w, "Events that need a second key's approval: %v\n", member.Controls.NeedsApproval)
		fmt.Fprintln(w, "A new key may only read, until 'tidewater member key limit' lets it do more.")
	})
}
