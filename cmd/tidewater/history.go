package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/member/evidence"
	"tidewater.example/tidewater/trade"
)

func (a *app) historyCommand(kind trade.Kind) *cobra.Command {
	cmd := &cobra.Command{Use: "history ID", Short: fmt.Sprintf("List the %v's events, each proved by a receipt", kind), Args: cobra.ExactArgs(1)}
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
			if err := writeReceipts(*folder, page.Events, joinThrough(ctx, c)); err != nil {
				return err
			}
		}
		return a.print(page, func(w io.Writer) {
			fmt.Fprintln(w, "POSITION\tTIME\tVERSION\tBY\tKEY\tEVENT")
			for _, e := range page.Events {
				fmt.Fprintf(w, "%d\t%v\t%d\t%s\t%d\t%s\n", e.Position, e.Time, e.Version, e.Member, e.Key, e.Description)
			}
			fmt.Fprintf(w, "%d of %d events, as of position %d. Each has a verified receipt.\n", len(page.Events), page.Total, page.Position)
			writeNext(w, "skip", onlyIf(page.Next > 0, strconv.FormatUint(page.Next, 10)))
		})
	})
}

func writeReceipts(folder string, events []client.Event, join evidence.Prover) error {
	if err := evidence.MakeReceiptFolder(folder); err != nil {
		return err
	}
	for _, e := range events {
		if err := renewReceipt(filepath.Join(folder, fmt.Sprint(e.Position, ".json")), e.Receipt, join); err != nil {
			return err
		}
	}
	return nil
}
