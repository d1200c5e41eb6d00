package consensus

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/merkle"
)

func TestACheckAheadCountsOnlyForItsOwnSignatureAndCheckpoint(t *testing.T) {
	people := governancetest.New(1, 12, 5)
	roster := governance.Found(governancetest.Rows{}, people.Genesis)
	end := func(size uint64, tree byte) RootEnd {
		return RootEnd{Size: size, Tree: merkle.Hash{tree}, Root: new(entry.Root), Roster: roster}
	}
	signed := func(e RootEnd) Signed {
		return Signed{e.Size, people.Certify(e.checkpoint().Checkpoint, "n2").Signers[0]}
	}
	first, second, other := end(5, 1), end(9, 2), end(9, 3)
	for name, test := range map[string]struct {
		sent    []Signed
		atStep  RootEnd // what has the second checkpoint's place by then
		checked []uint64
	}{
		"sound":                 {[]Signed{signed(second)}, second, []uint64{9}},
		"of another checkpoint": {[]Signed{signed(other)}, second, nil},
		"replaced meanwhile":    {[]Signed{signed(second)}, other, nil},
		"after a forgery":       {[]Signed{{9, entry.Signer{Node: "n3"}}, {5, entry.Signer{Node: "n2"}}, signed(second)}, second, []uint64{9}},
	} {
		c, m := &Core{config: Config{Ledger: people.Genesis.ID()}}, &Message{Signatures: test.sent}
		c.awaiting.add(first.checkpoint(), 0)
		c.awaiting.add(second.checkpoint(), 0)
		c.CheckSignatures(m)
		c.tail.add(first, 0)
		c.tail.add(test.atStep, 0)
		c.onSignatures(m)
		var checked []uint64
		for _, p := range c.tail.checkpoints {
			for _, e := range p.tally {
				if e.checked {
					checked = append(checked, p.Size)
				}
			}
		}
		if !slices.Equal(checked, test.checked) {
			t.Errorf("%s: the signatures at %v pass for checked, and not those at %v", name, checked, test.checked)
		}
	}
}
