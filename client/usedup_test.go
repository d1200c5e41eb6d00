package client

import (
	"testing"

	"tidewater.example/tidewater/internal/protocol"
)

func TestACutThatAnOldFollowerWordsFreesNoKey(t *testing.T) {
	for position, want := range map[string]bool{"17": true, "9223372036854775807": false} {
		r := &protocol.Result{Outcome: protocol.Unknown, Rule: "no-history", Reason: "it is taken by position " + position}
		if usedUp(r) != want {
			t.Errorf("at position %s, used up is not %t", position, want)
		}
	}
}
