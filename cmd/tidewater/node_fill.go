package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/node"
)

func (a *app) nodeFillCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fill FOLDER",
		Short: "Fill the holes in a stopped node's history from an auditor's export",
		Long: "Fill the holes in a stopped node's history from an export, checked against the node's own tree. Once the node " +
			"runs again, the others fetch from it what they lack. The exit status is 3 if holes remain.",
		Args: cobra.ExactArgs(1),
	}
	from := cmd.Flags().String("from", "", "the export's `folder`")
	require(cmd, "from")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		filled, err := node.Fill(cmd.Context(), args[0], *from)
		if err != nil {
			return err
		}
		if len(filled.Lacking) == 0 {
			return a.printf(filled, "Filled in %d entries. The node has no known hole: start it.", filled.Entries)
		}
		if err := a.printf(filled, "Filled in %d entries.", filled.Entries); err != nil {
			return err
		}
		reason := "the export ends too early; try a later one, or start the node so that its peers give the rest"
		if filled.Trouble != "" {
			reason = filled.Trouble
		}
		return exitError{exitNotNow, fmt.Errorf("the node still lacks entries %s: %s", copies.Describe(filled.Lacking), reason)}
	}
	return cmd
}
