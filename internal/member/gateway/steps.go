package gateway

import (
	"crypto/rand"
	"errors"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// previewsTogether bounds the reads that one request for steps has in flight.
const previewsTogether = 20

type stepsQuery struct {
	Kind    string `json:"kind" enum:"bill,credit,instruction"`
	ID      string `json:"id,omitempty" doc:"Without it, the only step is the issue of a new bill or credit."`
	Drawing string `json:"drawing,omitempty" doc:"For the steps of one of the credit's drawings, in place of its own."`
	Event   string `json:"event,omitempty" doc:"Ask about this event alone, such as credit.honour."`
}

// Steps says which events the caller could write next.
type Steps struct {
	Steps []Step `json:"steps"`
}

// Step is an event of one document.
type Step struct {
	Event         string `json:"event" doc:"Such as bill.transfer, which is written at /v1/bills/transfer."`
	For           string `json:"for,omitempty" doc:"The member, one that has left, in whose name it would be written."`
	Allowed       bool   `json:"allowed" doc:"The rules, your key and your token all allow the plainest form of it."`
	NamesVersion  bool   `json:"names_version" doc:"Its request has the version of the document, and otherwise an Idempotency-Key."`
	NeedsApproval bool   `json:"needs_approval,omitempty"`
	Rule          string `json:"rule,omitempty" doc:"If it is not allowed, the rule. That is scope if only your token stands in the way."`
	Reason        string `json:"reason,omitempty"`
}

var stepKinds = map[string]trade.Kind{"bill": trade.KindBill, "credit": trade.KindCredit, "instruction": trade.KindInstruction}

// steps holds no rule of its own. It previews each event, with stand-ins for what the caller has yet to choose.
func (c *call) steps(in *stepsQuery) (*Steps, error) {
	actions, err := c.candidates(in)
	if err != nil {
		return nil, err
	}
	answer := &Steps{make([]Step, len(actions))}
	var group errgroup.Group
	group.SetLimit(previewsTogether)
	for i := range actions {
		group.Go(func() (err error) {
			answer.Steps[i], err = c.try(&actions[i])
			return err
		})
	}
	return answer, group.Wait()
}

func (c *call) try(a *client.Action) (Step, error) {
	step := Step{Event: stepName(a.Op), For: a.For, NamesVersion: trade.NamesVersion(a.Op)}
	preview, err := c.Client.Preview(c.ctx, *a)
	if denial, ok := errors.AsType[*client.Error](err); ok && denial.Rule == trade.RuleOwesConfirmer {
		a.ToConfirmer = true
		preview, err = c.Client.Preview(c.ctx, *a)
	}
	if denial, ok := errors.AsType[*client.Error](err); ok && denial.Rule == trade.RuleKept {
		preview, err = c.Client.Preview(c.ctx, *a, client.WithoutBills())
	}
	if err == nil && preview.Duplicate {
		err = refuse(http.StatusUnprocessableEntity, trade.RuleWrongState, "it has been done already")
	} else if err == nil {
		step.NeedsApproval = preview.NeedsApproval
	} else if filed, ok := errors.AsType[*client.Error](err); ok && filed.Instruction != "" {
		step.NeedsApproval, err = true, nil // this form of it has been filed, which bars no other
	}
	if err == nil {
		err = c.Tokens.permit(c.scope, writeScope)
	}
	if err == nil {
		err = c.permitAction(a)
	}
	if step.Allowed = err == nil; step.Allowed {
		return step, nil
	}
	problem := c.problemOf(err)
	if problem.Status >= http.StatusInternalServerError { // the network's trouble must not pass for a rule's answer
		return step, problem
	}
	step.Rule, step.Reason = problem.Rule, problem.Detail
	return step, nil
}

func stepName(op entry.Op) string { return trade.KindOf(op).String() + "." + trade.Define(op).Verb }

// candidates returns an action for each event of the document, in each name in which the member acts.
func (c *call) candidates(in *stepsQuery) (actions []client.Action, _ error) {
	kind, own := stepKinds[in.Kind], c.Client.Profile().Name
	roster, err := c.Client.Roster(c.ctx, client.Read{})
	bill, credit := new(client.Bill), new(client.Credit)
	if err == nil && kind == trade.KindBill && in.ID != "" {
		bill, err = c.Client.Bill(c.ctx, client.Read{}, in.ID)
	} else if err == nil && kind == trade.KindCredit && in.ID != "" && in.Drawing == "" {
		credit, err = c.Client.Credit(c.ctx, client.Read{}, in.ID)
	}
	if err != nil {
		return nil, err
	}
	for _, member := range roster.Members {
		if member.Name != own && (member.Successor != own || kind == trade.KindInstruction) {
			continue
		}
		for op := range entry.FirstGovernanceOp {
			fits := in.ID != ""
			if op == trade.OpIssueBill || op == trade.OpIssueCredit { // whose id comes from the name in which it is written
				fits = in.ID == "" || trade.Issuer(bill.ID) == member.Name
			}
			if !fits || trade.KindOf(op) != kind || trade.ActsOnDrawing(op) != (in.Drawing != "") || in.Event != "" && in.Event != stepName(op) {
				continue
			}
			a := plainest(trade.Event{Op: op, Document: in.ID, Drawing: in.Drawing}, trade.Party{Member: member.Name}, &bill.Bill)
			if op == trade.OpTake || op == trade.OpAcceptAmendment || op == trade.OpConfirm { // as its request would: see client.RuleTermsChanged
				client.AtVersion(max(bill.Version, credit.Version))(&a)
			}
			if member.Name != own {
				a.For = member.Name
			}
			actions = append(actions, a)
		}
	}
	return actions, nil
}

// plainest completes an event in the way that asks least of the rules, so that they allow this form if they allow any.
func plainest(e trade.Event, self trade.Party, bill *trade.Bill) client.Action {
	a := client.Action{Event: e}
	if trade.NeedsCommitment(e.Op) {
		a.Commitment = trade.Commitment{1}
	}
	switch e.Op {
	case trade.OpIssueBill:
		a.Document, a.Holder, a.Blank, a.Version, a.HasVersion = rand.Text(), self, true, bill.Version, true
		if _, number, issued := strings.Cut(bill.ID, "/"); issued {
			a.Document, a.Holder = number, bill.Holder
		}
	case trade.OpIssueCredit:
		a.Document, a.Beneficiary, a.Expiry, a.Cap = rand.Text(), trade.Party{Member: self.Member, Customer: rand.Text()}, trade.MaxExpiry, trade.Whole
	case trade.OpReplace:
		a.Issued = []trade.IssuedBill{{ID: trade.Issuer(bill.ID) + "/" + rand.Text(), Holder: bill.Holder}}
	case trade.OpTransfer:
		a.Holder = self
	case trade.OpEndorse:
		a.Blank = true
	case trade.OpOffer:
		a.Offer.To, a.PossessionOnly = trade.Party{Member: self.Member, Customer: rand.Text()}, true
	case trade.OpAcceptSurrender:
		a.KeepsNumber = true
	case trade.OpTake:
		a.PossessionOnly = true
	case trade.OpPresent:
		a.Share = 1
	}
	return a
}
