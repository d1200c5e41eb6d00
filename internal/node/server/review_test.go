package server

import (
	"net"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/hub"
	"tidewater.example/tidewater/internal/node/intake"
	"tidewater.example/tidewater/internal/node/pipeline"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/trade"
)

// told returns what a node tells the client of a request with one write, of which a leader has made this claim.
func (l *testLeader) told(request *entry.Request, claim intake.Exception) string {
	near, far := net.Pipe()
	c := caller{session: &session{Server: l.Server, ctx: l.t.Context(), conn: &hub.Conn{Conn: transport.NewConn(near, protocol.MaxCallSize)}}}
	c.far = transport.NewConn(far, protocol.MaxReplySize)
	defer c.conn.Close()
	defer c.far.Close()
	certificate := l.Pipeline.Ledger.Certificate()
	b := &batch{session: c.session, calls: []writeCall{{number: 1, writes: 1}}}
	b.Requests, b.committed = [][]byte{request.Append(nil)}, &pipeline.Committed{Size: certificate.Size, Certificate: certificate}
	b.Verdict = intake.Verdict{Fate: intake.Judged, Before: certificate.Size, Exceptions: []intake.Exception{claim}}
	a := &answerer{Server: l.Server}
	a.answer(b)
	a.carryOut(b.held.begin()[0])
	code, results := c.answer()
	if code != 0 {
		return code.String()
	}
	return strings.Join([]string{[...]string{"saved", "duplicate", "refused", "not now", "unknown"}[results[0].Outcome], results[0].Rule, results[0].Reason}, " ")
}

func TestANodeTellsOnlyTheRefusalsThatItsOwnStateBearsOut(t *testing.T) {
	withLeader(t, func(t *testing.T, l *testLeader) {
		taken := trade.PutRecord("taken", 0, []byte("first"), false)
		used, _ := l.ask("bank1", taken)
		other, _ := l.ask("bank1", small("other"))
		by := func(member string, write entry.Write) *entry.Request {
			return l.people.Request(member, l.Pipeline.Replica.Date()+1000, write)
		}
		var (
			valid, early  = by("bank1", small("new")), by("bank1", trade.PutRecord("taken", 7, nil, false))
			rival, repeat = by("bank1", trade.PutRecord("taken", 0, []byte("second"), false)), by("bank1", taken)
			foreign       = by("bank2", trade.PutRecord("taken", 1, nil, false))
			forged        = by("bank1", small("forged"))

			refused  = intake.Exception{Why: intake.Refused, Rule: "made-up", Reason: "made up"}
			conflict = intake.Exception{Why: intake.Earlier, Position: other.Before, Reason: "made up"}
			invalid  = intake.Exception{Why: intake.Invalid, Reason: "made up"}
		)
		forged.Signature[3]++
		for name, test := range map[string]struct {
			request *entry.Request
			claim   intake.Exception
			want    string
		}{
			"a valid write is refused":              {valid, refused, "unknown disputed"},
			"a valid write is called a conflict":    {valid, conflict, "unknown disputed"},
			"a good signature is called wrong":      {valid, invalid, "unknown"},
			"a write that comes early is refused":   {early, refused, "unknown disputed"},
			"a saved write is refused":              {repeat, refused, "duplicate"},
			"a saved write is called a conflict":    {repeat, conflict, "duplicate"},
			"a refusal is given another rule":       {foreign, refused, "refused " + trade.RuleNotCreator},
			"a conflict is blamed on another entry": {rival, conflict, "refused conflict"},
			"a true conflict has a false reason":    {rival, intake.Exception{Why: intake.Earlier, Position: used.Before, Reason: "made up"}, "refused conflict"},
			"a wrong signature is called wrong":     {forged, invalid, "invalid"},
		} {
			if got := l.told(test.request, test.claim); !strings.HasPrefix(got, test.want) || strings.Contains(got, "made up") {
				t.Errorf("%s: the client is told %q, not %q", name, got, test.want)
			}
		}
	})
}
