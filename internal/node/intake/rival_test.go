package intake

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

func TestAnExcerptProvesOnlyTrueConflicts(t *testing.T) {
	put := func(key string, version uint64, value string) entry.Write {
		return trade.PutRecord(key, version, []byte(value), false)
	}
	add := func(ref, value string) entry.Write { return trade.AppendRecord("k", ref, []byte(value), false) }
	entryOf := func(member string, w entry.Write) []byte {
		header := (&entry.Request{Member: member, Bodies: [][]byte{w.Body()}}).Header(1, nil)
		return append(header.Append(nil), w.Body()...)
	}
	approved := func(by uint32) entry.Write {
		return trade.Event{Op: trade.OpTransfer, Document: "shipper1/B1", Version: 3, Holder: trade.Party{Member: "bank2"}, Approval: &trade.Approval{FiledBy: 1, ApprovedBy: by, Version: 1}}.Write()
	}
	for name, test := range map[string]struct {
		by                   string
		saved, own           entry.Write
		forged, later, rival bool
	}{
		"the same version":            {by: "bank2", saved: put("k", 3, "a"), own: put("k", 3, "b"), rival: true},
		"the same reference":          {by: "bank1", saved: add("r", "a"), own: add("r", "b"), rival: true},
		"another member's reference":  {by: "bank2", saved: add("r", "a"), own: add("r", "b")},
		"the very write":              {by: "bank1", saved: put("k", 3, "a"), own: put("k", 3, "a")},
		"it under another approval":   {by: "bank1", saved: approved(2), own: approved(3)},
		"another version":             {by: "bank1", saved: put("k", 2, "a"), own: put("k", 3, "b")},
		"another key":                 {by: "bank1", saved: put("j", 3, "a"), own: put("k", 3, "b")},
		"a bill of the record's name": {by: "bank1", saved: trade.Transfer("k", 3, trade.Party{Member: "bank2"}), own: put("k", 3, "b")},
		"an entry that is made up":    {by: "bank2", saved: put("k", 3, "a"), own: put("k", 3, "b"), forged: true},
		"an entry that came later":    {by: "bank2", saved: put("k", 3, "a"), own: put("k", 3, "b"), later: true},
	} {
		whole, claim := new(wholeLedger), Exception{Why: Earlier, Position: 1}
		whole.add([]byte("genesis"))
		whole.add(entryOf(test.by, test.saved))
		request := &entry.Request{Member: "bank1", Bodies: [][]byte{test.own.Body()}}
		b := &Batch{Forward: Forward{Writes: 1, Requests: [][]byte{request.Append(nil)}}, Verdict: Verdict{Before: 2, Exceptions: []Exception{claim}}}
		if b.Excerpt = whole.excerptOf(t, b); test.forged {
			b.Excerpt.entries[1] = entryOf("bank3", test.saved)
		} else if test.later {
			b.Verdict.Before = 1
		}
		if ledger, err := b.Excerpt.LedgerFor(b); err != nil || b.ShowsRival(ledger, request, 0, claim) != test.rival {
			t.Errorf("%s: want %v (error: %v)", name, test.rival, err)
		}
	}
}

func TestABacklogWithManyRepeatsGetsExcerptsForAllOfThem(t *testing.T) {
	const batches, each = 30, 50
	whole := new(wholeLedger)
	for i := range batches * each {
		whole.add(slices.Repeat(entry.AppendUint(nil, uint64(1000+i)), 100))
	}
	due := DueExcerpt{certificate: &entry.Certificate{Checkpoint: entry.Checkpoint{Size: whole.Size()}}}
	for id := range uint64(batches) {
		c := sentVerdict{id: id}
		for i := range uint64(each) {
			c.exceptions = append(c.exceptions, Exception{Why: Earlier, Position: i*batches + id})
		}
		due.verdicts = append(due.verdicts, c)
	}
	_, parts := due.Split()
	covered := 0
	for _, part := range parts {
		covered += len(part.Fill(whole).Excerpt.ids)
	}
	if covered != batches {
		t.Errorf("excerpts cover %d batches of %d", covered, batches)
	}
}
