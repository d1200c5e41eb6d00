package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

func (a *app) searchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "search",
		Short: "Find your bills and credits by customer, part of a number, state and date, and count them",
		Long: `Find the bills and credits that have been in your feed, with the last to reach you first.

It reads your book, a cache in the folder "book" of your profile, after bringing it up to date from the feed. So a profile's
first search takes as long as reading its feed, and --timeout bounds only each call to a node.

A document in which you have no part now is in the state "elsewhere", and is shown as you last saw it.`,
		Example: "  tidewater search --as net/members/bank1 --customer acme-17 --state active",
		Args:    cobra.NoArgs,
	}
	var query client.SearchQuery
	var read client.Read
	flags := cmd.Flags()
	flags.StringVar(&query.Customer, "customer", "", "your customer's `reference`, or MEMBER:CUSTOMER")
	flags.StringVar(&query.Number, "number", "", "a `part` of the number")
	flags.StringVar(&query.State, "state", "", "one of "+strings.Join(client.SearchStates(), ", "))
	kind := flags.String("kind", "", "bill or credit")
	since := flags.String("since", "", "the first `day` on which it was issued or reached you: YYYY-MM-DD in UTC, or an RFC 3339 time")
	until := flags.String("until", "", "the last such `day`")
	flags.IntVar(&query.Limit, "limit", 100, "the most items to show, up to 1000")
	flags.StringVar(&query.After, "after", "", "the `cursor` that the page before gave")
	readFlags(cmd, &read)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if query.Kind = map[string]trade.Kind{"bill": trade.KindBill, "credit": trade.KindCredit}[*kind]; query.Kind == 0 && *kind != "" {
			return wrongCall("--kind is bill or credit, not %.40q", *kind)
		}
		if err := query.SetPeriod(*since, *until); err != nil {
			return err
		}
		query.Progress = func(reached, target uint64) {
			progress("Filling the book from the feed: position %d of %d.", reached, target)
		}
		return a.using(read.Node, func(c *client.Client) error {
			page, err := c.Search(cmd.Context(), read, query)
			if err != nil {
				return err
			}
			return a.print(page, func(w io.Writer) { writeMatches(w, page) })
		})
	}
	return cmd
}

func writeMatches(w io.Writer, page *client.SearchPage) {
	for _, m := range page.Items {
		fmt.Fprintf(w, "%s  %s\n", time.UnixMilli(int64(m.Entered)).UTC().Format(time.DateOnly), m.Summary)
	}
	fmt.Fprintf(w, "%d listed of %d found, as of position %d.\n", len(page.Items), page.Total, page.Position)
	for _, count := range page.Counts {
		fmt.Fprintf(w, "%8d  %s\n", count.Count, count.State)
	}
	if page.Unreadable > 0 {
		fmt.Fprintf(w, "%d more may match, but are sealed, and this profile could not read them. Ask a party to grant their keys.\n", page.Unreadable)
	}
	for _, lost := range page.Lost {
		fmt.Fprintf(w, "The members have accepted the loss of %v, so what happened there is missing.\n", lost)
	}
	writeNext(w, "after", page.Next)
}
