package office

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/faults/load"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

// request asks a gateway for an event of trade.
type request struct {
	path   string
	body   map[string]any
	saves  []entry.Write // each write that would fulfil it; they differ in their approvals
	filing *entry.Write  // what it sends if the event needs an approval
}

// ask repeats a request at each gateway in turn until the rules have answered it, and records what that answer claims.
func (p *pair) ask(ctx context.Context, r request) (a answer) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), load.Patience)
	defer cancel()
	note := record.Write{Call: record.Now(), Contested: true}
	body, _ := json.Marshal(r.body) // It has only texts, numbers and truths.
	for side := int(note.Call); ctx.Err() == nil; side++ {
		var err error
		a, err = p.exchange(ctx, side, http.MethodPost, "/v1/"+r.path, http.Header{"Content-Type": {"application/json"}}, body)
		if err == nil && a.status < http.StatusInternalServerError {
			break
		}
		time.Sleep(retryPause)
	}
	note.Return, note.Reason = record.Now(), fmt.Sprint(r.path, " got ", a.status, " ", a.Rule, ": ", a.Detail)
	if p.sent(note, r.saves...); r.filing != nil {
		p.sent(note, *r.filing)
	}
	switch {
	case a.status == http.StatusOK:
		note.Result, note.Position, note.Leaf = record.Saved, a.Position, p.receipt(a)
		p.sent(note, r.savedWith(a.Approval))
	case a.status == http.StatusConflict || a.status == http.StatusUnprocessableEntity:
		note.Result = record.Refused
		p.sent(note, r.saves...)
	case a.status != http.StatusFailedDependency:
		p.Incident("a valid request of %v: %s", r.body, note.Reason)
	case a.Rule == client.RuleAwaitingApproval && r.filing != nil:
		p.told(record.Told{Saved: true, What: note.Reason}, *r.filing)
	case a.Rule == client.RuleInstructionCancelled:
		p.told(record.Told{What: note.Reason}, r.saves...)
	default:
		note.Result, note.AsOf = record.NotNow, a.Position+1
		p.sent(note, r.saves...)
	}
	return a
}

// savedWith returns the write that an answer stands for. If it names an approval that nobody has made, no ledger has that write.
func (r request) savedWith(approval *trade.Approval) entry.Write {
	i := slices.IndexFunc(r.saves, func(w entry.Write) bool {
		e, _ := trade.ParseEvent(w) // The driver has made it.
		return (e.Approval == nil) == (approval == nil) && (approval == nil || *e.Approval == *approval)
	})
	if i < 0 {
		return entry.Write{}
	}
	return r.saves[i]
}

func (p *pair) sent(note record.Write, writes ...entry.Write) {
	for _, w := range writes {
		note.ID = record.Identify(p.member, w.Body())
		p.Add(func(r *record.Record) { r.Writes = append(r.Writes, note) })
	}
}

func (p *pair) told(claim record.Told, writes ...entry.Write) {
	for _, w := range writes {
		claim.ID, claim.At = record.Identify(p.member, w.Body()), record.Now()
		p.Add(func(r *record.Record) { r.Told = append(r.Told, claim) })
	}
}
