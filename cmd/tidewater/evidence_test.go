package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// recoveredProfile returns a folder with a ledger's genesis and an order for a base of some size, and the flags that name both.
func recoveredProfile(t *testing.T, ledger, size uint64) (dir string, flags []string) {
	members, dir := governancetest.New(ledger, 4, 4), t.TempDir()
	g, genesis := members.Genesis, filepath.Join(dir, client.GenesisFile)
	o := &entry.Order{Plan: entry.Plan{Lineage: entry.HashLinks(nil), Set: g.FirstSet(), Details: new(governance.Recovery).Encode()}}
	o.Base, o.Set.Number = entry.Base{Size: size, Edge: []merkle.Hash{{1}}, Checkpoints: []merkle.Prefix{{Size: size}}}, o.Set.Number+1
	for _, m := range members.Members {
		o.Electors = append(o.Electors, entry.Elector{Name: m.Name, Key: m.GovernanceKey})
	}
	for _, m := range members.Members {
		o.Consents = append(o.Consents, entry.Consent{Member: m.Name, Signature: m.Governance.Sign(o.Message(g.ID()))})
	}
	slices.SortFunc(o.Consents, func(a, b entry.Consent) int { return strings.Compare(a.Member, b.Member) })
	order := &receipt.Order{Entries: [][]byte{o.Entry()}, Lineage: receipt.Lineage{Genesis: g.Hash(), First: g.FirstSet(), Links: []entry.Link{o.Link(g.ID())}}}
	trust, err := order.Installed(g.ID())
	if err := errors.Join(err, os.WriteFile(genesis, g.Marshal(), 0o600), installed.Store(dir, g, order)); err != nil {
		t.Fatal(err)
	}
	return dir, []string{"--genesis", genesis, "--order", filepath.Join(dir, installed.File), "--fingerprint", trust.Fingerprint()}
}

func TestNoOrderHidesThatOfTheDefaultProfile(t *testing.T) {
	same, flags := recoveredProfile(t, 1, 4)
	rival, _ := recoveredProfile(t, 1, 8)
	otherLedger, _ := recoveredProfile(t, 2, 8)
	for profile, want := range map[string]error{"": nil, same: nil, otherLedger: nil, rival: installed.ErrRival} {
		cmd := new(cobra.Command)
		read := (&app{as: profile}).genesisFlag(cmd)
		if err := cmd.ParseFlags(flags); err != nil {
			t.Fatal(err)
		}
		if _, err := read(); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
