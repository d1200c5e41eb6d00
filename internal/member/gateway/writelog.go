package gateway

import (
	"cmp"
	"encoding/json"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// The log of writes records who asked for which write, and what came of it. The gateway's other log drops lines under load,
// and this one may not: a write leaves only once its line is on disk.

const maxRequestID = 200 // bytes; the rest is cut off

// logLine is one line of that log. A request has one when it is sent to the ledger, and one when it is answered.
type logLine struct {
	Time        time.Time `json:"time"`
	Request     uint64    `json:"request"` // counted from the gateway's start
	Token       string    `json:"token"`
	Person      string    `json:"person,omitempty"`     // the identity provider's id of the caller, whose name is then in Token
	RequestID   string    `json:"request_id,omitempty"` // the caller's own
	Key         *uint32   `json:"key,omitempty"`        // none if the token has a profile of its own, which was not opened
	From        string    `json:"from"`
	Operation   string    `json:"operation"`
	ID          string    `json:"id,omitempty"`
	Version     uint64    `json:"version,omitempty"`
	Ref         string    `json:"ref,omitempty"`
	Result      string    `json:"result"`
	Rule        string    `json:"rule,omitempty"`
	Instruction string    `json:"instruction,omitempty"`
	Position    uint64    `json:"position,omitempty"`
	Duplicate   bool      `json:"duplicate,omitempty"`
}

// beginLog starts the call's line, if it is a write at a gateway that tells its callers apart.
func (c *call) beginLog() {
	if !c.route.writes() || !c.tellsCallersApart(c.began) {
		return
	}
	c.line = &logLine{Request: c.loggedRequests.Add(1), Token: c.caller(), From: c.r.RemoteAddr, Operation: c.route.name}
	id := c.r.Header.Get(requestHeader)
	if c.line.RequestID = id[:min(len(id), maxRequestID)]; c.person != nil {
		c.line.Person = c.person.ID
	}
}

func (g *Gateway) tellsCallersApart(now time.Time) bool {
	return g.Staff != nil || g.tokenWatch.areInUse(now)
}

func (c *call) log(result string) error {
	c.line.Time, c.line.Result = time.Now().UTC(), result
	if c.route.scope == governScope {
		c.line.Key = new(c.Client.Profile().GovernanceKeyNumber)
	} else if c.named == nil || c.named.Profile == "" || c.Client != c.Config.Client {
		c.line.Key = new(c.Client.Profile().WriterKeyNumber)
	}
	return c.logFile.append(c.line.text())
}

func (l *logLine) text() []byte { return append(mustEncode(json.Marshal(l)), '\n') }

// canLog tells whether writes get their lines. At the start, and after a failure, only a line can show that, and a load
// balancer sends no write to a gateway that is not ready.
func (g *Gateway) canLog() bool {
	probe := logLine{Time: time.Now().UTC(), Operation: "probe"}
	inDoubt := g.logFile.isFailing() || !g.logFile.tried.Load() && g.tellsCallersApart(probe.Time)
	return !inDoubt || g.logFile.append(probe.text()) == nil
}

// describe gives the call's line what was asked for.
func (c *call) describe(id string, version uint64, ref string) {
	if c.line != nil {
		c.line.ID, c.line.Version, c.line.Ref = id[:min(len(id), entry.MaxDocumentLength)], version, ref
	}
}

// describeAction names an issue by its number, which may come from its file.
func (c *call) describeAction(a *client.Action) {
	id := a.Document
	if id == "" && a.Op == trade.OpIssueBill && a.File != nil {
		id, _ = trade.NormalizeNumber(a.File.Number) // With no valid number, nothing is sent.
	}
	if id == "" && a.Op == trade.OpIssueCredit {
		id, _, _ = a.IssueTerms()
	}
	c.describe(id, a.Version, a.Ref)
}

// describeGovernance names a write of governance by its reference, and by the proposal or node that its body is about.
func (c *call) describeGovernance(body any) {
	var id, ref string
	if named, ok := body.(interface{ subject() string }); ok {
		id = named.subject()
	}
	if c.route.key == keyRequired {
		ref, _ = c.reference() // With no valid reference, nothing is sent.
	}
	c.describe(id, 0, ref)
}

// permitSending must succeed before a write is signed. The request may have taken long to arrive, so it looks at the token again.
func (c *call) permitSending() error {
	if err := c.recheckToken(); err != nil || c.line == nil {
		return err
	}
	if err := c.log("sending"); err != nil {
		return notNow("write-log", "nothing was sent, since the gateway cannot record who asks for it: %v", err)
	}
	return nil
}

func (c *call) logAnswer(answer any) {
	result := "saved"
	switch answer := answer.(type) {
	case *Problem:
		result, c.line.Rule, c.line.Instruction = answer.Result, answer.Rule, answer.Instruction
	case *Saved:
		c.line.ID, c.line.Position, c.line.Duplicate = cmp.Or(c.line.ID, answer.ID), answer.Position, answer.Duplicate
	}
	if err := c.log(result); err != nil {
		c.Log.Error("the log of writes lacks a line", "line", string(c.line.text()), "error", err)
	}
}
