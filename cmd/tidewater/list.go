package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

// listCommand lists one kind of document or, for kind 0, all.
func (a *app) listCommand(kind trade.Kind) *cobra.Command {
	query := client.ListQuery{List: trade.Held, Kind: kind, WithDrawings: true}
	cmd := &cobra.Command{Use: "list", Args: cobra.NoArgs, Short: map[trade.Kind]string{
		0:                "List the bills that you hold and your open credits, or all that awaits you",
		trade.KindBill:   "List the bills that you hold, or the offers and surrenders that await you",
		trade.KindCredit: "List the open credits to which you are a party, or the credits and drawings that await you",
	}[kind]}
	awaiting := cmd.Flags().Bool("awaiting", false, "list what waits for you to act")
	issued := false
	if kind != trade.KindCredit {
		cmd.Flags().BoolVar(&issued, "issued", false, "list the bills that you have issued, in every state")
		cmd.MarkFlagsMutuallyExclusive("awaiting", "issued")
	}
	due := false
	if kind == 0 {
		cmd.Flags().BoolVar(&due, "due", false, "list all that waits for you, with what is due first: approvals, offers that you must pay, and drawings")
		cmd.MarkFlagsMutuallyExclusive("awaiting", "issued", "due")
	}
	return a.listing(cmd, &query, func(ctx context.Context, c *client.Client, read client.Read) (*client.ListPage, error) {
		if due && query.Member != "" {
			return nil, wrongCall("--due lists only your own work, so leave out --member")
		} else if due {
			return c.Due(ctx, read, client.DueQuery{After: query.After, Limit: query.Limit})
		}
		if issued {
			return c.Issued(ctx, read, query)
		}
		if *awaiting {
			query.List = trade.Awaiting
		}
		return c.List(ctx, read, query)
	})
}

// listing gives a command the flags that fill in a query for one page, and has it print what list reads.
func (a *app) listing(cmd *cobra.Command, query *client.ListQuery, list func(context.Context, *client.Client, client.Read) (*client.ListPage, error)) *cobra.Command {
	cmd.Flags().StringVar(&query.Member, "member", "", "whose list (default: yours)")
	cmd.Flags().IntVar(&query.Limit, "limit", 100, "the most items to show, up to 1000")
	cmd.Flags().StringVar(&query.After, "after", "", "the `cursor` that the page before gave")
	return a.reading(cmd, func(ctx context.Context, c *client.Client, read client.Read, _ []string) error {
		if c.Profile().Auditor && query.Member == "" {
			return wrongCall("an auditor holds nothing: say whose list with --member")
		}
		page, err := list(ctx, c, read)
		if err != nil {
			return err
		}
		return a.print(page, func(w io.Writer) {
			for _, item := range page.Items {
				fmt.Fprintln(w, onlyIf(item.Duty != "", item.Duty+": ")+item.Summary+onlyIf(len(item.For) > 0, " (in the name of "+strings.Join(item.For, " and ")+")"))
			}
			fmt.Fprintf(w, "%d listed, as of position %d.\n", len(page.Items), page.Position)
			for _, duty := range page.Duties {
				fmt.Fprintf(w, "%8d  %s\n", duty.Count, duty.Duty)
			}
			fmt.Fprint(w, onlyIf(page.Omits != "", "Not listed: "+page.Omits+".\n"))
			writeNext(w, "after", page.Next)
		})
	})
}
