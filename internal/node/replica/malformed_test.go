package replica

import (
	"testing"

	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/ledger"
)

// No node signs in term 0, but the message parses, and that is the term of a node which has met no leader.
func TestSignaturesOfNoTermDoNotCrashANewNode(t *testing.T) {
	r := newReplica(t, governancetest.New(1, 12, 3), "n2", ledger.Options{})
	m := &Message{Kind: consensus.KindSignatures, Signatures: []consensus.Signed{{Size: 5}}}
	r.Step(Now{Wall: today}, "n1", must(Decode(m.Append(nil))))
	if effects := r.Ready(Now{Wall: today}); effects.Fatal != nil || effects.Committed {
		t.Fatalf("the node does %+v", effects)
	}
}
