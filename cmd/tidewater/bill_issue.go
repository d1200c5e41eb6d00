package main

import (
	"errors"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

func (a *app) billIssueCommand() *cobra.Command {
	e := a.event(trade.OpIssueBill, "issue (--file FILE | --from FOLDER-OR-JSONL) --holder HOLDER", "Issue a bill, or many, as their carrier")
	e.Args = cobra.NoArgs
	e.Long = `Issue a bill, or many, as their carrier. A DCSA transport document supplies its own number, and whether
it is to order. Running the same command again is safe, and gives the first receipts.

Keep the receipt. It holds the salt that ties the document to the ledger, and travels with the document.

--from takes every file of a folder, or every line of a JSON Lines file. A line is a DCSA transport
document, or else names its own parties, for which the flags are the defaults:

  {"file": "a.pdf", "number": "A1", "holder": "bank1", "consignee": "bank2"}
  {"document": {...}, "holder": "bank1", "endorsee": "bank1"}`
	var terms billTerms
	var bulk bulkIssue
	flags := e.Flags()
	e.fileFlag("the bill: JSON, a PDF or anything else")
	flags.StringVar(&terms.Number, "number", "", "its number, unless it is a DCSA transport document")
	e.partyFlag(&terms.Holder, "holder", "its first holder")
	e.partyFlag(&terms.Endorsee, "endorsee", "to whose order it is (default: blank)")
	e.partyFlag(&terms.Consignee, "consignee", "the consignee, which makes it straight")
	flags.BoolVar(&terms.Straight, "straight", false, "it is not to order")
	flags.StringVar(&bulk.source, "from", "", "issue many: the `path` of a folder or a JSON Lines file")
	flags.StringVar(&bulk.receipts, "receipts", "", "with --from, write each receipt to NUMBER.json in this `folder`")
	flags.BoolVar(&bulk.numberFromName, "number-from-name", false, "with --from, number a file that is not a DCSA document by its name, less the extension")
	e.MarkFlagsOneRequired("file", "from")
	for _, pair := range [][2]string{{"from", "file"}, {"from", "number"}, {"from", "receipt"}, {"from", "version"}, {"from", "ref"}, {"file", "receipts"}, {"file", "number-from-name"}} {
		e.MarkFlagsMutuallyExclusive(pair[:]...)
	}
	e.complete = func([]string) error {
		bill, err := terms.newBill(e.action.File)
		if err != nil {
			return wrongCall("%w", err)
		}
		version := e.action.Version
		e.action.Event = bill.Action().Event
		e.action.Version = version
		return nil
	}
	issueOne := e.RunE
	e.RunE = func(cmd *cobra.Command, args []string) error {
		if !flags.Changed("from") {
			return issueOne(cmd, args)
		}
		bulk.defaults = terms
		return a.using("", func(c *client.Client) error { return a.issueMany(cmd, c, &bulk) })
	}
	return e.Command
}

// billTerms is what the flags, or a line of a bulk issue, say about a new bill.
type billTerms struct {
	Number    string      `json:"number"`
	Holder    trade.Party `json:"holder"`
	Endorsee  trade.Party `json:"endorsee"`
	Consignee trade.Party `json:"consignee"`
	Straight  bool        `json:"straight"`
}

var errNoBillNumber = errors.New("the file has no DCSA transportDocumentReference: give its number with --number, or for many files use --number-from-name")

func (t billTerms) newBill(file *document.Document) (client.NewBill, error) {
	bill := client.NewBill{File: file, Number: t.Number, Holder: t.Holder, Endorsee: t.Endorsee, Straight: t.Straight}
	if !t.Consignee.IsZero() {
		bill.Endorsee, bill.Straight = t.Consignee, true
	}
	switch {
	case t.Holder.IsZero():
		return bill, errors.New("name the bill's first holder with --holder")
	case t.Number == "" && file.Number == "":
		return bill, errNoBillNumber
	case !t.Endorsee.IsZero() && (bill.Straight || file.ToOrder != nil && !*file.ToOrder):
		return bill, errors.New("a straight bill has a consignee, not an endorsee")
	}
	return bill, nil
}
