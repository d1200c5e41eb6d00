package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

func (a *app) creditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "credit",
		Short: "Issue, draw on and look up letters of credit",
		Long: "A credit's ID is BANK/NUMBER, such as bank1/LC-2027-0042. Amounts never reach the ledger, which counts in\n" +
			"shares of the credit's original amount. So a command that takes an --amount takes the --original too,\n" +
			"or reads it from the MT700 that --original-from names.",
	}
	cmd.AddCommand(a.creditIssueCommand(), a.amendCommand(), a.presentCommand(), a.honourCommand(), a.reimburseCommand(),
		a.grantCommand(trade.OpNoteCredit), a.creditShowCommand(), a.historyCommand(trade.KindCredit), a.listCommand(trade.KindCredit))
	cmd.AddCommand(a.plainCommands(trade.KindCredit)...)
	return cmd
}

func (a *app) reimburseCommand() *cobra.Command {
	e := a.event(trade.OpReimburse, "reimburse ID")
	e.Long = e.Short + ".\nWrite it before you pay. It is refused if that bank has kept the bills, unless you give --without-bills.\n" +
		"Once the confirmer has reimbursed, the issuer owes that bank instead, and must give --to-confirmer."
	e.Flags().BoolVar(&e.action.ToConfirmer, "to-confirmer", false, "you repay the confirmer, which has repaid the bank that honoured")
	e.Flags().BoolVar(&e.action.WithoutBills, "without-bills", false, "the bills have been kept, and you repay all the same")
	return e.Command
}

func (a *app) honourCommand() *cobra.Command {
	e := a.event(trade.OpHonour, "honour ID")
	e.Aliases = []string{"honor", "waive"}
	amounts := e.amountFlags("honour it only if it is for this much")
	e.complete = func([]string) error {
		if !amounts.given() {
			return nil
		}
		share, err := amounts.share()
		e.action.Expected = &share
		return err
	}
	return e.Command
}

// expiryFlag adds --expiry. It takes no duration, which would make a repeat of the command another write.
func (e *event) expiryFlag(usage string) {
	e.Flags().Var((*expiry)(&e.action.Expiry), "expiry", usage+": a day in UTC, such as 2027-04-30, or an RFC 3339 time")
}

type expiry entry.Time

func (x *expiry) Type() string { return "date" }

func (x *expiry) String() string {
	if *x == 0 {
		return ""
	}
	return entry.Time(*x).String()
}

func (x *expiry) Set(text string) error {
	moment, err := trade.ParseExpiry(text)
	*x = expiry(moment)
	return err
}

func (a *app) presentCommand() *cobra.Command {
	e := a.event(trade.OpPresent, "present ID --bill BILL (--amount X --original Y | --percent P)")
	bills := e.Flags().StringArray("bill", nil, "the `ID` of a bill that you hold; repeat the flag for more")
	versions := e.Flags().UintSlice("bill-versions", nil, "present the bills only at these `versions`, in their order, such as 3,1")
	e.Flags().StringVar(&e.action.Drawing, "drawing", "", "a `number` for the drawing that is new to the credit (default: a random one)")
	e.filesFlag("another document, such as the invoice; repeat the flag for more")
	amounts := e.amountFlags("how much to draw")
	e.MarkFlagsOneRequired("amount", "percent")
	e.complete = func([]string) (err error) {
		if e.action.Bills, err = namedBills(*bills, *versions); err != nil {
			return err
		}
		e.action.Share, err = amounts.share()
		return err
	}
	return e.Command
}

func (a *app) creditShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show ID", Short: "Show a credit and its drawings", Args: cobra.ExactArgs(1)}
	limit := cmd.Flags().Int("limit", 100, "the most drawings to show, up to 1000")
	after := cmd.Flags().String("after", "", "show the drawings after this `number`")
	return a.reading(cmd, func(ctx context.Context, c *client.Client, read client.Read, args []string) error {
		credit, err := c.Credit(ctx, read, args[0])
		if err != nil {
			return err
		}
		page, err := c.Drawings(ctx, read, cmp.Or(credit.SealedID, credit.ID), *after, *limit)
		if err != nil {
			return err
		}
		return a.print(struct {
			*client.Credit
			Drawings   []trade.Drawing `json:"drawings"`
			DrawingsAt uint64          `json:"drawings_position"`
			Next       string          `json:"next,omitempty"`
		}{credit, page.Drawings, page.Position, page.Next}, func(w io.Writer) {
			writeCredit(w, credit)
			writeDrawings(w, page)
		})
	})
}

func writeCredit(w io.Writer, c *client.Credit) {
	fmt.Fprintf(w, "Credit\t%s\nState\t%v\nBeneficiary\t%v\nNominated bank\t%s\n", c.ID, c.State, c.Beneficiary, cmp.Or(c.Nominated, "none"))
	writeSealed(w, c.Sealed)
	if c.Advised {
		fmt.Fprintf(w, "Advised\tby %s\n", c.AdvisingBank())
	}
	if c.Confirmed {
		fmt.Fprintf(w, "Confirmed\tby %s\n", c.Confirmer())
	}
	fmt.Fprintf(w, "Expiry\t%v%s\nDrawn\t%v of the original amount; the cap is %v\n", c.Expiry, onlyIf(c.Expired, " (expired)")+onlyIf(c.ClocksDisagree, client.DisagreeNote), c.Drawn, c.Cap)
	if pending := c.Amendment; pending.Pending {
		change := fmt.Sprintf("an amendment to a cap of %v and expiry %v", pending.Terms.Cap, pending.Terms.Expiry)
		if pending.Cancels {
			change = "its cancellation"
		}
		fmt.Fprintf(w, "Pending\t%s%s%s\n", change, onlyIf(pending.BeneficiaryAccepted, ", accepted by the beneficiary"), onlyIf(pending.ConfirmerAccepted, ", accepted by the confirmer"))
	}
	writeVersion(w, &c.History, c.Position)
}

func writeDrawings(w io.Writer, page *client.DrawingPage) {
	if len(page.Drawings) > 0 {
		fmt.Fprintln(w, "\nDRAWING\tSTATE\tSHARE\tPRESENTER\tBILLS")
	}
	for _, d := range page.Drawings {
		var bills []string
		for _, bill := range d.Bills {
			bills = append(bills, bill.ID)
		}
		fmt.Fprintf(w, "%s\t%s\t%v\t%s\t%s\n", d.Number, drawingState(&d), d.Share, d.Presenter, strings.Join(bills, ", "))
	}
	writeNext(w, "after", page.Next)
}

func drawingState(d *trade.Drawing) string {
	by := func(words string, banks ...string) string {
		names := strings.Join(banks, " and ")
		return onlyIf(names != "", words+" by "+names)
	}
	return d.State.String() + onlyIf(d.State == trade.Refused, by("", d.RefusedBy...)) + by("", d.Payer) + onlyIf(d.Waived, ", waived") +
		onlyIf(d.Late, ", late") + by(", disputed", d.DisputedBy...) + by(", reimbursed", d.ReimbursedBy...) +
		by(", bills kept", d.KeptBy) + onlyIf(d.HeldBy != "", fmt.Sprintf(", bills locked at %s, which may keep them after %v", d.HeldBy, d.KeepAfter))
}
