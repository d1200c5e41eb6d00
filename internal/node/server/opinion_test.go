package server

import (
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

func TestANodeConfirmsOnlyWhatItsOwnStateRefuses(t *testing.T) {
	withLeader(t, func(t *testing.T, l *testLeader) {
		taken := trade.PutRecord("taken", 0, []byte("first"), false)
		l.ask("bank1", taken)
		l.ask("bank1", small("other"))
		c := &session{Server: l.Server, ctx: t.Context()}
		c.party.Store(&party{name: "bank1"})
		view := l.Pipeline.State.View()
		defer view.Release()
		a := &answerer{Server: l.Server, ledger: l.Pipeline.Ledger, prover: merkle.Prover{Size: view.Size()}, own: view.DryRun()}
		for name, test := range map[string]struct {
			member string
			write  entry.Write
			rule   string // empty if it is not refused
		}{
			"a valid write":            {"bank1", small("new"), ""},
			"a write that comes early": {"bank1", trade.PutRecord("taken", 7, nil, false), ""},
			"a saved write":            {"bank1", taken, ""},
			"a conflict":               {"bank1", trade.PutRecord("taken", 0, []byte("second"), false), trade.RuleConflict},
			"another's record":         {"bank2", trade.PutRecord("taken", 1, nil, false), trade.RuleNotCreator},
		} {
			request := l.people.Request(test.member, l.Pipeline.Replica.Date()+1000, test.write)
			clear(request.Signature[:])
			got := a.opinionOn(c, request, 0, time.Now().Add(turnWait))
			if want := map[bool]protocol.Outcome{true: protocol.Unknown, false: protocol.Refused}[test.rule == ""]; got.Outcome != want || got.Rule != test.rule {
				t.Errorf("%s gets %+v", name, got)
			}
		}
		foreign := l.people.Request("bank2", l.Pipeline.Replica.Date()+1000, taken)
		if _, err := c.giveOpinion("bank1", protocol.Review{Request: foreign.Append(nil)}); asFailure(err, 0).Code != protocol.CodeInvalid {
			t.Errorf("a question about another member's write gets %v", err)
		}
	})
}
