package client

import (
	"testing"

	"tidewater.example/tidewater/client/internal/network"
)

// The public rules are spelled out, so that the SDK's documentation shows them.
func TestTheNetworkFailsUnderThePublicRules(t *testing.T) {
	for public, own := range map[string]string{
		RuleNoLeader: network.RuleNoLeader, RuleNoAnswer: network.RuleNoAnswer, RuleBadAnswer: network.RuleBadAnswer,
		RuleUnconfirmed: network.RuleUnconfirmed, RuleNoNode: network.RuleNoNode, RuleForbidden: network.RuleForbidden,
		RuleClosed: network.RuleClosed, RuleCannotSign: network.RuleCannotSign,
	} {
		if public != own {
			t.Errorf("the network says %q for %q", own, public)
		}
	}
}
