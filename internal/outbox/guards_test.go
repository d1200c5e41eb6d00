package outbox

import (
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
)

func TestNoStrayIsForgottenByATimeThatHasBeenTakenBack(t *testing.T) {
	var g guards
	if number := g.launch(0, nil, protocol.Settled(1, 100)).Serial.Number; number < protocol.NumberBase(1) {
		t.Errorf("after a reset the number is %d", number)
	}
	g.until, g.bySubject = 130, map[uint64]entry.Time{7: 130}
	if g.launch(0, nil, protocol.Settled(0, 9000)); len(g.bySubject) == 0 {
		t.Error("a node that lags makes the client forget")
	}
	if g.launch(0, nil, protocol.Settled(1, 131)); len(g.bySubject) != 0 {
		t.Error("the stray is remembered after it has expired")
	}
}
