package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node"
)

func (a *app) nodeFillCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fill FOLDER",
		Short: "Fill the holes in a stopped node's history from an auditor's export",
		Long: "Fill the holes in a stopped node's history from an export, checked against the node's own tree. Once the node " +
			"runs again, the others fetch from it what they lack. The exit status is 3 if holes remain, the log is missing, or the folder is empty or old.",
		Args: cobra.ExactArgs(1),
	}
	from := cmd.Flags().String("from", "", "the export's `folder`")
	require(cmd, "from")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		filled, err := node.Fill(cmd.Context(), args[0], *from)
		if err != nil {
			return err
		}
		if len(filled.Lacking) == 0 && !filled.LogLost && !filled.OldDisk {
			return a.printf(filled, "Filled in %d entries. The node has no known hole: start it.", filled.Entries)
		}
		if err := a.printf(filled, "Filled in %d entries.", filled.Entries); err != nil {
			return err
		}
		var lacks []string
		if len(filled.Lacking) > 0 {
			reason := cmp.Or(filled.Trouble, "the export ends too early; try a later one, or start the node so that its peers give the rest")
			lacks = append(lacks, fmt.Sprintf("the node still lacks entries %s: %s", copies.Describe(filled.Lacking), reason))
		}
		if filled.OldDisk && !filled.LogLost {
			lacks = append(lacks, fmt.Sprintf("the node's data folder is empty or an old copy, and holds only %d entries. An export fills holes, and cannot replace a folder: "+
				"put back the one that the node last ran with, or else start it so that it catches up from the others", filled.Held))
		}
		if filled.LogLost {
			lacks = append(lacks, "the node's log is missing or damaged, and an export cannot replace it: "+
				"put back any log or base that was only moved, or else start the node so that the others confirm it")
		}
		return exitError{exitNotNow, errors.New(strings.Join(lacks, "; and "))}
	}
	return cmd
}
