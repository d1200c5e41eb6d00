package main

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/bulk"
	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

// bulkIssue is the flags of 'bill issue --from'.
type bulkIssue struct {
	bulk.Source
	receipts string
	inNameOf string
	dryRun   bool
}

const resultPlanned = "would be sent"

// bulkResult is what became of one document.
type bulkResult struct {
	Source string `json:"source"`
	Result string `json:"result"` // saved, refused, not now, unknown or resultPlanned
	Rule   string `json:"rule,omitempty"`
	Error  string `json:"error,omitempty"`
	*billTerms
	*eventResult
}

// billTerms is who gets a bill.
type billTerms struct {
	Number   string      `json:"number"`
	Holder   trade.Party `json:"holder"`
	Endorsee trade.Party `json:"endorsee,omitzero"` // or consignee
	Straight bool        `json:"straight"`
	Title    string      `json:"title"`
}

func termsOf(b client.NewBill) *billTerms {
	bill := trade.Bill{Straight: b.Straight, Endorsee: b.Endorsee}
	return &billTerms{Number: b.Number, Holder: b.Holder, Endorsee: b.Endorsee, Straight: b.Straight, Title: bill.Title()}
}

func (t *billTerms) String() string { return fmt.Sprintf("to %v: %s", t.Holder, t.Title) }

// bulkLine is a result as it is printed. In JSON it has only a text.
type bulkLine struct{ source, text string }

// bulkSummary is printed as JSON with one more field, "results".
type bulkSummary struct {
	DryRun    bool     `json:"dry_run,omitempty"`
	Planned   int      `json:"planned,omitempty"`
	Saved     int      `json:"saved"`
	Duplicate int      `json:"duplicate"` // of those saved, how many had been before
	Refused   int      `json:"refused"`
	Unsettled int      `json:"unsettled"` // not now or unknown
	Skipped   []string `json:"skipped,omitempty"`
	Repeat    string   `json:"repeat,omitempty"`

	// Of each result it keeps only what is to be printed.
	asJSON bool
	lines  []bulkLine
}

func (s *bulkSummary) add(item *bulk.Item) {
	if item.Skipped {
		s.Skipped = append(s.Skipped, item.Place)
		return
	}
	r := &bulkResult{Source: item.Place, Result: resultSaved}
	defer s.render(r)
	if item.Done != nil {
		result := resultOf(item.Done)
		r.eventResult = &result
	}
	if item.Done != nil || item.Err == nil {
		r.billTerms = termsOf(item.Bill)
	}
	switch {
	case item.Err != nil:
		f := failureOf(withFlagHint(item.Err))
		if isUnreadItem(item) {
			f.Result = client.NotNow.String()
		}
		if r.Result, r.Rule, r.Error = f.Result, f.Rule, f.Error; r.Result == client.Refused.String() {
			s.Refused++
		} else {
			s.Unsettled++
		}
	case s.DryRun:
		r.Result = resultPlanned
		s.Planned++
	default:
		if s.Saved++; r.Duplicate {
			s.Duplicate++
		}
	}
}

func (s *bulkSummary) String() string {
	if s.DryRun {
		return fmt.Sprintf("Nothing was sent, and no node was asked: %d would be sent, %d refused, %d not read", s.Planned, s.Refused, s.Unsettled)
	}
	return fmt.Sprintf("%d saved (%d of them before), %d refused, %d not now or unknown", s.Saved, s.Duplicate, s.Refused, s.Unsettled)
}

func (s *bulkSummary) render(r *bulkResult) {
	line := bulkLine{source: r.Source}
	switch {
	case s.asJSON:
		text, _ := json.Marshal(r) // It has no field that can fail.
		line = bulkLine{text: string(text)}
	case r.Error != "":
		line.text = onlyIf(!strings.HasPrefix(r.Error, r.Result), r.Result+": ") + r.Error
	case s.DryRun:
		line.text = fmt.Sprintf("would issue %s %v", r.Number, r.billTerms)
	default:
		line.text = fmt.Sprintf("%ssaved at position %d: %s %v%s", onlyIf(r.Duplicate, "already "), r.Position, r.ID, r.billTerms, onlyIf(r.Void, "; void since"))
	}
	s.lines = append(s.lines, line)
}

// print writes line by line. app.print would hold the whole several times over.
func (s *bulkSummary) print(to io.Writer) error {
	w := bufio.NewWriter(to) // which keeps its first error for Flush
	if s.asJSON {
		s.printJSON(w)
	} else {
		s.printTable(w)
	}
	return w.Flush()
}

func (s *bulkSummary) printJSON(w io.Writer) {
	counts, _ := json.Marshal(s) // It has no field that can fail.
	fmt.Fprintf(w, `%s,"results":[`, bytes.TrimSuffix(counts, []byte("}")))
	for i, line := range s.lines {
		fmt.Fprint(w, onlyIf(i > 0, ","), line.text)
	}
	fmt.Fprintln(w, "]}")
}

func (s *bulkSummary) printTable(w io.Writer) {
	lines, width := s.lines, 0
	for _, name := range s.Skipped {
		lines = append(lines, bulkLine{name, "skipped: hidden, or not JSON"})
	}
	for _, line := range lines {
		width = max(width, utf8.RuneCountInString(line.source))
	}
	for _, line := range lines {
		fmt.Fprintln(w, inert(fmt.Sprintf("%-*s  %s", width, line.source, line.text)))
	}
	fmt.Fprintf(w, "%v.\n", s)
}

func (a *app) issueMany(cmd *cobra.Command, b *bulkIssue) error {
	b.Progress = reportReading(cmd)
	items, err := b.Read()
	if errors.Is(err, bulk.ErrNeedsManifest) {
		return wrongCall("%w", withFlagHint(err))
	} else if err != nil {
		return unreadableIsWrongCall(err)
	}
	if err := a.tieToBills(items); err != nil {
		return err
	}
	if b.dryRun {
		if sealed, err := a.sealsBills(); err != nil {
			return err
		} else if sealed {
			items = asSealed(items)
		}
		return a.reportBulk(cmd, b, items)
	}
	return a.writing(cmd, nil, func(c *client.Client) error {
		if err := b.makeReceiptFolder(); err != nil {
			return err
		}
		return a.reportBulk(cmd, b, b.keepReceipts(bulk.Issue(cmd.Context(), c, items, nil, client.InNameOf(b.inNameOf))))
	})
}

// asSealed refuses the items that are sound, but could not be sealed.
func asSealed(items iter.Seq[*bulk.Item]) iter.Seq[*bulk.Item] {
	return func(yield func(*bulk.Item) bool) {
		for item := range items {
			if item.Err == nil && !item.Skipped {
				item.Err = item.Bill.CheckSealed()
			}
			if !yield(item) {
				return
			}
		}
	}
}

// reportReading says each second how many documents have been read, and ends the reading if the command is interrupted.
func reportReading(cmd *cobra.Command) bulk.Progress {
	told := time.Now()
	return func(read int) error {
		if time.Since(told) > time.Second {
			progress("%d documents read so far", read)
			told = time.Now()
		}
		return cmd.Context().Err()
	}
}

// tieToBills ties the repeat to the bills among the items. A run that could not read them all is not tied, since its
// repeat must take more than it has seen.
func (a *app) tieToBills(items iter.Seq[*bulk.Item]) error {
	bills, whole := sha256.New(), true
	for item := range items {
		if whole = whole && !isUnreadItem(item); item.Err == nil && !item.Skipped {
			fmt.Fprintf(bills, "%q %v %v %d\n", item.Bill.Number, termsOf(item.Bill), item.Bill.File.Checksum, item.Version)
		}
	}
	if !whole && a.input == "" {
		return nil
	}
	return a.tieTo(bills.Sum(nil))
}

// isUnreadItem tells whether an item's file is there, and may well be sound.
func isUnreadItem(item *bulk.Item) bool {
	_, unread := errors.AsType[*fs.PathError](item.Err)
	return unread && item.Done == nil && !errors.Is(item.Err, fs.ErrNotExist)
}

func (a *app) reportBulk(cmd *cobra.Command, b *bulkIssue, items iter.Seq[*bulk.Item]) error {
	s, told := &bulkSummary{DryRun: b.dryRun, asJSON: a.json}, time.Now()
	for item := range items {
		if s.add(item); b.dryRun && cmd.Context().Err() != nil {
			return cmd.Context().Err()
		}
		if time.Since(told) > time.Second {
			progress("%v so far", s)
			told = time.Now()
		}
	}
	if len(s.Skipped) > 0 && len(s.lines) == 0 {
		return withFlagHint(fmt.Errorf("%s: %w", b.Path, bulk.ErrNoDocuments))
	} else if len(s.lines) == 0 {
		return fmt.Errorf("%s holds no documents", b.Path)
	}
	if s.Unsettled > 0 {
		s.Repeat = a.commandLine(cmd)
	}
	a.printed = a.json
	switch err := s.print(os.Stdout); {
	case err != nil:
		return toRepeat(exitError{exitNotNow, err}, a.commandLine(cmd))
	case s.Unsettled > 0:
		return toRepeat(fmt.Errorf("%d of %d documents are not finished", s.Unsettled, len(s.lines)), s.Repeat)
	case s.Refused > 0:
		return fmt.Errorf("%d of %d documents were refused", s.Refused, len(s.lines))
	}
	return nil
}
