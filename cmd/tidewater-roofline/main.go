//go:build linux

// Command tidewater-roofline measures this machine, and prints the limits of a ledger on it. See docs/roofline.md.
package main

import (
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/internal/lab/roofline"
)

func main() {
	command := &cobra.Command{Use: "tidewater-roofline", Short: "Measure this machine for a minute, and derive the limits of a ledger on it", Args: cobra.NoArgs, SilenceUsage: true}
	var s roofline.Scenario
	flags := command.Flags()
	dir := flags.String("dir", ".", "a `folder` on the disk to test, with 1 GB free")
	asJSON := flags.Bool("json", false, "print one JSON value")
	flags.IntVar(&s.Voters, "voters", 7, "voting nodes")
	flags.IntVar(&s.Regions, "regions", 3, "regions over which the voters and clients are spread")
	flags.Float64Var(&s.Rate, "rate", 25_000, "writes a second under steady load")
	flags.Float64Var(&s.Rounds, "rounds", 1000, "root entries a second under steady load")
	flags.Float64Var(&s.Connections, "connections", 64, "clients' connections")
	flags.Float64Var(&s.NodeCores, "node-cores", 8, "cores of a node that has its own machine")
	flags.Float64Var(&s.SharedCores, "shared-cores", float64(runtime.NumCPU()), "cores that all nodes and clients share")
	flags.Float64Var(&s.Entries, "entries", 2e9, "entries in an old ledger")
	flags.Float64Var(&s.ColdShare, "cold-share", 1, "share of an old ledger's updated rows that are not in memory")
	command.RunE = func(*cobra.Command, []string) error {
		report, err := roofline.Measure(s, *dir)
		if err != nil {
			return err
		}
		if *asJSON {
			return report.WriteJSON(os.Stdout)
		}
		return report.WriteTable(os.Stdout)
	}
	if command.Execute() != nil {
		os.Exit(1)
	}
}
