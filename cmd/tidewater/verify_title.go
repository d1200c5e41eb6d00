package main

import (
	"fmt"
	"io"

	"tidewater.example/tidewater/dossier"
)

// This file gives a verdict on a bill's title its words and its exit status, for every command.

var headlines = map[dossier.Verdict]string{
	dossier.GoodTitle:   "Good title",
	dossier.Locked:      "Locked",
	dossier.Unconfirmed: "True, but not shown to be up to date",
	dossier.Wrapped:     "True of only a part of the file",
	dossier.Stale:       "Not fresh",
	dossier.Unreadable:  "Sealed, and not readable",
	dossier.NotLive:     "Not live",
	dossier.OtherBill:   "Another bill",
}

// titleError returns nil only for good title.
func titleError(path string, j dossier.Judgement) error {
	switch j.Verdict {
	case dossier.GoodTitle:
		return nil
	case dossier.Wrapped:
		return exitError{exitNotNow, fmt.Errorf("the file holds the bill, and more: %w", j.Err())}
	case dossier.Unconfirmed, dossier.Locked, dossier.Unreadable:
		return exitError{exitNotNow, fmt.Errorf("%s shows no good title: %w", path, j.Err())}
	}
	return exitError{exitRefused, fmt.Errorf("%s is not valid: %w", path, j.Err())}
}

func writeHeadline(w io.Writer, f *dossier.Finding) {
	fmt.Fprintf(w, "%s: as of %v, %s%s.\n", headlines[f.Verdict], f.Time, describeFinding(f), onlyIf(f.Offer.HasLapsed(f.Time), ", which offer has lapsed"))
}

func describeFinding(f *dossier.Finding) string {
	if f.State.Ended() && len(f.History) > 0 { // Its number may be live under another document.
		return fmt.Sprintf("this document of bill %s is %v", f.Bill, f.State)
	}
	return f.Summary(f.Bill)
}

// writeCautions says what a reader must not conclude from a finding.
func writeCautions(w io.Writer, f *dossier.Finding) {
	if f.Verdict == dossier.Unconfirmed {
		fmt.Fprintln(w, "To know who holds the bill now, name it with --bill, and demand a fresh certification with --ref or --max-age.")
	}
	if f.Verdict == dossier.GoodTitle && !f.Endorsee.IsZero() && f.Endorsee != f.Holder {
		fmt.Fprintf(w, "The goods are due to %v. %v only holds the bill.\n", f.Endorsee, f.Holder)
	}
}
