package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/feed"
)

func (a *app) feedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "feed",
		Short: "List the committed writes that concern you, in order, and resume where you left off",
		Long: `List the committed writes that you made or that concern you, in order, with no gap or repeat as nodes fail.
It stops at what had been saved when it began, unless --follow is given.

With --json the output is {"events": [...], "next": N}, and with --follow too it is one event a line.
In a member's feed, each event's "after" has the bills, credit and drawing as the event has left them.

--cursor moves on only past events that are known to be handled: those that --exec has taken with success,
or that are stored in a file or shown on a terminal. Nothing tells what the reader of a pipe has handled,
so that reader moves the cursor itself, with 'tidewater feed done'. A crash can repeat events, but loses none.
If the file is renamed or removed, as by a log rotation, the feed exits 3 and leaves the cursor: start it again.
If it is emptied, as by logrotate's copytruncate, all the events that it held come again.`,
		Example: "  tidewater feed --as net/members/bank1 --follow --cursor bank1.cursor --exec ./post-events",
		Args:    cobra.NoArgs,
	}
	var query client.Query
	flags := cmd.Flags()
	flags.Uint64Var(&query.From, "from", 0, "the first `position`")
	cursor := flags.String("cursor", "", "keep your place in this `file`, and resume from it if it exists")
	handler := flags.String("exec", "", "run this shell `command` for each run of events, which it gets as JSON lines on standard input")
	follow := flags.BoolP("follow", "f", false, "wait for more, until interrupted")
	flags.StringVar(&query.Member, "member", "", "whose feed (default: yours; an auditor's is everyone's)")
	all := flags.Bool("all", false, "every member's writes, each checked against a certificate")
	flags.StringVar(&query.Node, "node", "", "the node to ask")
	cmd.MarkFlagsMutuallyExclusive("member", "all")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		target := feed.Aim(os.Stdout)
		return a.using(query.Node, func(c *client.Client) error {
			if !*all && !c.Profile().Auditor {
				query.Member = cmp.Or(query.Member, c.Profile().Name)
			}
			query.States = query.Member != "" && (a.json || *handler != "")
			reader, err := feed.Open(cmd.Context(), c, query, *cursor)
			if errors.Is(err, feed.ErrCursor) {
				return wrongCall("%w", err)
			} else if err != nil {
				return err
			}
			if *handler != "" {
				reader.Handle, a.printed = feed.Command(*handler), true
				fmt.Print(onlyIf(endsInMidLine(os.Stdout), "\n")) // the handler writes there
				return readFeed(cmd.Context(), reader, *follow)
			}
			return a.printFeed(cmd.Context(), reader, target, *follow, *cursor)
		})
	}
	cmd.AddCommand(a.feedDoneCommand())
	return cmd
}

func (a *app) feedDoneCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "done POSITION", Short: "Move a cursor past the events that you have handled, up to a position", Args: cobra.ExactArgs(1)}
	cursor := cmd.Flags().String("cursor", "", "the cursor's `file`")
	require(cmd, "cursor")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		position, err := strconv.ParseUint(args[0], 10, 63)
		if err != nil {
			return wrongCall("%.40q is not a position", args[0])
		}
		if err := feed.Done(*cursor, position); errors.Is(err, feed.ErrAmbiguousMark) { // A new reader must not fail for that.
			progress("Note: %v.", err)
		} else if err != nil {
			return wrongCall("%w", err)
		}
		return nil
	}
	return cmd
}

func readFeed(ctx context.Context, reader *feed.Reader, follow bool) error {
	read := reader.CatchUp
	if follow {
		read = reader.Follow
	}
	err := read(ctx)
	if err != nil && client.ResultOf(err) == 0 {
		if errors.Is(err, context.Canceled) && ctx.Err() != nil {
			err = fmt.Errorf("the feed was stopped before its end: %w", context.Cause(ctx))
		}
		return exitError{exitNotNow, err} // the handler's or the disk's trouble is no verdict
	}
	return err
}

// printFeed prints events as they come. Its JSON is whole even if it fails on the way.
func (a *app) printFeed(ctx context.Context, reader *feed.Reader, target *feed.Target, follow bool, cursor string) error {
	out, printed, asList := bufio.NewWriter(os.Stdout), 0, a.json && !follow
	var output *feed.Output // nil unless what is printed moves a cursor
	if cursor != "" && target != nil {
		var err error
		if output, err = reader.Output(target, func(emptied error) { progress("Note: %v.", emptied) }); err != nil {
			return exitError{exitNotNow, err}
		}
		out.Reset(output)
	} else if cursor != "" {
		progress("The output is a pipe or has no name, so the cursor moves only when its reader runs: tidewater feed done POSITION --cursor %s", shellQuote(cursor))
	}
	reader.KeepCursor = output == nil || asList
	reader.Handle = func(_ context.Context, events []client.Event) error {
		for _, event := range events {
			fmt.Fprint(out, onlyIf(asList && printed > 0, ","))
			writeEvent(out, event, a.json)
			printed++
		}
		if err := out.Flush(); err != nil || reader.KeepCursor {
			return err
		}
		return output.Settle()
	}
	a.printed = true
	fmt.Fprint(out, onlyIf(endsInMidLine(os.Stdout), "\n"), onlyIf(asList, `{"events":[`))
	err := readFeed(ctx, reader, follow)
	switch refusal, _ := errors.AsType[*client.Error](err); {
	case refusal != nil && refusal.Rule == client.RulePastBase: // The reader's place is void, and the refusal names the way on.
		fmt.Fprint(out, onlyIf(asList, "]}\n"))
	case asList:
		fmt.Fprintf(out, `],"next":%d}`+"\n", reader.Next())
	default:
		progress("%d listed. To go on from here, use --from %d", printed, reader.Next())
	}
	endErr := out.Flush()
	if endErr == nil && asList && output != nil { // no reader can parse the list before it has its end
		if endErr = output.Settle(); endErr == nil {
			endErr = reader.StoreCursor()
		}
	}
	if err == nil && endErr != nil {
		return exitError{exitNotNow, endErr}
	}
	return err
}

// endsInMidLine tells whether a file may end in a part of an event, as a kill or a full disk leaves it.
// That event comes again, and would be lost to a reader if it were joined to the part.
func endsInMidLine(out *os.File) bool {
	part, err := files.UnendedLine(out)
	return err != nil || len(part) > 0
}

func writeEvent(w io.Writer, e client.Event, asJSON bool) {
	if asJSON {
		_ = json.NewEncoder(w).Encode(e) // Flush reports a failed write
		return
	}
	key := fmt.Sprint(e.Key)
	if e.Key == client.UnknownKey {
		key = "?"
	}
	fmt.Fprintln(w, inert(fmt.Sprintf("%-8d  %v  %-9s  key %-2s  %s", e.Position, e.Time, e.Member, key, e.Description)))
}
