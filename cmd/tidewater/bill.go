package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

func (a *app) billCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "bill", Short: "Issue, pass on and look up bills of lading", Long: "A bill's ID is CARRIER/NUMBER, such as shipper1/TWL-2027-000117."}

	transfer := a.event(trade.OpTransfer, "transfer ID --to HOLDER")
	transfer.partyFlag(&transfer.action.Holder, "to", "the new holder")
	require(transfer.Command, "to")

	release := a.event(trade.OpRelease, "release ID")
	release.partyFlag(&release.action.Holder, "to", "also transfer it to this holder")

	accept := a.event(trade.OpAcceptSurrender, "accept ID")
	accept.Flags().BoolVar(&accept.action.KeepsNumber, "keeps-number", false, "needed to make a bill void that has been paid for: you will issue it again only under this number; for others, use 'bill replace'")

	surrender := a.event(trade.OpSurrender, "surrender ID")
	purpose := surrender.Flags().String("for", "delivery", "delivery of the goods, amendment of the bill, or paper to take its place")
	surrender.complete = func([]string) error {
		switch *purpose {
		case "delivery":
		case "amendment":
			surrender.action.ForAmendment = true
		case "paper":
			surrender.action.Op = trade.OpSurrenderForPaper
		default:
			return wrongCall("--for is delivery, amendment or paper, not %q", *purpose)
		}
		return nil
	}

	cmd.AddCommand(a.billIssueCommand(), a.billPlanCommand(), a.replaceCommand(), transfer.Command, a.endorseCommand(), release.Command, surrender.Command, accept.Command,
		a.event(trade.OpCertify, "certify ID --receipt FILE").Command,
		a.grantCommand(trade.OpNoteBill), a.billShowCommand(), a.billDossierCommand(), a.historyCommand(trade.KindBill), a.listCommand(trade.KindBill))
	cmd.AddCommand(a.offerCommands()...)
	cmd.AddCommand(a.plainCommands(trade.KindBill)...)
	return cmd
}

func (a *app) endorseCommand() *cobra.Command {
	e := a.event(trade.OpEndorse, "endorse ID (--to ENDORSEE | --blank)")
	e.partyFlag(&e.action.Endorsee, "to", "the endorsee, who may endorse it further")
	e.Flags().BoolVar(&e.action.Named, "named", false, "to the endorsee alone and not to its order, which ends the chain")
	e.Flags().BoolVar(&e.action.Blank, "blank", false, "in blank: whoever holds it has the title")
	e.partyFlag(&e.action.Holder, "holder", "also transfer it to this holder")
	transfer := e.Flags().Bool("transfer", false, "also transfer it to the endorsee")
	for _, pair := range [][2]string{{"blank", "to"}, {"blank", "named"}, {"blank", "transfer"}, {"holder", "transfer"}} {
		e.MarkFlagsMutuallyExclusive(pair[:]...)
	}
	e.complete = func([]string) error {
		if e.action.Endorsee.IsZero() && !e.action.Blank {
			return wrongCall("name the endorsee with --to, or give --blank")
		}
		if *transfer {
			e.action.Holder = e.action.Endorsee
		}
		return nil
	}
	return e.Command
}

func (a *app) billShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show [ID] [--file FILE --proof RECEIPT]",
		Short: "Show who holds a bill, or check that a file is its live document",
		Long: "Show who holds a bill. With --file and --proof, also check that the file gives good title. The exit status is\n" +
			"then 1 if it is another document or bill, or is surrendered or ended, and 3 if the bill is locked or the read is --stale.",
		Args: cobra.MaximumNArgs(1),
	}
	file := cmd.Flags().String("file", "", "the document that you were sent")
	proof := cmd.Flags().String("proof", "", "the receipt of its issue")
	cmd.MarkFlagsRequiredTogether("file", "proof")
	return a.reading(cmd, func(ctx context.Context, c *client.Client, read client.Read, args []string) error {
		if len(args) == 0 && *file == "" {
			return wrongCall("give the bill's ID, or --file and --proof")
		}
		if len(args) > 0 && args[0] == "" {
			return wrongCall("the bill's ID is empty")
		}
		if *file != "" {
			return a.checkTitle(ctx, c, read, strings.Join(args, ""), *file, *proof)
		}
		bill, err := c.Bill(ctx, read, args[0])
		if err != nil {
			return err
		}
		return a.print(bill, func(w io.Writer) { writeBill(w, bill) })
	})
}

func (a *app) checkTitle(ctx context.Context, c *client.Client, read client.Read, id, path, proofPath string) error {
	file, err := document.ReadToCheck(path)
	if err != nil {
		return unreadableIsWrongCall(err)
	}
	proof, err := readNamed(proofPath, receipt.Parse)
	if err != nil {
		return err
	}
	title, err := c.CheckTitle(ctx, read, id, file, proof)
	if err != nil {
		return err
	}
	bill := title.Bill
	var result any = struct {
		dossier.Judgement
		Live bool `json:"live"`
		*client.Bill
	}{title.Judgement, title.Live(), bill}
	subject := onlyIf(title.Inside, `the "document" inside `) + path
	verdict := fmt.Sprintf("%s is the live document of bill %s%s.", subject, bill.ID, onlyIf(title.Lock != "", ", which is "+title.Lock))
	if title.State != trade.Active {
		verdict = fmt.Sprintf("%s was issued as bill %s, but is %v.", subject, bill.ID, title.State)
	}
	if title.Verdict == dossier.Unreadable {
		verdict = fmt.Sprintf("%s was issued as bill %s. To read that, ask for its dossier, or for a grant of its key.", subject, bill.ID)
	}
	if title.State != bill.State { // the holder of the new document has no claim under this one, so it is kept apart
		result = map[string]any{"verdict": title.Verdict, "live": false, "position": bill.Position, "id": bill.ID, "state": title.State, "replaced_by": bill}
		verdict += " Another document has been issued under its number:"
	}
	return cmp.Or(a.print(result, func(w io.Writer) {
		fmt.Fprintf(w, "%s: %s\n", headlines[title.Verdict], verdict)
		writeBill(w, bill)
	}), titleError(path, title.Judgement))
}

func writeBill(w io.Writer, b *client.Bill) {
	fmt.Fprintf(w, "Bill\t%s\nState\t%v\nHolder\t%v\nTitle\t%s\n", b.ID, b.State, b.Holder, b.Title())
	writeSealed(w, b.Sealed)
	if b.Pledged {
		fmt.Fprintf(w, "Pledged\tto %s\n", b.Holder.Member)
	}
	if b.Credit != "" {
		fmt.Fprintf(w, "Locked\tby drawing %s of credit %s\n", b.Drawing, b.Credit)
	}
	if !b.Offer.IsZero() {
		fmt.Fprintf(w, "Offered\t%s%s\n", b.Offer.Summary(), onlyIf(b.Lapsed, "; the offer has lapsed")+onlyIf(b.ClocksDisagree, client.DisagreeNote))
	}
	for _, paid := range b.Paid {
		fmt.Fprintf(w, "Paid for\tto %v, under credit %s\n", paid.Beneficiary, paid.Credit)
	}
	writeVersion(w, &b.History, b.Position)
}
