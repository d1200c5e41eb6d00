package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/audit"
)

type monitorResult struct {
	Fork  bool             `json:"fork"`
	Size  uint64           `json:"size"` // of the checkpoint that is pinned
	Nodes []audit.Sighting `json:"nodes"`
	Error string           `json:"error,omitempty"`
}

// monitoring is a monitor with its folder, and the last round that it finished.
type monitoring struct {
	audit.Monitor
	dir    string
	last   monitorResult
	states map[string]bool // whether each node had trouble
}

func (a *app) monitorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "monitor",
		Short: "Follow the nodes, and save the proof if their histories ever fork",
		Long: `Follow the nodes, and save the proof if their histories ever fork.

Each round checks that the nodes' newest checkpoints, and the one in the folder's anchor.json, belong
to one history, and then moves that anchor forward. It runs until it is interrupted, or exits 1 on a fork.`,
		Example: "  tidewater monitor --as net/auditors/auditor1 --out watch/",
		Args:    cobra.NoArgs,
	}
	m, flags := &monitoring{states: map[string]bool{}}, cmd.Flags()
	flags.StringVar(&m.dir, "out", "", "the `folder` for the anchor and any proof of a fork")
	names := flags.StringSlice("node", nil, "follow only these `nodes` (default: all that have not retired)")
	interval := flags.Duration("interval", time.Second, "the pause between rounds")
	once := flags.Bool("once", false, "stop after one round; exit 3 if it could check no node")
	require(cmd, "out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if *interval <= 0 {
			return wrongCall("--interval must be above 0")
		}
		if err := files.MakeSharedDir(m.dir); err != nil {
			return wrongCall("%w", err)
		}
		if m.Head, err = readPinned(m.anchorPath()); err != nil {
			return err
		}
		err = a.using("", func(c *client.Client) error {
			m.ID, m.Timeout = c.Genesis().ID(), a.timeout
			if m.Head != nil {
				if err := checkPinned(c, m.anchorPath(), m.Head); err != nil {
					return err
				}
			}
			return m.follow(cmd.Context(), audit.NewWatchList(c, *names), *interval, *once)
		})
		if _, m.last.Fork = errors.AsType[*audit.Fork](err); err != nil {
			err = noVerdict(err)
			m.last.Error = err.Error()
			return a.invalid(m.last, err)
		}
		return a.print(m.last, func(w io.Writer) {
			for _, s := range m.last.Nodes {
				fmt.Fprintf(w, "%s\t%s\n", s.Node, describeSighting(s))
			}
			fmt.Fprintf(w, "No fork was seen up to size %d.\n", m.last.Size)
		})
	}
	return cmd
}

func (m *monitoring) anchorPath() string { return filepath.Join(m.dir, audit.AnchorFile) }

func (m *monitoring) follow(ctx context.Context, list *audit.WatchList, interval time.Duration, once bool) error {
	defer list.Close()
	for {
		nodes, err := list.Nodes(ctx, m.Timeout)
		if err != nil {
			return wrongCall("%w", err)
		}
		before := m.Head
		sightings, err := m.Round(ctx, nodes)
		if err != nil {
			m.last.Nodes = sightings
			return keepFork(m.dir, err)
		}
		if m.Head != nil {
			m.last.Size = m.Head.Certificate.Size
			if before == nil || before.Certificate.Size < m.last.Size {
				if err := pin(m.anchorPath(), before, m.Head); err != nil {
					return err
				}
			}
		}
		if once {
			if m.last.Nodes = sightings; m.Head == before {
				return exitError{exitNotNow, fmt.Errorf("no node could be checked; %s: %s", sightings[0].Node, sightings[0].Trouble)}
			}
			return nil
		}
		if ctx.Err() == nil {
			m.report(sightings)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(interval):
		}
	}
}

// report tells of each node when it is first seen, and when its trouble begins or ends.
func (m *monitoring) report(sightings []audit.Sighting) {
	m.last.Nodes = sightings
	for _, s := range sightings {
		if troubled, known := m.states[s.Node]; !known || troubled != (s.Trouble != "") {
			progress("%s %s: %s", time.Now().UTC().Format(time.RFC3339), s.Node, describeSighting(s))
		}
		m.states[s.Node] = s.Trouble != ""
	}
}

func describeSighting(s audit.Sighting) string {
	if s.Trouble != "" {
		return "not checked: " + s.Trouble
	}
	return fmt.Sprintf("consistent at size %d", s.Size)
}
