package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/files"
)

// feed prints committed writes as they come, so that its memory does not grow with the ledger.
type feed struct {
	query  client.Query // From is the first position not yet printed
	cursor string
	follow bool
	json   bool

	out     *bufio.Writer
	printed int
}

func (a *app) feedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "feed",
		Short: "List the committed writes that concern you, in order, and resume where you left off",
		Long: `List the committed writes that you made or that concern you, in order, with no gap or repeat as nodes fail.
It stops at what had been saved when it began, unless --follow is given.

With --json the output is {"events": [...], "next": N}, and with --follow too it is one event a line.
--cursor moves on only after events are printed. So a crash of this program can repeat some, but lose none.`,
		Args: cobra.NoArgs,
	}
	f := &feed{out: bufio.NewWriter(os.Stdout)}
	flags := cmd.Flags()
	flags.Uint64Var(&f.query.From, "from", 0, "the first `position`")
	flags.StringVar(&f.cursor, "cursor", "", "keep the next position in this `file`, and resume from it if it exists")
	flags.BoolVarP(&f.follow, "follow", "f", false, "wait for more, until interrupted")
	flags.StringVar(&f.query.Member, "member", "", "whose feed (default: yours; an auditor's is everyone's)")
	all := flags.Bool("all", false, "every member's writes, each checked against a certificate")
	flags.StringVar(&f.query.Node, "node", "", "the node to ask")
	cmd.MarkFlagsMutuallyExclusive("member", "all")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := f.loadCursor(); err != nil {
			return err
		}
		return a.using(f.query.Node, func(c *client.Client) error {
			if !*all && !c.Profile().Auditor {
				f.query.Member = cmp.Or(f.query.Member, c.Profile().Name)
			}
			if f.json = a.json; f.follow {
				a.printed = true
				return f.followFor(cmd.Context(), c)
			}
			now, err := c.Get(cmd.Context(), client.Read{})
			if err != nil {
				return err
			}
			a.printed = true
			return f.catchUp(cmd.Context(), c, now.Position)
		})
	}
	return cmd
}

func (f *feed) loadCursor() error {
	if f.cursor == "" {
		return nil
	}
	text, err := files.ReadAtMost(f.cursor, 32)
	if errors.Is(err, fs.ErrNotExist) {
		return f.storeCursor()
	}
	if err == nil {
		f.query.From, err = strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	}
	if err != nil {
		return wrongCall("%s is not a cursor, which holds one position: %w", f.cursor, err)
	}
	return nil
}

func (f *feed) storeCursor() error {
	if f.cursor == "" {
		return nil
	}
	return files.Replace(f.cursor, fmt.Appendln(nil, f.query.From), 0o644)
}

// catchUp prints at least through a position. Its JSON is whole even if it fails on the way.
func (f *feed) catchUp(ctx context.Context, c *client.Client, last uint64) (err error) {
	fmt.Fprint(f.out, onlyIf(f.json, `{"events":[`))
	for err == nil && f.query.From <= last {
		var span *client.Span
		if span, err = c.Entries(ctx, f.query); err == nil {
			err = f.print(span)
		}
	}
	if f.json {
		fmt.Fprintf(f.out, `],"next":%d}`+"\n", f.query.From)
	} else {
		progress("%d listed. To go on from here, use --from %d", f.printed, f.query.From)
	}
	return cmp.Or(err, f.out.Flush())
}

func (f *feed) followFor(ctx context.Context, c *client.Client) error {
	for span, err := range c.Spans(ctx, f.query) {
		if ctx.Err() != nil {
			progress("To go on from here, use --from %d", f.query.From)
			return nil
		}
		if err != nil {
			return err
		}
		if err := f.print(span); err != nil {
			return err
		}
	}
	return nil
}

func (f *feed) print(span *client.Span) error {
	for _, e := range span.Entries {
		if entry.KindOf(e.Bytes) != entry.KindWrite {
			continue
		}
		event, err := e.Event()
		if err != nil {
			return fmt.Errorf("position %d: %w", e.Position, err)
		}
		if f.json {
			fmt.Fprint(f.out, onlyIf(!f.follow && f.printed > 0, ","))
			_ = json.NewEncoder(f.out).Encode(event) // Flush reports a failed write
		} else {
			fmt.Fprintln(f.out, inert(fmt.Sprintf("%-8d  %v  %-9s  %s", event.Position, event.Time, event.Member, event.Description)))
		}
		f.printed++
	}
	if err := f.out.Flush(); err != nil || span.Next == f.query.From {
		return err
	}
	f.query.From = span.Next
	return f.storeCursor()
}
