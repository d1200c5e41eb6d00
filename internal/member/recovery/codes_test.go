package recovery_test

import (
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/version"
)

func TestAReleaseRecoversALedgerThatAcceptedItWithAnotherNumber(t *testing.T) {
	defer func(code string) { version.Code = code }(version.Code)
	s := newScene(t)
	version.Code = s.machine.Roster().Codes[0].Version
	misnumbered := governance.Code{Version: version.Code, Apply: governance.MaxApplyVersion + 1}
	s.pass(governance.Action{Code: governance.CodeChange{Drop: []string{version.Code}, Accept: []governance.Code{misnumbered}}})
	if codes := s.machine.Roster().Codes; codes[0] != misnumbered {
		t.Fatal("the vote has left", codes)
	}
	plan, base := s.plan(s.inputs(newVoters))
	check(t, s.install(plan, base, owners), "")
}
