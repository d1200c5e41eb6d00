package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"tidewater.example/tidewater/internal/node"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/member/founding"
	"tidewater.example/tidewater/internal/node/nodedir"
)

func (a *app) nodeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "node", Short: "Make, run and move nodes"}
	cmd.AddCommand(asDaemon(a.nodeRunCommand()), a.nodeAddCommand(), a.nodeCreateCommand(), a.nodeSignCommand(), a.nodeMoveCommand(), a.nodeShunCommand(), a.nodeFillCommand(), a.nodeVouchCommand())
	return cmd
}

func (a *app) nodeAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME",
		Short: "Make and start one more node in a local network",
		Long:  "Make a node's keys and report, sign them as its owner, and start it. It waits until a vote admits it.",
		Args:  cobra.ExactArgs(1),
	}
	dir := networkFlag(cmd)
	owner := cmd.Flags().String("owner", "", "the `member` that owns it")
	address := cmd.Flags().String("address", "", "its `host:port`, such as that of a stopped node that it replaces (default a free port)")
	require(cmd, "owner")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		name := args[0]
		network, err := localnet.Open(*dir, localnet.Options{Detach: true})
		if err != nil {
			return err
		}
		admission, err := network.AddNode(name, *owner, *address)
		if err != nil {
			return err
		}
		if err := network.Advertise(); err != nil {
			return err
		}
		if err := network.Start(name); err != nil {
			return err
		}
		folder := filepath.Join(*dir, "nodes", name)
		return a.printf(map[string]string{"node": name, "address": admission.Address, "dir": folder},
			"Started %s at %s. It takes no part until the members vote for it:\n\n  tidewater propose nodes --add %s --as %s",
			name, admission.Address, folder, filepath.Join(*dir, "members", *owner))
	}
	return cmd
}

func (a *app) nodeCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create FOLDER",
		Short: "Make a node's keys, settings and card, on the machine that will run it",
		Args:  cobra.ExactArgs(1),
	}
	var settings nodedir.Settings
	flags := cmd.Flags()
	flags.StringVar(&settings.Name, "name", "", "the node's name, which no node has had before")
	flags.StringVar(&settings.Owner, "owner", "", "the `member` that owns it")
	address := flags.String("address", "", "the `host:port` at which others reach it")
	flags.StringVar(&settings.Listen, "listen", "", "the `address` to listen on (default the port of --address, on every interface)")
	flags.StringVar(&settings.Metrics, "metrics", "", "the `address` for metrics and health checks over HTTP")
	platform := flags.String("platform", "", "the test platform's `folder`, outside the node's and never restored with it; made if it is new")
	require(cmd, "name", "owner", "address", "platform")
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		if err := governance.CheckDialable(*address); err != nil {
			return wrongCall("--address: %w", err)
		}
		if settings.Listen == "" {
			_, port, _ := net.SplitHostPort(*address)
			settings.Listen = ":" + port
		}
		dir, err := filepath.Abs(args[0])
		if err != nil {
			return err
		}
		if settings.Platform, err = filepath.Abs(*platform); err != nil {
			return err
		}
		if within, _ := filepath.Rel(dir, settings.Platform); filepath.IsLocal(within) {
			return wrongCall("--platform must be outside the node's folder: its counter is what shows that the folder was restored")
		}
		if _, err := founding.NewNode(dir, settings, *address); err != nil {
			return err
		}
		return a.printCard(args[0], "To found a ledger, it goes into 'tidewater found charter'. To join one, its owner runs 'tidewater node sign' on it.")
	}
	return cmd
}

func (a *app) nodeSignCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "sign CARD",
		Short: "Sign the card of your new node, so that it can be proposed",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			owner, err := a.loadProfile()
			if err != nil {
				return err
			}
			genesis, err := governance.ReadGenesis(filepath.Join(owner.Dir, client.GenesisFile))
			if err != nil {
				return err
			}
			card, err := founding.SignNode(args[0], owner, genesis.ID())
			if err != nil {
				return err
			}
			path := founding.CardPath(args[0])
			return a.printf(map[string]string{"card": path}, "Signed node %s, at %s. Any member can now run:\n\n  tidewater propose nodes --add %s\n\nFor a recovery, send the card to the member that plans it instead.",
				card.Node.Report.Node, card.Node.Address, path)
		},
	}
}

func (a *app) nodeMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move NAME HOST:PORT",
		Short: "Record a new address for one of your nodes; no vote is needed",
		Long:  "Record a new address for a node. If its port changes too, set \"listen\" in its node.json and restart it.",
		Args:  cobra.ExactArgs(2),
	}
	write := a.governanceWrite(cmd, true)
	cmd.RunE = write.run(func(ctx context.Context, c *client.Client, args []string) error {
		saved, err := write.keep(c.SetAddress(ctx, write.ref, args[0], args[1]))
		if err != nil {
			return err
		}
		return a.printf(map[string]any{"position": saved.Position}, "Saved at position %d: %s is at %s.", saved.Position, args[0], args[1])
	})
	return cmd
}

func (a *app) nodeRunCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "run DIR",
		Short: "Run a node until it is told to stop",
		Long: "Run the node whose folder is DIR. It logs to standard error, as JSON lines with --json.\n" +
			"On SIGTERM or SIGINT a leader passes the lead on before it stops.\n" +
			"On SIGUSR1 it passes the lead on and keeps running. It ignores SIGHUP.\n" +
			"It exits with 4 if a disk is full, and should then not be started until there is room.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var handler slog.Handler = slog.NewTextHandler(os.Stderr, nil)
			if a.json {
				handler = slog.NewJSONHandler(os.Stderr, nil)
			}
			return markFullDisk(node.Run(cmd.Context(), args[0], node.Options{Log: slog.New(handler)}))
		},
	}
}

// exitDiskFull tells a supervisor not to start the node again. A start can sign even on a full disk, since the log is
// allocated ahead, and a copy that is being made to a larger disk would then be an old one.
const exitDiskFull = 4

func markFullDisk(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return exitError{exitDiskFull, fmt.Errorf("%w; make room, and only then start the node again", err)}
	}
	return err
}
