package main

import (
	"os"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"
)

// briefCommands, and those under them, do little and end.
var briefCommands = []string{"status", "bill", "credit", "record", "list", "propose", "vote", "proposal", "roster", "receipt", "anchor", "verify", "version"}

// collectLate lets a brief command end before Go's first collection. The program's start alone nearly fills the 4 MB at which
// that is due, and it would be a quarter of the command's work. Once the command is known, settle undoes this for any other.
func collectLate() (settle func(*cobra.Command, []string)) {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	usual := debug.SetGCPercent(400)
	return func(cmd *cobra.Command, _ []string) {
		group := cmd
		for group.HasParent() && group.Parent().HasParent() {
			group = group.Parent()
		}
		if inBulk := cmd.Flags().Changed("from") || cmd.Flags().Changed("ledger"); inBulk || !slices.Contains(briefCommands, group.Name()) {
			debug.SetGCPercent(usual)
		}
	}
}
