package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// event is the command for one event of a bill, credit or record. Its flags write into action.
type event struct {
	*cobra.Command
	app      *app
	action   client.Action
	file     string
	files    []string // in place of file
	input    []byte   // what has been read from files, to which a repeat is tied
	receipt  string
	receipts string // a folder
	attempt  string
	inNameOf string
	read     func(path string) (*document.Document, error)
	// complete, if set, finishes the action from flags that need more than parsing.
	complete func(args []string) error
}

// eventResult is what --json shows of a saved write.
type eventResult struct {
	Position  uint64             `json:"position"`
	ID        string             `json:"id"`
	Version   uint64             `json:"version,omitempty"` // the document's, after a write that names one
	Ref       string             `json:"ref,omitempty"`
	Drawing   string             `json:"drawing,omitempty"`
	Late      bool               `json:"late,omitempty"` // the drawing was presented late
	Claim     trade.Claim        `json:"claim,omitzero"` // what was certified, unless that the bill has not been issued
	Checksum  *document.Checksum `json:"checksum,omitempty"`
	Duplicate bool               `json:"duplicate"`
	Void      bool               `json:"void,omitempty"` // the repeat of an issue whose bill has been voided since
	Approval  *trade.Approval    `json:"approval,omitempty"`
	Until     entry.Time         `json:"offer_until,omitempty"`
	Issued    []issuedResult     `json:"issued,omitempty"`
	client.Sealed
}

// event returns the command for an op, whose first argument is the document's id unless it issues one.
func (a *app) event(op entry.Op, use string) *event {
	e := &event{app: a, read: document.Read, Command: &cobra.Command{Use: use, Short: trade.Define(op).Help, Args: cobra.ExactArgs(1)}}
	e.action.Op = op
	flags := e.Flags()
	flags.Uint64Var(&e.action.Version, "version", 0, "save it only if the document is at this version")
	flags.StringVar(&e.action.Ref, "ref", "", "a reference of yours under which the write is saved at most once (default: a new one)")
	flags.Lookup("version").Hidden, flags.Lookup("ref").Hidden = !trade.NamesVersion(op), !trade.NamesRef(op)
	e.MarkFlagsMutuallyExclusive("version", "ref")
	if kind := trade.KindOf(op); kind == trade.KindBill || kind == trade.KindCredit {
		flags.StringVar(&e.inNameOf, "in-name-of", "", "act for this `member`, which has left, and whose successor you are")
	}
	if trade.KindOf(op) != trade.KindRecord {
		flags.BoolVar(&e.action.EvenIfUnreadable, "even-if-unreadable", false, "go ahead though you, or a member that the write names, cannot read its sealed document")
	}
	if trade.ActsOnDrawing(op) {
		flags.StringVar(&e.action.Drawing, "drawing", "", "the drawing's `number` (default: the only one that fits)")
	}
	flags.StringVar(&e.attempt, "attempt", "", "commands that give one `name` build on the version that the first of them read")
	flags.Lookup("attempt").Hidden = true // only the command that repeats a write needs it
	flags.StringVar(&e.receipt, "receipt", "", "write the receipt to this `file`")
	flags.String("node", "", "has no effect, since a write goes to the nearest node that works")
	flags.Lookup("node").Hidden = true // a script may pass the same flags to reads and writes
	e.RunE = func(cmd *cobra.Command, args []string) error {
		if err := e.prepare(args); err != nil {
			return err
		}
		unsent := e.action
		if trade.NamesRef(op) && !unsent.HasVersion {
			unsent.Ref = cmp.Or(unsent.Ref, rand.Text())
		}
		return a.writing(cmd, pinned(unsent), func(c *client.Client) error {
			ctx, cancel := a.bounded(cmd)
			defer cancel()
			return a.save(ctx, c, e)
		})
	}
	return e
}

// plainCommands returns the commands for the events of a kind that take no input of their own.
func (a *app) plainCommands(kind trade.Kind) (commands []*cobra.Command) {
	for _, d := range trade.Definitions() {
		if d.Kind != kind || d.Input == trade.OwnInput {
			continue
		}
		e := a.event(d.Op, d.Verb+" ID")
		switch d.Input {
		case trade.NoticeInput:
			e.fileFlag("your notice")
		case trade.FileInput:
			e.Use += " --file FILE"
			e.fileFlag("the document")
			require(e.Command, "file")
		}
		commands = append(commands, e.Command)
	}
	return commands
}

// partyFlag adds a flag that takes MEMBER or MEMBER:CUSTOMER.
func (e *event) partyFlag(party *trade.Party, name, usage string) {
	e.Flags().TextVar(party, name, trade.Party{}, usage+"; a `party` is MEMBER or MEMBER:CUSTOMER")
}

func (e *event) prepare(args []string) error {
	if len(args) > 0 {
		e.action.Document = args[0]
	}
	e.action.HasVersion = e.Flags().Changed("version")
	switch {
	case e.Flags().Changed("ref") && !trade.NamesRef(e.action.Op):
		return wrongCall("this event moves title or changes terms, so it takes the --version that it builds on, not a --ref")
	case e.action.HasVersion && !trade.NamesVersion(e.action.Op):
		return wrongCall("this event builds on no version of its document, so it takes a --ref, not a --version")
	}
	err := e.readFiles()
	if err == nil && e.complete != nil {
		err = e.complete(args)
	}
	if err != nil || e.input == nil {
		return err
	}
	return e.app.tieTo(e.input)
}

func (a *app) save(ctx context.Context, c *client.Client, e *event) error {
	if e.action.For = e.inNameOf; e.attempt != "" {
		c.Profile().AsAttempt(e.attempt)(&e.action)
	}
	done, err := c.Do(ctx, e.action)
	if failed, ok := errors.AsType[*client.ActionError](err); ok {
		return a.failedWrite(e.Command, err, pinned(failed.Again)...)
	}
	if err := a.deliver(e, done); err != nil {
		if e.action.Op == trade.OpApprove { // An instruction is approved only once, so the same command finds the receipt.
			return a.failedWrite(e.Command, err)
		}
		return a.failedWrite(e.Command, err, pinned(client.Action{Event: done.Event, HasVersion: done.Event.Ref == ""})...)
	}
	return nil
}

// deliver stores a saved write's receipt, and prints its result.
func (a *app) deliver(e *event, done *client.Done) error {
	if err := cmp.Or(keepReceipt(e.receipt, done.Receipt), e.keepReceiptsOfIssues(done)); err != nil {
		return err
	}
	how := "Saved"
	if done.Void {
		how = "Void, and not issued again. It was saved"
	} else if done.Duplicate {
		how = "Already saved"
	}
	if err := a.printf(resultOf(done), "%s at position %d: %s", how, done.Position, e.describe(done)+onlyIf(done.Late, client.LateNote)); err != nil {
		return savedBut(done.Position, "that could not be printed", err)
	}
	return nil
}

func (e *event) describe(done *client.Done) string {
	if to := e.action.GrantTo; to != "" {
		return fmt.Sprintf("grant the key of %v %s to %s, which finds it as %s", trade.KindOf(e.action.Op), done.Event.Document, to, done.SealedID)
	}
	return done.Event.Describe() + done.Note()
}

// pinned returns the flags, with their values, that make a command the same write as an action.
func pinned(a client.Action) []string {
	var versions []string
	for _, bill := range a.Bills {
		if (a.Op == trade.OpPresent || a.Op == trade.OpReplace) && bill.Version > 0 {
			versions = append(versions, strconv.FormatUint(bill.Version, 10))
		}
	}
	return []string{
		"ref", a.Ref, "drawing", a.Drawing, "bill-versions", strings.Join(versions, ","),
		"version", onlyIf(a.HasVersion, strconv.FormatUint(a.Version, 10)), "attempt", onlyIf(a.LacksVersion(), rand.Text()),
	}
}

func resultOf(done *client.Done) eventResult {
	result := eventResult{Position: done.Position, ID: done.Event.Document, Ref: done.Event.Ref, Drawing: done.Event.Drawing, Duplicate: done.Duplicate, Void: done.Void, Sealed: done.Sealed}
	if result.Late, result.Claim = done.Late, done.Event.Claim; result.Ref == "" {
		result.Version = done.Event.Version + 1
	}
	if result.Approval, result.Until = done.Event.Approval, done.OfferUntil(); done.File != nil {
		result.Checksum = &done.File.Checksum
	}
	for _, issue := range done.Issues {
		result.Issued = append(result.Issued, issuedResult{issue.Event.Document, issue.File.Checksum})
	}
	return result
}
