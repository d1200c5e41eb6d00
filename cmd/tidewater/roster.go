package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

func (a *app) rosterCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "roster",
		Short: "Show the members, auditors, rules, and accepted platforms and code versions",
		Args:  cobra.NoArgs,
		RunE: a.connected(func(ctx context.Context, c *client.Client, _ []string) error {
			roster, err := c.Roster(ctx, client.Read{})
			if err != nil {
				return err
			}
			return a.print(roster, func(w io.Writer) { writeRoster(w, roster) })
		}),
	}
}

func writeRoster(w io.Writer, r *governance.Roster) {
	fmt.Fprintln(w, "NAME\tCLASS\tNODES")
	for _, m := range r.Members {
		var nodes []string
		for _, n := range r.NodesOf(m.Name) {
			nodes = append(nodes, n.Name)
		}
		fmt.Fprintf(w, "%s\t%s%s\t%s\n", m.Name, m.Class, onlyIf(m.Left, " (has left"+onlyIf(m.Successor != "", "; "+m.Successor+" acts for it")+")"), strings.Join(nodes, ", "))
	}
	for _, auditor := range r.Auditors {
		fmt.Fprintf(w, "%s\tauditor%s\t\n", auditor.Name, onlyIf(auditor.Left, " (has left)"))
	}
	fmt.Fprintln(w, "\nPROPOSAL\tRULE\tTODAY")
	for _, kind := range governance.Kinds {
		fmt.Fprintf(w, "%s\t%v\t%d of %d\n", kind, r.Rules[kind], r.Threshold(kind).Yes, len(r.Electorate()))
	}
	fmt.Fprintf(w, "\nLedger\t%v\nVersion of apply\t%d\n", r.Ledger, r.ApplyVersion)
	for _, code := range r.Codes {
		fmt.Fprintf(w, "Code version\t%s, which supports apply %d\n", code.Version, code.Apply)
	}
	for _, span := range r.Lost {
		fmt.Fprintf(w, "Accepted as lost\t%v\n", span)
	}
	for _, key := range r.Platforms {
		fmt.Fprintf(w, "Platform key\t%s\n", governance.KeyText(key))
	}
}
