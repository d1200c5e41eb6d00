// Command tidewater-faults checks Tidewater's promises under load while nodes fail. See
// docs/promises.md. It exits with 1 if a promise was broken, and with 2 if it reached no verdict.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults"
	"tidewater.example/tidewater/internal/lab/faults/check"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/internal/lab/regions"
)

var errBroken = errors.New("a promise was broken")

func main() {
	root := &cobra.Command{Use: "tidewater-faults", Short: "Check the promises while nodes fail", SilenceUsage: true}
	root.AddCommand(runCommand(), regionsCommand(), foundCommand(), watchCommand(), checkCommand(), &cobra.Command{
		Use: "node DIR", Hidden: true, Args: cobra.ExactArgs(1),
		Run: func(_ *cobra.Command, args []string) { os.Exit(faults.RunNode(args[0])) },
	})
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT)
	context.AfterFunc(ctx, stop) // a second interrupt ends the program at once
	if err := root.ExecuteContext(ctx); errors.Is(err, errBroken) {
		os.Exit(1)
	} else if err != nil {
		os.Exit(2)
	}
}

// loadFlags adds the flags that every run takes.
func loadFlags(command *cobra.Command) *faults.Config {
	config, flags := &faults.Config{Progress: os.Stderr}, command.Flags()
	flags.Uint64Var(&config.Seed, "seed", 1, "picks the faults and the traffic")
	flags.IntVar(&config.Rate, "rate", 2000, "new entries a second")
	flags.IntVar(&config.Batch, "batch", 1, "the most writes under one signature")
	flags.IntVar(&config.Sessions, "sessions", 8, "clients that read, and do one thing at a time")
	flags.DurationVar(&config.Duration, "duration", time.Minute, "how long to go on")
	flags.BoolVar(&config.Timed, "timed", false, "give writes up after the SDK's default timeout, and not after 90 s")
	flags.StringVar(&config.Office, "office", "", "also check credits, feeds, and the gateway, export and audit of this tidewater `binary`")
	return config
}

// localCommand makes a command run a scenario on a network of its own.
func localCommand(command *cobra.Command, scenario string) *faults.Config {
	config := loadFlags(command)
	command.Flags().StringVar(&config.Scenario, "scenario", scenario, "one of "+strings.Join(faults.Scenarios(), ", "))
	command.Flags().IntVar(&config.Voters, "voters", 7, "the size of the first node set")
	command.Flags().DurationVar(&config.Outage, "outage", faults.DefaultOutage, "how long the scenarios outage, long-outage and timed-outage keep the power off")
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, args []string) error {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		config.Dir, config.NodeCommand = args[0], []string{self, "node"}
		report, err := faults.Run(command.Context(), *config)
		return conclude(config.Dir, report, err)
	}
	return config
}

func runCommand() *cobra.Command {
	command := &cobra.Command{Use: "run DIR", Short: "Run a scenario on a new network in DIR"}
	config := localCommand(command, "mixed")
	command.Flags().StringVar(&config.Earlier, "earlier", "", "for the scenario upgrade, the tidewater-faults `binary` of the last release")
	command.Flags().DurationVar(&config.RoundTrip, "round-trip", 0, "between any two nodes, before any fault")
	command.Flags().DurationVar(&config.Regions, "regions", 0, "spread the nodes and clients over three regions, this round trip apart")
	return command
}

func regionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "regions DIR", Short: "Like run, between regions that are joined by real packets; needs root"}
	config, flags := localCommand(command, "calm"), command.Flags()
	config.Map = new(regions.Map)
	const ms = time.Millisecond
	flags.DurationSliceVar(&config.Map.RoundTrips, "round-trips", []time.Duration{80 * ms, 160 * ms, 180 * ms}, "one for each pair of regions: 1-2, 1-3, … 2-3, …")
	flags.DurationVar(&config.Map.Jitter, "jitter", 0, "the most that is added to a round trip at random")
	flags.Float64Var(&config.Map.LossPercent, "loss", 0, "the `percent` of packets that are lost between regions, each way")
	flags.Float64Var(&config.Map.Mbit, "mbit", 0, "what one region may send to another, in Mbit/s (default: no limit)")
	flags.StringVar(&config.Map.TCP, "tcp", "reno", "the congestion control, out of net.ipv4.tcp_allowed_congestion_control")
	flags.BoolVar(&config.Map.NoDatagrams, "no-datagrams", false, "drop the nodes' UDP between regions, so that links use TCP alone")
	flags.IntVar(&config.ClientsIn, "clients-in", 0, "put all clients in this `region` (default: spread over all)")
	return command
}

func foundCommand() *cobra.Command {
	command := &cobra.Command{Use: "found NETWORK HOST:PORT...", Short: "Make a network for other machines to run", Args: cobra.MinimumNArgs(2)}
	voters := command.Flags().Int("voters", 7, "the size of the first node set; further addresses are spares")
	command.RunE = func(_ *cobra.Command, args []string) error { return faults.Found(args[0], *voters, args[1:]) }
	return command
}

func watchCommand() *cobra.Command {
	command := &cobra.Command{Use: "watch NETWORK DIR", Short: "Load a network that runs elsewhere, and keep the evidence in DIR", Args: cobra.ExactArgs(2)}
	config := loadFlags(command)
	texts := command.Flags().StringArray("change", nil, "vote on the nodes, such as 30s,+n8,-n2")
	command.RunE = func(command *cobra.Command, args []string) error {
		var changes []faults.Change
		for _, text := range *texts {
			change, err := parseChange(text)
			if err != nil {
				return fmt.Errorf("--change %s: %w", text, err)
			}
			changes = append(changes, change)
		}
		config.Dir = args[1]
		report, err := faults.Watch(command.Context(), *config, args[0], changes)
		return conclude(config.Dir, report, err)
	}
	return command
}

func parseChange(text string) (change faults.Change, err error) {
	parts := strings.Split(text, ",")
	for _, part := range parts[1:] {
		if name, ok := strings.CutPrefix(part, "+"); ok {
			change.Add = append(change.Add, name)
		} else if name, ok := strings.CutPrefix(part, "-"); ok {
			change.Retire = append(change.Retire, name)
		} else {
			return change, fmt.Errorf("%q must start with + or -", part)
		}
	}
	change.At, err = time.ParseDuration(parts[0])
	return change, err
}

func checkCommand() *cobra.Command {
	command := &cobra.Command{Use: "check DIR", Short: "Judge the evidence of an earlier run again", Args: cobra.ExactArgs(1)}
	path := command.Flags().String("faults", "", "a JSON list of faults that the driver could not see")
	command.RunE = func(_ *cobra.Command, args []string) error {
		var unseen []record.Fault
		if *path != "" {
			text, err := os.ReadFile(*path)
			if err == nil {
				err = governance.UnmarshalFile(text, &unseen)
			}
			if err != nil {
				return fmt.Errorf("--faults: %w", err)
			}
		}
		report, err := faults.Judge(args[0], unseen...)
		return conclude(args[0], report, err)
	}
	return command
}

// conclude prints the verdict, and keeps it beside the evidence.
func conclude(dir string, report *check.Report, err error) error {
	if err != nil {
		return err
	}
	fmt.Print(report)
	text, err := json.MarshalIndent(report, "", "  ")
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, "report.json"), text, 0o644)
	}
	if err == nil && len(report.Violations) > 0 {
		return errBroken
	}
	return err
}
