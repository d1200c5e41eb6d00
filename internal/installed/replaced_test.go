package installed_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

func TestAProfileIsToldOfWhatAReplacedOrderHadGivenIt(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	members := governancetest.New(1, 4, 4)
	g, profile := members.Genesis, &client.Profile{Dir: t.TempDir(), Name: "bank1", WriterKey: members.Member("bank1").Writer}
	// install gives the profile an order that follows the genesis, and opens it.
	install := func(size uint64) *client.Client {
		base := entry.Base{Size: size, Edge: []merkle.Hash{{1}}, Checkpoints: []merkle.Prefix{{Size: size}}}
		o := &entry.Order{Plan: entry.Plan{Base: base, Lineage: entry.HashLinks(nil), Set: g.FirstSet(), Details: new(governance.Recovery).Encode()}}
		o.Set.Number++
		for _, m := range members.Members {
			o.Electors = append(o.Electors, entry.Elector{Name: m.Name, Key: m.GovernanceKey})
		}
		for _, m := range members.Members {
			o.Consents = append(o.Consents, entry.Consent{Member: m.Name, Signature: m.Governance.Sign(o.Message(g.ID()))})
		}
		slices.SortFunc(o.Consents, func(a, b entry.Consent) int { return strings.Compare(a.Member, b.Member) })
		lineage := receipt.Lineage{Genesis: g.Hash(), First: g.FirstSet(), Links: []entry.Link{o.Link(g.ID())}}
		must(installed.Store(profile.Dir, g, &receipt.Order{Entries: [][]byte{o.Entry()}, Lineage: lineage}))
		c, err := client.New(profile, g, client.Options{}) // The order names no node to dial.
		must(err)
		return c
	}
	first := install(4)
	first.Observe(9)
	cursor := first.CursorAt(client.Query{From: 10})
	must(first.Close())

	second := install(64)
	defer second.Close()
	told, err := client.JudgeSession(profile, first.Order(), second.Order().Orders())
	if must(err); told != (client.Recovery{Position: 64, PastBase: true}) {
		t.Errorf("the profile is told %+v", told)
	}
	if _, err := second.Resume(client.Query{}, cursor); !strings.HasSuffix(fmt.Sprint(err), string(second.CursorAt(client.Query{From: 4}))) {
		t.Errorf("the cursor gets %v", err)
	}
}
