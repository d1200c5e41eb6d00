package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/generate"
	"tidewater.example/tidewater/internal/lab/localnet"
)

func (a *app) generateCommand() *cobra.Command {
	var config generate.Config
	var dir string
	cmd := &cobra.Command{
		Use:   "generate",
		Short: "Fill a stopped local network with a large ledger, for tests",
		Long: `Adds valid entries to the ledger of a stopped local network, through the same rules and storage as a
node uses, and gives every node a copy. The bills are those that 'bench --bills' updates.`,
		Example: "  tidewater down --dir net\n  tidewater generate --dir net --bills 5000000\n  tidewater up --dir net",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			const most, mostBytesEach = 1 << 40, 8192
			switch {
			case !localnet.Exists(dir):
				return wrongCall("--dir must name a network that 'tidewater up' has made")
			case config.Bills == 0 && config.Events == 0 || config.Bills > most || config.Events > most:
				return wrongCall("give --bills, --events or both, each at most %d", uint64(most))
			case config.Bytes > (config.Bills+config.Events)*mostBytesEach:
				return wrongCall("--bytes is at most %d for each of --bills and --events, so that a pack stays near 2 GiB", mostBytesEach)
			case config.Batch < 1 || config.Batch > entry.MaxWrites:
				return wrongCall("--batch is 1 to %d", entry.MaxWrites)
			}
			network, err := localnet.Open(dir, localnet.Options{})
			if err != nil {
				return err
			}
			start := time.Now()
			last := start
			config.Progress = func(done, total uint64) {
				if done == total || time.Since(last) > 2*time.Second {
					last = time.Now()
					progress("%d of %d writes, %.0f a second", done, total, float64(done)/time.Since(start).Seconds())
				}
			}
			result, err := generate.Run(cmd.Context(), network, config)
			if err != nil {
				return err
			}
			return a.print(result, func(w io.Writer) {
				fmt.Fprintf(w, "Added %d entries in %.1f s. The ledger has %d on %s.\n", result.Added, time.Since(start).Seconds(), result.Size, strings.Join(result.Nodes, ", "))
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "", "the network's `folder`")
	flags.Uint64Var(&config.Bills, "bills", 0, "issue bills until the ledger has this many for 'bench --bills'")
	flags.Uint64Var(&config.Events, "events", 0, "add this many writes of the whole traffic mix among them, on other bills")
	flags.Uint64Var(&config.Bytes, "bytes", 0, "add this many random bytes among them, as records of 64,000 bytes")
	flags.BoolVar(&config.Upload, "upload", false, "send full packs straight to the bucket in each node's settings, and keep none on disk")
	flags.BoolVar(&config.Link, "link", false, "let the nodes share packs and tables by hard links, to save space; damage to one then hits all")
	flags.IntVar(&config.Batch, "batch", 64, "writes per signature")
	flags.Uint64Var(&config.Seed, "seed", 1, "fixes the choices of --events")
	flags.StringVar(&config.Node, "node", "", "give the ledger to this node only; with one --time, each machine makes the same")
	flags.TimeVar(&config.Time, "time", time.Time{}, []string{time.RFC3339}, "date every entry so, in RFC 3339 (default now)")
	return cmd
}
