package gateway

import (
	"testing"

	"tidewater.example/tidewater/client"
)

func TestOnlyTheNetworksTroubleIsAServerError(t *testing.T) {
	for rule, want := range map[string]int{
		client.RuleHistoryHeld: 424, client.RuleFewKeepers: 424, client.RuleWouldHalt: 424, client.RuleNoNode: 424, "unknown-member": 424,
		client.RuleBusy: 503, client.RuleNoLeader: 503, client.RuleNoAnswer: 503, client.RuleBadAnswer: 503, client.RuleForbidden: 503, client.RuleClosed: 503,
		client.RuleUnstored: 503,
	} {
		if got := statusOf(&client.Error{Result: client.NotNow, Rule: rule}, false); got != want {
			t.Errorf("%s gives %d, not %d", rule, got, want)
		}
	}
}
