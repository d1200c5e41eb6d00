package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/trade"
)

// reading gives a command the flags of every read, and runs it with a client, within --timeout.
func (a *app) reading(cmd *cobra.Command, run func(ctx context.Context, c *client.Client, read client.Read, args []string) error) *cobra.Command {
	var read client.Read
	cmd.Flags().BoolVar(&read.Stale, "stale", false, "take any node's answer that is not behind this profile's session")
	cmd.Flags().StringVar(&read.Node, "node", "", "the node to ask")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return a.using(read.Node, func(c *client.Client) error {
			ctx, cancel := a.bounded(cmd)
			defer cancel()
			return run(ctx, c, read, args)
		})
	}
	return cmd
}

func writeVersion(w io.Writer, h *trade.History, position uint64) {
	fmt.Fprintf(w, "Version\t%d; its last event is at position %d\nAs of\tposition %d\n", h.Version, h.ChangedAt, position)
}

func writeNext(w io.Writer, flag, next string) {
	if next != "" {
		fmt.Fprintf(w, "For the next page, add --%s=%s\n", flag, shellQuote(next))
	}
}

// listCommand lists one kind of document or, for kind 0, all.
func (a *app) listCommand(kind trade.Kind) *cobra.Command {
	query := client.ListQuery{List: trade.Held, Kind: kind}
	cmd := &cobra.Command{Use: "list", Args: cobra.NoArgs, Short: map[trade.Kind]string{
		0:                "List the bills that you hold and your open credits, or all that awaits you",
		trade.KindBill:   "List the bills that you hold, or the surrenders that await you",
		trade.KindCredit: "List the open credits to which you are a party, or the credits and drawings that await you",
	}[kind]}
	awaiting := cmd.Flags().Bool("awaiting", false, "list what waits for you to act")
	cmd.Flags().StringVar(&query.Member, "member", "", "whose list (default: yours)")
	cmd.Flags().IntVar(&query.Limit, "limit", 100, "the most items to show, up to 1000")
	cmd.Flags().StringVar(&query.After, "after", "", "the `cursor` that the page before gave")
	return a.reading(cmd, func(ctx context.Context, c *client.Client, read client.Read, _ []string) error {
		if c.Profile().Auditor && query.Member == "" {
			return wrongCall("an auditor holds nothing: say whose list with --member")
		}
		if *awaiting {
			query.List = trade.Awaiting
		}
		page, err := c.List(ctx, read, query)
		if err != nil {
			return err
		}
		return a.print(page, func(w io.Writer) {
			for _, item := range page.Items {
				fmt.Fprintln(w, item.Summary)
			}
			fmt.Fprintf(w, "%d listed, as of position %d.\n", len(page.Items), page.Position)
			writeNext(w, "after", page.Next)
		})
	})
}

func (a *app) historyCommand(kind trade.Kind) *cobra.Command {
	cmd := &cobra.Command{Use: "history ID", Short: fmt.Sprintf("List a %v's events, each proved by a receipt", kind), Args: cobra.ExactArgs(1)}
	if kind == trade.KindRecord {
		cmd.Use = "history KEY"
	}
	skip := cmd.Flags().Uint64("skip", 0, "leave out this many of the oldest events")
	limit := cmd.Flags().Int("limit", 100, "the most events to show, up to 1000")
	folder := cmd.Flags().String("receipts", "", "write each receipt to POSITION.json in this `folder`")
	return a.reading(cmd, func(ctx context.Context, c *client.Client, read client.Read, args []string) error {
		page, err := c.History(ctx, read, kind, args[0], *skip, *limit)
		if err != nil {
			return err
		}
		if *folder != "" {
			if err := writeReceipts(*folder, page.Events); err != nil {
				return err
			}
		}
		return a.print(page, func(w io.Writer) {
			fmt.Fprintln(w, "POSITION\tTIME\tVERSION\tBY\tEVENT")
			for _, e := range page.Events {
				fmt.Fprintf(w, "%d\t%v\t%d\t%s\t%s\n", e.Position, e.Time, e.Version, e.Member, e.Description)
			}
			fmt.Fprintf(w, "%d of %d events, as of position %d. Each has a verified receipt.\n", len(page.Events), page.Total, page.Position)
			writeNext(w, "skip", onlyIf(page.Next > 0, strconv.FormatUint(page.Next, 10)))
		})
	})
}

func writeReceipts(folder string, events []client.Event) error {
	if err := files.MakeDir(folder); err != nil {
		return err
	}
	for _, e := range events {
		if err := storeReceipt(filepath.Join(folder, fmt.Sprint(e.Position, ".json")), e.Receipt); err != nil {
			return err
		}
	}
	return nil
}
