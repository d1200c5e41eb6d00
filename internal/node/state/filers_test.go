package state

import (
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

func TestAFiledWriteNeedsItsApprovalHoweverItsMemberCameToBeKnown(t *testing.T) {
	write := issue(1, "bank1")
	filing := trade.FileInstruction("shipper1", 0, write)
	for name, story := range map[string]func(c *chain, fs vfs.FS) Outcome{
		"prepared later": func(c *chain, _ vfs.FS) Outcome {
			c.save("shipper1", filing)
			return c.submit("shipper1", write)[0]
		},
		"prepared before the first filing": func(c *chain, _ vfs.FS) Outcome {
			early := c.PrepareRequest(c.people.Request("shipper1", never, write))
			c.save("shipper1", filing)
			return c.build(early)[0]
		},
		"in the same request": func(c *chain, _ vfs.FS) Outcome { return c.submit("shipper1", filing, write)[1] },
		"at a follower that comes to lead": func(c *chain, _ vfs.FS) Outcome {
			c.save("shipper1", filing)
			follower := newChain(t, nil)
			check(t, follower.follow(c.entries[1:]...))
			return follower.submit("shipper1", write)[0]
		},
		"after a start": func(c *chain, fs vfs.FS) Outcome {
			c.save("shipper1", filing)
			c.settle(false)
			check(t, c.Close())
			again := c.resume(must(Open(configOn(fs, c.people))))
			defer again.Close()
			return again.submit("shipper1", write)[0]
		},
	} {
		fs := vfs.NewMem()
		if o := story(newChain(t, fs), fs); o.Denial == nil || o.Denial.Rule != trade.RuleNeedsApproval {
			t.Errorf("%s: one key's write meets %+v", name, o)
		}
	}
}

func TestOnlyAFilersWritesLookForFilings(t *testing.T) {
	c := newChain(t, nil)
	rowsOf := func(member string) int {
		return c.PrepareRequest(c.people.Request(member, never, trade.IssueBill(member+"/B", 0, trade.BillTerms{Holder: trade.Party{Member: member}}))).signed.rows
	}
	before := rowsOf("shipper1")
	c.save("shipper1", trade.FileInstruction("shipper1", 0, issue(1, "bank1")))
	if filer, other := rowsOf("shipper1"), rowsOf("shipper2"); filer != before+1 || other != before {
		t.Errorf("a write read %d rows, and now reads %d if its member has filed, and %d if not", before, filer, other)
	}
}

func TestASuccessorFilesUnderBothNames(t *testing.T) {
	c := newChain(t, nil)
	c.noteFiler("bank3", &entry.Write{Op: trade.OpFileInstruction, Document: trade.InstructionID("bank5", nil)})
	if !c.txn.MayHaveFiled("bank3") || !c.txn.MayHaveFiled("bank5") || c.txn.MayHaveFiled("bank1") {
		t.Errorf("the filers are %v", c.txn.filers)
	}
}

func TestEveryFilerIsFoundThoughOneNameBeginsAnother(t *testing.T) {
	s, want := &MemoryStore{rows: map[string][]byte{}}, []string{"a", "a-1", "a0", "a1", "aa", "b", "z"}
	for i, member := range want {
		for _, body := range []string{"one", "two"} {
			s.rows[string(rune(rules.FilingPrefix))+trade.InstructionID(member, []byte{byte(i), body[0]})] = []byte{1}
		}
	}
	if got := slices.Sorted(maps.Keys(must(loadFilers(s)).members)); !slices.Equal(got, want) {
		t.Errorf("the filers are %v", got)
	}
}
