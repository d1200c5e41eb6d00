package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

func (a *app) offerCommands() []*cobra.Command {
	offer := a.event(trade.OpOffer, "offer ID --to RECIPIENT")
	terms := &offer.action.Offer
	offer.partyFlag(&terms.To, "to", "who may take it")
	require(offer.Command, "to")
	offer.Flags().BoolVar(&terms.Endorse, "endorse", false, "pass the title with the bill, to the recipient's order")
	offer.Flags().BoolVar(&terms.AgainstPayment, "against-payment", false, "keep the bill until you say 'bill paid'; you cannot retract such an offer")
	lasts := offer.Flags().Duration("lapses-after", client.DefaultOfferTime, "how long the offer lasts, such as 90m or 72h")
	offer.complete = func([]string) error {
		if *lasts < time.Millisecond || *lasts > trade.MaxOfferTime {
			return wrongCall("--lapses-after is from 1ms to %v", trade.MaxOfferTime)
		}
		client.LapsingAfter(*lasts)(&offer.action)
		return nil
	}
	take := a.event(trade.OpTake, "take ID")
	possessionFlag(offer, "--endorse to pass the title too, or --possession-only")
	possessionFlag(take, "--possession-only, or decline the offer")
	return []*cobra.Command{offer.Command, take.Command}
}

// lapsedHint goes with the denial of any write on an offer that has lapsed.
const lapsedHint = "Do not wait, unless the clocks have leapt. The holder can offer the bill anew, and 'bill retract' or 'bill decline' ends this offer for good."

// possessionFlag adds --possession-only, and a hint to the error that its lack can cause.
func possessionFlag(e *event, hint string) {
	e.Flags().BoolVar(&e.action.PossessionOnly, "possession-only", false, "accept that the recipient does not get the title, and so cannot surrender the bill")
	save := e.RunE
	e.RunE = func(cmd *cobra.Command, args []string) error {
		err := save(cmd, args)
		if cause, ok := errors.AsType[*client.Error](err); ok && cause.Rule == client.RuleTitleStays {
			return fmt.Errorf("%w (use %s)", err, hint)
		}
		return err
	}
}
