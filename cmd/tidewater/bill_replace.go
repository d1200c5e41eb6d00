package main

import (
	"cmp"
	"errors"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/bulk"
	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/member/evidence"
	"tidewater.example/tidewater/trade"
)

func (a *app) replaceCommand() *cobra.Command {
	e := a.event(trade.OpReplace, "replace ID [--merge ID]... --file FILE... --receipts FOLDER")
	e.read = bulk.ReadWhole
	e.Long = `End your bills that are surrendered for amendment, or void, and issue new numbers in their place, in one write.
Several files split a bill, --merge joins bills, and one file switches a bill. The new bills go to the party that
surrendered the old. No credit that has paid for an old bill pays for a new one.

A whole DCSA transport document supplies its own number, and its title if it names the member that has that. Otherwise give
--number for each file, in their order, and --blank, or --consignee or --endorsee once for all or once for each.

Keep the receipts, since each holds the salt of one new bill. Running a saved command again gives the same ones.`
	flags := e.Flags()
	e.filesFlag("a new bill; repeat the flag for each")
	require(e.Command, "file")
	merged := flags.StringArray("merge", nil, "the `ID` of another bill to end; repeat the flag for more")
	versions := flags.UintSlice("bill-versions", nil, "with --version, the `versions` of the merged bills, in their order, such as 3,2")
	var terms newBillFlags
	flags.StringArrayVar(&terms.numbers, "number", nil, "the `number` of a new bill")
	flags.StringArrayVar(&terms.endorsees, "endorsee", nil, "the `party` to whose order a new bill is")
	flags.StringArrayVar(&terms.consignees, "consignee", nil, "the `party` to which a new bill is consigned, which makes it straight")
	flags.BoolVar(&terms.blank, "blank", false, "the new bills are to bearer: any holder has the title")
	e.MarkFlagsMutuallyExclusive("endorsee", "consignee", "blank")
	e.receiptsFlag()
	e.complete = func([]string) (err error) {
		if e.action.Bills, err = namedBills(*merged, *versions); err == nil {
			e.action.NewBills, err = terms.bills(e.action.File.Files())
		}
		return err
	}
	save := e.RunE
	e.RunE = func(cmd *cobra.Command, args []string) error {
		err := save(cmd, args)
		if errors.Is(err, client.ErrNoNumber) || errors.Is(err, client.ErrNoTitle) {
			return wrongCall("%w (see --number, --consignee, --endorsee and --blank)", err)
		}
		return err
	}
	return e.Command
}

// newBillFlags are the terms of a replacement's new bills.
type newBillFlags struct {
	numbers, endorsees, consignees []string
	blank                          bool
}

func (f *newBillFlags) bills(files []*document.Document) (bills []client.NewBill, err error) {
	titles := append(f.endorsees, f.consignees...) //nolint:gocritic // at most one of them is given
	if len(f.numbers) > 0 && len(f.numbers) != len(files) {
		return nil, wrongCall("there are %d files and %d numbers: give --number once for each file, in the same order", len(files), len(f.numbers))
	} else if len(titles) > 1 && len(titles) != len(files) {
		return nil, wrongCall("there are %d files and %d parties: name one for all the new bills, or one for each", len(files), len(titles))
	}
	for i, file := range files {
		bill := client.NewBill{Straight: len(f.consignees) > 0, Blank: f.blank}
		if len(f.numbers) > 0 {
			bill.Number = f.numbers[i]
		}
		if len(titles) > 0 {
			if bill.Endorsee, err = trade.ParseParty(titles[i%len(titles)]); err != nil {
				return nil, wrongCall("%w", err)
			}
		}
		isStraight := file.Waybill || file.ToOrder != nil && !*file.ToOrder
		if f.blank && len(files) > 1 && (isStraight || file.NamesTitle()) {
			return nil, wrongCall("file %d is straight, or names a consignee or an endorsee, so a --blank for all cannot send it to bearer", i+1)
		} else if isStraight && len(f.endorsees) > 0 {
			return nil, wrongCall("file %d: %w", i+1, bulk.ErrEndorseeOfStraight)
		}
		bills = append(bills, bill)
	}
	return bills, nil
}

func namedBills(ids []string, versions []uint) ([]trade.BillVersion, error) {
	named := client.Presentation{Bills: ids}
	for _, version := range versions {
		named.Versions = append(named.Versions, uint64(version))
	}
	bills, err := named.Named()
	if err != nil {
		return nil, wrongCall("--bill-versions: %w", err)
	}
	return bills, nil
}

// receiptsFlag adds --receipts, for the new bills of a replacement.
func (e *event) receiptsFlag() {
	e.Flags().StringVar(&e.receipts, "receipts", "", "write the receipt of each new bill of a replacement to NUMBER.json in this `folder`")
}

// issuedResult is what --json shows of a replacement's new bill.
type issuedResult struct {
	ID       string            `json:"id"`
	Checksum document.Checksum `json:"checksum"`
}

func (e *event) keepReceiptsOfIssues(done *client.Done) (err error) {
	for _, issue := range done.Issues {
		if _, number, _ := strings.Cut(issue.Event.Document, "/"); e.receipts != "" {
			err = cmp.Or(err, keepReceipt(filepath.Join(e.receipts, evidence.ReceiptName(number)), issue.Receipt))
		}
	}
	return err
}
