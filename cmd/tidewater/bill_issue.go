package main

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/bulk"
	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/trade"
)

func (a *app) billIssueCommand() *cobra.Command {
	e := a.event(trade.OpIssueBill, "issue (--file FILE | --from MANIFEST-FOLDER-OR-JSONL) --holder HOLDER")
	e.Args, e.read = cobra.NoArgs, bulk.ReadWhole
	e.Long = `Issue a bill, or many, as their carrier. A whole DCSA transport document supplies its own number, and its title
if it names the member that has that. Otherwise give --number, and one of --consignee, --endorsee and --blank.
Running a saved command again gives the first receipts. With --file, a void bill's number is issued again;
--version 0 takes only a new number, as --from does.

Keep the receipt. It holds the salt that ties the document to the ledger, and travels with the document.

--from takes a manifest that 'bill plan' wrote, a folder of DCSA transport documents, or a JSON Lines file. A line of that
is a DCSA transport document, or says where a document is. It may name its own parties, for which the flags are the defaults:

  {"file": "a.pdf", "number": "A1", "holder": "bank1", "consignee": "bank2"}
  {"document": {...}, "holder": "bank1", "blank": true}

A bill cannot be taken back, so look first with --dry-run.`
	var many bulkIssue
	terms, flags := &many.Defaults, e.Flags()
	e.fileFlag("the bill: JSON, a PDF or anything else")
	flags.StringVar(&terms.Number, "number", "", "its number, unless it is a DCSA transport document")
	titleFlags(e.Command, terms)
	flags.BoolVar(&terms.Straight, "straight", false, "it is not to order")
	flags.BoolVar(&many.dryRun, "dry-run", false, "show who would get each bill, and send nothing")
	flags.StringVar(&many.Path, "from", "", "issue many: the `path` of a manifest, a folder or a JSON Lines file")
	flags.StringVar(&many.receipts, "receipts", "", "with --from, write each receipt to NUMBER.json in this `folder`")
	flags.BoolVar(&many.NumberFromName, "number-from-name", false, "with JSON Lines, number a line's file by its name, less the extension; for a folder, see 'bill plan'")
	e.MarkFlagsOneRequired("file", "from")
	for _, pair := range [][2]string{
		{"from", "file"}, {"from", "number"}, {"from", "receipt"}, {"from", "version"}, {"from", "ref"},
		{"file", "receipts"}, {"file", "number-from-name"},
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
		if sealed, err := a.sealsBills(); err != nil {
			return err
		} else if err := bill.CheckSealed(); sealed && err != nil {
			return a.failedWrite(cmd, err)
		}
		return a.printf(termsOf(bill), "Nothing was sent, and no node was asked. This would issue %s %v", bill.Number, termsOf(bill))
	}
	return e.Command
}

// sealsBills tells a dry run whether to apply the limits of sealed bills. A dry run needs no profile, and then cannot tell.
func (a *app) sealsBills() (bool, error) {
	if a.as == "" {
		return false, nil
	}
	sealed, err := door.Read(a.profileDisk(), func() (bool, error) { return client.ProfileSeals(a.as) })
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return sealed, unreadableIsWrongCall(err)
}

// titleFlags adds the flags that say who gets a new bill.
func titleFlags(cmd *cobra.Command, terms *bulk.Terms) {
	flags := cmd.Flags()
	flags.TextVar(&terms.Holder, "holder", trade.Party{}, "its first holder; a `party` is MEMBER or MEMBER:CUSTOMER")
	flags.TextVar(&terms.Endorsee, "endorsee", trade.Party{}, "the `party` to whose order it is")
	flags.TextVar(&terms.Consignee, "consignee", trade.Party{}, "the `party` to which it is consigned, which makes it straight")
	flags.BoolVar(&terms.Blank, "blank", false, "to bearer: any holder has the title")
	cmd.MarkFlagsMutuallyExclusive("endorsee", "consignee", "blank")
}

const planHint = `bill plan --from FOLDER --number-from-name '*.pdf' --out manifest.csv`

// withFlagHint adds the flag that would give a bill's terms what they lack.
func withFlagHint(err error) error {
	for cause, hint := range map[error]string{
		client.ErrNoNumber:         "--number, or for many files a manifest with their numbers, which 'bill plan' writes",
		client.ErrNoHolder:         "--holder",
		client.ErrNoTitle:          "--consignee, --endorsee or --blank",
		bulk.ErrEndorseeOfStraight: "--consignee",
		bulk.ErrNeedsManifest:      planHint + ", and give --from that file",
		bulk.ErrNoDocuments:        planHint,
	} {
		if errors.Is(err, cause) {
			return fmt.Errorf("%w (use %s)", err, hint)
		}
	}
	return err
}
