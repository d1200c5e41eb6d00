package gateway

import (
	"fmt"
	"slices"
	"testing"

	"tidewater.example/tidewater/governance"
)

// largeProposals pages through more bytes of proposals than one page may hold.
func (w *world) largeProposals(t *testing.T) {
	g := w.as("bank3")
	var large governance.Motion
	for i := range 2250 { // about 60 KB
		large.Action.Code.Accept = append(large.Action.Code.Accept, governance.Code{Version: fmt.Sprintf("%x", i), Apply: governance.MaxApplyVersion})
	}
	small := governance.Motion{Action: governance.Action{Code: governance.CodeChange{Accept: large.Action.Code.Accept[:1]}}}
	var made, met []any
	for i := range 20 {
		motion := []governance.Motion{small, large}[i%2]
		made = append(made, g.ok(t, "/v1/governance/propose", motion, keyHeader, fmt.Sprint("large ", i))["id"])
	}
	slices.Reverse(made)
	pages := 0
	for before := any(0); before != nil; pages++ {
		page := g.ok(t, fmt.Sprint("/v1/governance/proposals?state=open&before=", before), nil)
		for _, p := range page["proposals"].([]any) {
			if p.(object)["proposer"] == "bank3" {
				met = append(met, p.(object)["proposal"])
			}
		}
		before = page["next"]
	}
	if pages < 2 || !slices.Equal(met, made) {
		t.Errorf("%d pages gave %v, want %v", pages, met, made)
	}
}
