package rivals

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

// checkSales holds the record to the promises of docs/sealing.md. It reads the ledger as the seller's bank, with a new client.
func (m *market) checkSales(sales []*sale) {
	reader := m.newcomer("bank2")
	var checks errgroup.Group
	checks.SetLimit(16)
	for _, s := range sales {
		checks.Go(func() error {
			if err := m.checkSale(reader, s); err != nil {
				m.Errorf("%s: %v", s.bill, err)
			}
			return nil
		})
	}
	_ = checks.Wait() // they report for themselves
	issued := 0
	for query := (client.ListQuery{Member: "shipper1"}); ; {
		page := must(m.as("auditor1").Issued(m.ctx, client.Read{}, query))
		if issued, query.After = issued+len(page.Items), page.Next; page.Next == "" {
			break
		}
	}
	if issued != len(sales) {
		m.Errorf("%d numbers were issued as %d bills", len(sales), issued)
	}
}

func (m *market) checkSale(reader *client.Client, s *sale) error {
	var winners []*call
	for _, contest := range s.contests {
		before := len(winners)
		var answers []error
		for _, c := range contest {
			if c.done != nil {
				winners = append(winners, c)
			} else {
				answers = append(answers, c.denial)
			}
		}
		if saved := len(winners) - before; saved != 1 {
			return fmt.Errorf("%d calls were saved in the contest to %s: %v", saved, contest[0].typed, answers)
		}
	}

	// The histories have each write that got a receipt, as it was typed, and no other.
	events := map[uint64]client.Event{}
	for _, c := range winners[:3] { // the issues of the bill and of both credits
		history, err := reader.History(m.ctx, client.Read{}, trade.KindOf(c.action.Op), c.done.Event.Document, 0, 0)
		if err != nil {
			return err
		}
		for _, e := range history.Events {
			events[e.Position] = e
		}
	}
	for _, c := range winners {
		e := events[c.done.Position]
		if answer := c.done.Event.Describe(); answer != c.typed || e.Description != c.typed || c.done.Unreadable || e.Unreadable || c.done.SealedID == "" ||
			e.Details.Commitment != c.done.Event.Commitment || c.action.Ref != "" && (e.Details.Ref != c.action.Ref || c.done.Event.Ref != c.action.Ref) {
			return fmt.Errorf("%q was answered as %q, and position %d has %+v", c.typed, answer, c.done.Position, e)
		} else if bytes.Contains(bytes.ToUpper(e.Write.Body()), []byte(planted)) {
			return fmt.Errorf("the entry of %q shows a planted text", c.typed)
		}
	}
	refusal, _ := errors.AsType[*client.Error](s.byNumber)
	switch buyer := winners[len(winners)-1].action.Holder; {
	case len(events) != len(winners):
		return fmt.Errorf("%d writes got receipts, and the histories have %d", len(winners), len(events))
	case s.again.done != nil || s.again.denial.Rule != trade.RuleAlreadyPaid:
		return fmt.Errorf("a second credit was asked to pay, and the answer was %w", s.again.denial)
	case s.bought == nil || s.bought.ID != s.bill || s.bought.Holder != buyer || s.bought.Version != 5 || len(s.bought.Paid) != 1 || s.bought.Paid[0].Beneficiary != s.seller:
		return fmt.Errorf("%v has bought it, and read %+v", buyer, s.bought)
	case s.spied == nil || !s.spied.Unreadable || s.spied.Version != 5 || strings.Contains(strings.ToUpper(fmt.Sprintf("%#v", *s.spied)), planted):
		return fmt.Errorf("a rival read %+v", s.spied)
	case refusal == nil || refusal.Rule != trade.RuleNotFound:
		return fmt.Errorf("a rival guessed its number, and got %w", s.byNumber)
	}
	return nil
}

// checkDisks searches all the files of each node, its log too. A clear record shows that the search can find a text.
func (m *market) checkDisks() {
	const control = "IN-THE-CLEAR"
	must(m.as("bank5").Write(m.ctx, trade.AppendRecord("control", "control", []byte(control), false)))
	must(0, m.Down())
	controls := 0
	for _, node := range m.Nodes() {
		must(0, filepath.WalkDir(m.NodeDir(node), func(path string, file fs.DirEntry, err error) error {
			if err == nil && file.Type().IsRegular() {
				content := must(os.ReadFile(path))
				if controls += bytes.Count(content, []byte(control)); bytes.Contains(content, []byte(planted)) {
					m.Errorf("%s holds a planted text", path)
				}
			}
			return err
		}))
	}
	if controls == 0 {
		m.Error("the search of the disks misses a clear text")
	}
	must(0, m.Up(m.ctx))
}
