package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/bulk"
	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

func (a *app) billIssueCommand() *cobra.Command {
	e := a.event(trade.OpIssueBill, "issue (--file FILE | --from FOLDER-OR-JSONL) --holder HOLDER", "Issue a bill, or many, as their carrier")
	e.Args = cobra.NoArgs
	e.Long = `Issue a bill, or many, as their carrier. A DCSA transport document supplies its own number, and whether
it is to order. If the bill is straight, or its document names a consignee or an endorsee, say which
member that is, or ask for --blank. Running a saved command again gives the first receipts.
With --file, a void bill's number is issued again; --version 0 takes only a new number, as --from does.

Keep the receipt. It holds the salt that ties the document to the ledger, and travels with the document.

--from takes every file of a folder, or every line of a JSON Lines file. A line is a DCSA transport
document, or says where a document is. It may name its own parties, for which the flags are the defaults:

  {"file": "a.pdf", "number": "A1", "holder": "bank1", "consignee": "bank2"}
  {"document": {...}, "holder": "bank1", "endorsee": "bank1"}

A bill cannot be taken back, so look first with --dry-run.`
	var many bulkIssue
	terms, flags := &many.Defaults, e.Flags()
	e.fileFlag("the bill: JSON, a PDF or anything else")
	flags.StringVar(&terms.Number, "number", "", "its number, unless it is a DCSA transport document")
	e.partyFlag(&terms.Holder, "holder", "its first holder")
	e.partyFlag(&terms.Endorsee, "endorsee", "to whose order it is")
	e.partyFlag(&terms.Consignee, "consignee", "the consignee, which makes it straight")
	flags.BoolVar(&terms.Straight, "straight", false, "it is not to order")
	flags.BoolVar(&terms.Blank, "blank", false, "to bearer, whomever the document names: any holder has the title")
	flags.BoolVar(&many.dryRun, "dry-run", false, "show who would get each bill, and send nothing")
	flags.StringVar(&many.Path, "from", "", "issue many: the `path` of a folder or a JSON Lines file")
	flags.StringVar(&many.receipts, "receipts", "", "with --from, write each receipt to NUMBER.json in this `folder`")
	flags.BoolVar(&many.NumberFromName, "number-from-name", false, "with --from, number a file that is not a DCSA document by its name, less the extension")
	e.MarkFlagsOneRequired("file", "from")
	for _, pair := range [][2]string{
		{"from", "file"}, {"from", "number"}, {"from", "receipt"}, {"from", "version"}, {"from", "ref"},
		{"file", "receipts"}, {"file", "number-from-name"}, {"blank", "endorsee"}, {"blank", "consignee"}, {"endorsee", "consignee"},
	} {
		e.MarkFlagsMutuallyExclusive(pair[:]...)
	}
	var bill client.NewBill
	e.complete = func([]string) (err error) {
		bill, err = terms.Bill(e.action.File)
		if hinted := withFlagHint(err); hinted != err { //nolint:errorlint // a hint means that the flags are at fault
			return wrongCall("%w", hinted)
		}
		version := e.action.Version
		e.action.Event, e.action.Blank = bill.Action().Event, bill.Blank
		if e.action.Version = version; err != nil && (many.dryRun || !errors.Is(err, client.ErrUnfit)) {
			return a.failedWrite(e.Command, &client.Error{Result: client.Refused, Rule: trade.RuleMalformed, Reason: err.Error()})
		}
		return nil
	}
	issueOne := e.RunE
	e.RunE = func(cmd *cobra.Command, args []string) error {
		switch {
		case flags.Changed("from"):
			many.inNameOf = e.inNameOf
			return a.issueMany(cmd, &many)
		case !many.dryRun:
			return issueOne(cmd, args)
		}
		if err := e.prepare(args); err != nil {
			return err
		}
		return a.printf(termsOf(bill), "Nothing was sent, and no node was asked. This would issue %s %v", bill.Number, termsOf(bill))
	}
	return e.Command
}

// withFlagHint adds the flag that would give a bill's terms what they lack.
func withFlagHint(err error) error {
	for cause, hint := range map[error]string{
		client.ErrNoNumber:         "--number, or for many files --number-from-name",
		client.ErrNoHolder:         "--holder",
		client.ErrNoTitle:          "--consignee, --endorsee or --blank",
		bulk.ErrEndorseeOfStraight: "--consignee",
	} {
		if errors.Is(err, cause) {
			return fmt.Errorf("%w (use %s)", err, hint)
		}
	}
	return err
}
