package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
)

// upTimeout is how long a network gets to come up, unless --timeout is given.
const upTimeout = time.Minute

// upVoters is the smallest set that goes on through three failures, and that no one member can fork.
const upVoters = 8

func (a *app) upCommand() *cobra.Command {
	options := localnet.Options{Detach: true}
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Create a network on this machine, or start its stopped nodes",
		Long: `Create a whole consortium on this machine, with a process for each node, or start the stopped
nodes of one that exists. It returns once writes commit, and the nodes run until 'tidewater down'.`,
		Args: cobra.NoArgs,
	}
	dir := networkFlag(cmd)
	cmd.Flags().IntVar(&options.Nodes, "nodes", upVoters, "voters in a new network; with fewer members than that, the default is the largest even number of them")
	cmd.Flags().IntVar(&options.Members, "members", localnet.DefaultMembers, "members of a new network")
	inClear := clearFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		open, isNew := localnet.Open, !localnet.Exists(*dir)
		if options.Sealed = !*inClear; isNew {
			if !cmd.Flags().Changed("nodes") {
				options.Nodes = max(min(upVoters, options.Members-options.Members%2), governance.MinVoters)
			}
			if err := localnet.CheckSize(options.Members, options.Nodes); err != nil {
				return wrongCall("%w", err)
			}
			open = localnet.Create
			progress("Founding a ledger with %d members and %d nodes.", options.Members, options.Nodes)
		}
		network, err := open(*dir, options)
		if err != nil {
			return err
		}
		if weakness := network.Genesis.Charter.Weakness(); isNew && weakness != "" {
			progress("%s So one member could fork this ledger. An even number of nodes, no more than there are members, prevents that.", governance.DescribeProtection(weakness))
		}
		if founded := len(network.Genesis.FirstSet().Voters); cmd.Flags().Changed("nodes") && options.Nodes != founded {
			progress("%s was founded with %d nodes, and only a vote changes them: see 'tidewater node add --help'.", *dir, founded)
		}
		if *inClear && network.Genesis.Charter.Sealed {
			return wrongCall("%s was founded as a sealed ledger, and stays one: for a clear one, name another --dir", *dir)
		}
		if !cmd.Flags().Changed("timeout") {
			a.timeout = upTimeout
		}
		ctx, cancel := a.bounded(cmd)
		defer cancel()
		if err := network.Up(ctx); err != nil {
			return fmt.Errorf("the network in %s did not come up (stop its nodes with 'tidewater down'): %w", *dir, err)
		}
		return a.printUp(ctx, network, *dir)
	}
	return cmd
}

func (a *app) printUp(ctx context.Context, network *localnet.Network, dir string) error {
	leader, err := network.Leader(ctx)
	if err != nil {
		return err
	}
	nodes, members := running(network), network.Members()
	result := map[string]any{"ledger": network.Genesis.ID(), "leader": leader, "nodes": nodes, "members": members}
	return a.print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Writes commit. %d nodes are running, and %s leads.\n", len(nodes), leader)
		fmt.Fprintf(w, "Members: %s\n\n", strings.Join(members, ", "))
		fmt.Fprintf(w, "  tidewater status --as %s\n", filepath.Join(dir, "members", members[0]))
		fmt.Fprintf(w, "  tidewater down --dir %s\n", dir)
	})
}

func (a *app) downCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "down", Short: "Stop a local network's nodes, and keep their data", Args: cobra.NoArgs}
	dir := networkFlag(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		network, err := localnet.Open(*dir, localnet.Options{})
		if err != nil {
			return err
		}
		stopped := running(network)
		if err := network.Down(); err != nil {
			return err
		}
		return a.printf(map[string]any{"stopped": stopped}, "Stopped %d nodes. 'tidewater up --dir %s' starts them again.", len(stopped), *dir)
	}
	return cmd
}

func running(network *localnet.Network) []string {
	return slices.DeleteFunc(network.Nodes(), func(name string) bool { return !network.Running(name) })
}
