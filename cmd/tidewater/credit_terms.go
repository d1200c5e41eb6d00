package main

import (
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

// This file has the commands that set a credit's terms, and the flags for amounts. An MT700 or an MT707 stands in for most of those.

func (a *app) creditIssueCommand() *cobra.Command {
	e := a.event(trade.OpIssueCredit, "issue --file TERMS --beneficiary PARTY")
	e.Args = cobra.NoArgs
	e.Long = `Open a credit, as its issuing bank. A SWIFT MT700 supplies its own number, expiry and tolerance, and a flag
that contradicts it is refused. Any other file needs --number and --expiry.`
	flags := e.Flags()
	e.fileFlag("its terms, with the amount, such as an MT700")
	flags.StringVar(&e.action.Document, "number", "", "its number")
	e.partyFlag(&e.action.Beneficiary, "beneficiary", "who may draw on it")
	flags.StringVar(&e.action.Nominated, "nominated", "", "the `bank` that may advise, present and honour")
	flags.StringVar(&e.action.Advising, "advising", "", "the advising `bank`, if not the nominated one")
	flags.StringVar(&e.action.Confirming, "confirming", "", "the `bank` that is asked to confirm")
	e.expiryFlag("when it expires")
	tolerance := flags.String("tolerance", "", "by how many `percent` the drawings may exceed the amount (default: the MT700's, or 0)")
	require(e.Command, "file", "beneficiary")
	e.complete = func([]string) (err error) {
		if *tolerance != "" {
			if e.action.Cap, err = converted(document.CapOf("100", "100", strings.TrimSuffix(*tolerance, "%"))); err != nil {
				return err
			}
		}
		// Any other objection must wait for the ledger, where an earlier release may have saved this very write.
		if _, _, err = e.action.IssueTerms(); errors.Is(err, document.ErrTermNeeded) && e.action.File.Credit == nil {
			return wrongCall("%w (use --number and --expiry)", err)
		}
		return nil
	}
	return e.Command
}

func (a *app) amendCommand() *cobra.Command {
	e := a.event(trade.OpAmend, "amend ID --file TERMS")
	e.Long = `Propose new terms for your credit. The old ones bind until they are accepted. A SWIFT MT707, or an MT700 that restates
the credit, supplies the new terms, and a flag that contradicts it is refused. If it has an amount, give --original or --original-from.`
	e.fileFlag("the new terms")
	require(e.Command, "file")
	e.expiryFlag("the new expiry")
	amounts := e.amountFlags("the credit's new amount")
	tolerance := e.Flags().String("tolerance", "", "by how many `percent` the drawings may exceed the new amount (default: as issued, if no amendment can have changed it)")
	e.complete = func([]string) error {
		amount, err := amounts.read()
		if amount.Tolerance = strings.TrimSuffix(*tolerance, "%"); err != nil || amount == (client.Amount{}) {
			return err
		}
		e.action.Amount = amount
		if _, err = amount.CapFor(e.action.File); errors.Is(err, document.ErrTermNeeded) {
			return wrongCall("%w (use --amount or --percent)", err)
		}
		_, err = converted(0, err)
		return err
	}
	return e.Command
}

func converted(share trade.Share, err error) (trade.Share, error) {
	if err != nil {
		return 0, wrongCall("%w", err)
	}
	return share, nil
}

// amountFlags are the ways to give an amount.
type amountFlags struct {
	event                                   *event
	amount, original, originalFrom, percent string
}

func (e *event) amountFlags(what string) *amountFlags {
	f, flags := &amountFlags{event: e}, e.Flags()
	flags.StringVar(&f.amount, "amount", "", what+", such as 74115.50")
	flags.StringVar(&f.original, "original", "", "the `amount` with which the credit was issued")
	flags.StringVar(&f.originalFrom, "original-from", "", "read that amount from this `file`, the MT700 of the credit's issue")
	flags.StringVar(&f.percent, "percent", "", what+", as a percentage of the original amount")
	e.MarkFlagsMutuallyExclusive("amount", "percent")
	e.MarkFlagsMutuallyExclusive("original", "original-from", "percent")
	return f
}

func (f *amountFlags) given() bool { return f.amount+f.original+f.originalFrom+f.percent != "" }

// read returns the amount and the original one. Either is empty if it is not given.
func (f *amountFlags) read() (client.Amount, error) {
	switch {
	case f.percent != "":
		return client.Amount{New: cmp.Or(strings.TrimSuffix(f.percent, "%"), f.percent), Original: "100", InPercent: true}, nil
	case f.originalFrom != "":
		file, err := document.ReadToCheck(f.originalFrom)
		if err != nil {
			return client.Amount{}, unreadableIsWrongCall(err)
		}
		if f.original, err = file.OriginalAmount(f.event.action.Document); err != nil {
			return client.Amount{}, wrongCall("--original-from: %w", err)
		}
		f.event.action.OriginalFrom = file
		f.event.input = append(f.event.input, f.original...)
		return client.Amount{New: f.amount, Original: f.original, Currency: file.Credit.Currency}, nil
	case f.amount != "" && f.original == "":
		return client.Amount{}, wrongCall("--amount needs --original, or --original-from with the credit's MT700")
	}
	return client.Amount{New: f.amount, Original: f.original}, nil
}

// share returns the share of a drawing.
func (f *amountFlags) share() (trade.Share, error) {
	amount, err := f.read()
	if err != nil {
		return 0, err
	}
	if amount.New == "" {
		return 0, wrongCall("the original amount goes with --amount")
	}
	return converted(document.ShareOf(amount.New, amount.Original))
}
