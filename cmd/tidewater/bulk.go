package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

// bulkWindow is how many issues are in flight at once: enough to fill a request while another commits.
const bulkWindow = 2000

// bulkIssue is the flags of 'bill issue --from'.
type bulkIssue struct {
	source         string
	receipts       string
	numberFromName bool
	defaults       billTerms
}

// bulkResult is what became of one document.
type bulkResult struct {
	Source string `json:"source"`
	Result string `json:"result"` // saved, refused, not now or unknown
	Rule   string `json:"rule,omitempty"`
	Error  string `json:"error,omitempty"`
	*eventResult

	ready chan struct{}
}

type bulkSummary struct {
	Saved     int           `json:"saved"`
	Duplicate int           `json:"duplicate"` // of those saved, how many had been before
	Refused   int           `json:"refused"`
	Unsettled int           `json:"unsettled"` // not now or unknown
	Repeat    string        `json:"repeat,omitempty"`
	Results   []*bulkResult `json:"results"`
}

func (s *bulkSummary) add(r *bulkResult) {
	s.Results = append(s.Results, r)
	switch {
	case r.Error == "":
		if s.Saved++; r.Duplicate {
			s.Duplicate++
		}
	case r.Result == client.Refused.String():
		s.Refused++
	default:
		s.Unsettled++
	}
}

func (s *bulkSummary) String() string {
	return fmt.Sprintf("%d saved (%d of them before), %d refused, %d not now or unknown", s.Saved, s.Duplicate, s.Refused, s.Unsettled)
}

// issueMany needs no record of its progress: each issue is the same write whenever it is sent.
func (a *app) issueMany(cmd *cobra.Command, c *client.Client, b *bulkIssue) error {
	documents, err := b.documents()
	if err != nil {
		return unreadableIsWrongCall(err)
	}
	if err := b.makeReceiptFolder(); err != nil {
		return err
	}
	results := make(chan *bulkResult, bulkWindow)
	ctx, giveUp := context.WithCancel(cmd.Context())
	defer giveUp()
	go func() {
		defer close(results)
		readers := make(chan struct{}, runtime.GOMAXPROCS(0))
		// Documents are read in parallel, but claim their numbers in order: this map passes from each
		// to the next. So of two documents with one number, the first that is listed wins.
		turn := make(chan map[string]*bulkResult, 1)
		turn <- map[string]*bulkResult{}
		for source, read := range documents {
			r := &bulkResult{Source: source, ready: make(chan struct{})}
			results <- r
			readers <- struct{}{}
			mine, next := turn, make(chan map[string]*bulkResult, 1)
			turn = next
			go func() {
				bill, err := read()
				<-readers
				claims := <-mine
				before := r.claim(claims, bill, err)
				if next <- claims; before != nil {
					<-before.ready
				}
				if err == nil {
					err = b.issue(ctx, c, bill, r)
				}
				if errors.Is(err, context.DeadlineExceeded) {
					giveUp() // the network is down, and the rest need not each wait as long
				}
				r.finish(err)
			}()
		}
	}()
	summary, told := &bulkSummary{}, time.Now()
	for r := range results {
		<-r.ready
		if summary.add(r); time.Since(told) > time.Second {
			progress("%v so far", summary)
			told = time.Now()
		}
	}
	return a.printBulk(cmd, b, summary)
}

func (b *bulkIssue) makeReceiptFolder() error {
	if b.receipts == "" {
		progress("No receipts are kept. Counterparties need them: run this again with --receipts FOLDER to get them.")
		return nil
	}
	if err := os.MkdirAll(b.receipts, 0o700); err != nil {
		return err
	}
	folder, err := os.Stat(b.receipts)
	if source, _ := os.Stat(b.source); err == nil && os.SameFile(folder, source) {
		return wrongCall("--receipts must be another folder than the documents'")
	}
	return err
}

func (b *bulkIssue) issue(ctx context.Context, c *client.Client, bill client.NewBill, r *bulkResult) error {
	done, err := c.IssueBill(ctx, bill)
	if err != nil {
		return err
	}
	result := resultOf(done, bill.File)
	if r.eventResult = &result; b.receipts == "" {
		return nil
	}
	if err := b.writeReceipt(done); err != nil {
		return savedBut(done.Position, receiptNotWritten, err)
	}
	return nil
}

// writeReceipt does not sync, since running the command again writes the receipt again.
func (b *bulkIssue) writeReceipt(done *client.Done) error {
	_, number, _ := strings.Cut(done.Event.Document, "/")
	path := filepath.Join(b.receipts, url.PathEscape(number)+".json")
	if err := spareOtherFile(path); err != nil {
		return err
	}
	err := os.WriteFile(path, done.Receipt().Marshal(), 0o600)
	if err != nil {
		_ = os.Truncate(path, 0) // the next run would spare a part of a receipt
	}
	return err
}

// claim returns the document listed last before this one under the same number, if any.
func (r *bulkResult) claim(claims map[string]*bulkResult, bill client.NewBill, readErr error) (before *bulkResult) {
	if readErr == nil {
		number, _ := trade.NormalizeNumber(cmp.Or(bill.Number, bill.File.Number))
		before, claims[number] = claims[number], r
	}
	return before
}

func (r *bulkResult) finish(err error) {
	if r.Result = resultSaved; err != nil {
		f := failureOf(err)
		r.Result, r.Rule, r.Error = f.Result, f.Rule, f.Error
	}
	close(r.ready)
}

func (a *app) printBulk(cmd *cobra.Command, b *bulkIssue, s *bulkSummary) error {
	if len(s.Results) == 0 {
		return fmt.Errorf("%s holds no documents", b.source)
	}
	if s.Unsettled > 0 {
		s.Repeat = a.commandLine(cmd)
	}
	err := a.print(s, func(w io.Writer) {
		for _, r := range s.Results {
			if r.Error != "" {
				fmt.Fprintf(w, "%s\t%s\n", r.Source, onlyIf(!strings.HasPrefix(r.Error, r.Result), r.Result+": ")+r.Error)
			} else {
				fmt.Fprintf(w, "%s\t%ssaved at position %d: %s\n", r.Source, onlyIf(r.Duplicate, "already "), r.Position, r.ID)
			}
		}
		fmt.Fprintf(w, "%v.\n", s)
	})
	switch {
	case err != nil:
		return toRepeat(err, a.commandLine(cmd))
	case s.Unsettled > 0:
		return toRepeat(fmt.Errorf("%d of %d documents are not finished", s.Unsettled, len(s.Results)), s.Repeat)
	case s.Refused > 0:
		return fmt.Errorf("%d of %d documents were refused", s.Refused, len(s.Results))
	}
	return nil
}
