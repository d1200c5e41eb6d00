package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

func (a *app) statusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the leader, and each node's role and progress",
		Long:  "Ask every node how it is, and count how many more voters may fail. The exit status is 3 if writes cannot commit.",
		Args:  cobra.NoArgs,
		RunE: a.connected(func(ctx context.Context, c *client.Client, _ []string) error {
			status, err := c.Status(ctx)
			if err != nil {
				return err
			}
			if err := a.print(status, func(w io.Writer) { writeStatus(w, status) }); err != nil || status.Margin >= 0 {
				return err
			}
			if status.Leader != "" {
				return exitError{exitNotNow, fmt.Errorf("%s leads but cannot commit, so writes wait", status.Leader)}
			}
			return exitError{exitNotNow, errors.New("no node in reach leads, so writes wait")}
		}),
	}
}

func writeStatus(w io.Writer, status *client.Status) {
	if status.Leader != "" {
		fmt.Fprintf(w, "%s leads, in term %d. %d entries are committed.\n%s\n", status.Leader, status.Term, status.Commit, marginText(status.Margin))
	}
	fmt.Fprintf(w, "%s\n%s\n\n", protectionText(status), historyText(status))
	fmt.Fprintln(w, "NODE\tOWNER\tROLE\tADDRESS\tCODE\tCOMMIT\tSTATE")
	for _, n := range status.Nodes {
		code, commit := "-", "-"
		if n.Up {
			code, commit = n.Code, fmt.Sprint(n.Commit)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", n.Name, n.Owner, n.Role, n.Address, code, commit, nodeState(n, status.Leader))
	}
	writeBuckets(w, status.Nodes)
	for _, n := range status.Nodes {
		writeCauses(w, n)
	}
	if halt := describeHalt(status); halt != "" {
		fmt.Fprintf(w, "\n%s\n", halt)
	}
	if i := slices.IndexFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Name == status.Leader }); i >= 0 && status.Nodes[i].Waiting != "" {
		fmt.Fprintf(w, "\nA change of nodes waits for: %s\n", status.Nodes[i].Waiting)
	}
}

func protectionText(status *client.Status) string {
	if status.ProtectionUnknown {
		return "It is not known whether the voters bear a dishonest member: " + status.Weakness + "."
	}
	return governance.DescribeProtection(status.Weakness)
}

// historyText does not let a node that is silent pass for one that holds nothing.
func historyText(status *client.Status) string {
	if !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Up }) {
		return "The copies of the history cannot be counted, since no node answers."
	}
	text := status.History.String()
	if uncounted := status.Uncounted(); len(uncounted) > 0 && len(status.History.Lost) > 0 {
		text += fmt.Sprintf(" Keep the data of %s: it cannot all be read, and may still hold them.", strings.Join(uncounted, ", "))
	}
	if status.History.Short() && slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return !n.Up && n.Role == string(governance.Voter) }) {
		text += " Voters that do not answer are not counted."
	}
	return text
}

func writeBuckets(w io.Writer, nodes []client.NodeStatus) {
	heading := "\nNODE\tBUCKET\tPACKS\tONLY THERE\tTO UPLOAD\tIN THE BUCKET\tON DISK\tKEEPS\n"
	megabytes := func(bytes int64) string { return fmt.Sprintf("%.1f MB", float64(bytes)/1e6) }
	for _, n := range nodes {
		b, state, keeps := n.Bucket, "up", "all"
		if b == nil {
			continue
		} else if !b.Up {
			state = "down"
		}
		if b.KeepBytes > 0 {
			keeps = megabytes(b.KeepBytes)
		}
		fmt.Fprintf(w, "%s%s\t%s\t%d\t%d\t%d\t%s\t%s\t%s\n", heading, n.Name, state, b.Packs, b.Remote, b.Waiting, megabytes(b.Bytes), megabytes(b.DiskBytes), keeps)
		heading = ""
	}
}

func marginText(margin int) string {
	switch {
	case margin < 0:
		return "Writes cannot commit."
	case margin == 0:
		return "One more failure would stop writes."
	}
	return fmt.Sprintf("Writes would go on if %d of the voters at work failed.", margin)
}

// writeCauses spells out what is wrong with a node that is meant to be at work.
func writeCauses(w io.Writer, n client.NodeStatus) {
	var details []string
	for _, cause := range n.Causes {
		details = append(details, cause.Detail)
	}
	if n.Mending {
		details = append(details, n.Trouble)
	}
	if n.Obstacle != "" && n.Up {
		details = append(details, n.Obstacle)
	}
	if len(details) > 0 && n.Role != string(governance.Retired) {
		fmt.Fprintf(w, "\n%s: %s.\n", n.Name, strings.Join(details, "; and "))
	}
}

func nodeState(n client.NodeStatus, leader string) string {
	retired := n.Role == string(governance.Retired)
	switch {
	case n.Ended:
		return n.Trouble
	case n.Mending:
		return "mending its stores from its peers; keep it running"
	case n.Unheard && !n.Signs:
		return "not heard, and may still run: " + n.Trouble
	case !n.Up && retired:
		return "off"
	case !n.Up && n.Signs:
		return "at work, but out of this client's reach: " + n.Trouble
	case !n.Up:
		return "down: " + n.Trouble
	case n.SafeToStop:
		return "safe to switch off"
	case n.Keep != "":
		return "keep it running: " + n.Keep
	case retired:
		return "up, and has yet to learn that it is retired"
	}
	state := []string{"up"}
	if n.Name == leader {
		state = []string{"leader"}
	}
	if !n.Confirmed {
		state = append(state, "not yet confirmed")
	} else if n.Role == string(governance.Voter) && !n.Signs {
		state = append(state, "cannot sign")
	}
	if join := n.Join; join != nil {
		state = append(state, fmt.Sprintf("%s %d%%, about %.0f s left", join.Phase, 100*join.Done/max(join.Total, 1), join.SecondsLeft))
	} else if !n.Whole {
		state = append(state, "lacks some history")
	}
	return strings.Join(state, ", ")
}
