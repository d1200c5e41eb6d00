package governance_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
)

func TestGenesisOfEverySizeSurvivesItsFile(t *testing.T) {
	for _, size := range [][2]int{{3, 3}, {12, 3}, {12, 7}, {12, 13}, {12, 25}, {50, 25}, {50, entry.MaxVoters}} {
		g := governancetest.New(1, size[0], size[1]).Genesis
		again, err := governance.ParseGenesis(g.Marshal())
		if err != nil || again.ID() != g.ID() || !bytes.Equal(again.Entry(), g.Entry()) {
			t.Fatalf("%v: the genesis changed on its way through a file: %v", size, err)
		}
		rows := governancetest.Rows{}
		r := governance.Found(rows, g)
		stored, err := governance.DecodeRoster(rows.Get(governance.RosterKey))
		if err != nil || stored.Directory().Hash() != r.Directory().Hash() || len(stored.Current.Voters) != size[1] {
			t.Fatalf("%v: the stored roster differs: %v", size, err)
		}
		t.Logf("%d members, %d nodes: %d bytes", size[0], size[1], len(g.Entry()))
	}
}

func TestAGenesisNeedsEveryFoundersSignatureOnAllOfIt(t *testing.T) {
	g := governancetest.New(1, 3, 3).Genesis
	text := string(g.Marshal())
	for words, changed := range map[string]string{
		"bank1 has not signed":   strings.Replace(text, "n1.invalid", "n9.invalid", 1),
		"unknown field":          strings.Replace(text, `"format"`, `"extra": 1, "format"`, 1),
		"duplicate":              strings.Replace(text, `"name"`, `"name": "another", "name"`, 1),
		`has no "start"`:         strings.Replace(text, `"start": 0,`, "", 1),
		"more text":              text + "{}",
		"format version 2":       strings.Replace(text, `"format": 1`, `"format": 2`, 1),
		"2 signatures for 3":     string(governance.MarshalFile(governance.Genesis{Charter: g.Charter, Signatures: g.Signatures[:2]})),
		"insurer1 has not":       string(governance.MarshalFile(governance.Genesis{Charter: g.Charter, Signatures: append(g.Signatures[:2:2], g.Signatures[0])})),
		"larger than the limit":  text + strings.Repeat(" ", governance.MaxFileSize),
		"could pass a \"nodes\"": strings.ReplaceAll(text, `"numerator": 1`, `"numerator": 0`),
	} {
		if _, err := governance.ParseGenesis([]byte(changed)); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v; want the words %q", err, words)
		}
	}
}

func TestACharterTooLargeForOneEntryIsRefusedBeforeAnyoneSigns(t *testing.T) {
	c := governancetest.New(1, 3, 3)
	charter := c.Genesis.Charter
	charter.Members = slices.Clone(charter.Members)
	for len(charter.Members) < governance.MaxMembers {
		charter.Members = append(charter.Members, c.NewMember(fmt.Sprintf("member-with-a-long-name-%08d", len(charter.Members)), governance.Shipper).WithoutProof())
	}
	for len(charter.Nodes) < entry.MaxVoters {
		charter.Nodes = append(slices.Clip(charter.Nodes), c.NewNode(fmt.Sprint("n", len(charter.Nodes)+1), charter.Members[len(charter.Nodes)].Name).Admission)
	}
	if err := charter.Check(); err == nil || !strings.Contains(err.Error(), "the limit is 65535") {
		t.Fatal(err)
	}
}

func FuzzParseGenesis(f *testing.F) {
	genuine := governancetest.New(1, 3, 3).Genesis
	f.Add(entry.MarshalCanonical(genuine))
	f.Fuzz(func(t *testing.T, text []byte) {
		if g, err := governance.ParseGenesis(text); err == nil && g.ID() != genuine.ID() {
			t.Fatalf("the founders' signatures pass for another genesis: %s", g.Marshal())
		}
	})
}

func FuzzRows(f *testing.F) {
	w := newWorld(f, 3, 3)
	w.propose(setRule(governance.KindCode, governance.Rule{Count: 2}))
	f.Add(w.roster.Directory().Encode())
	for _, row := range w.rows {
		f.Add(row)
	}
	f.Fuzz(func(t *testing.T, row []byte) {
		if r, err := governance.DecodeRoster(row); err == nil && !bytes.Equal(r.Encode(), row) {
			t.Fatal("a roster has two encodings")
		}
		if p, err := governance.DecodeProposal(row); err == nil {
			p.At(w.roster, w.now).Action.Describe()
		}
	})
}
