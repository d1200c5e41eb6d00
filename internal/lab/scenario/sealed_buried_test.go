package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/trade"
)

// bury has an insurer add notes to a sealed bill that it cannot read.
func (d *desk) bury(sealedID string, count int) {
	notes, results := make([]entry.Write, count), make(chan error, count)
	for i := range notes {
		notes[i] = trade.Event{Op: trade.OpNoteBill, Document: sealedID, Ref: fmt.Sprint(sealedID[len(sealedID)-8:], i)}.Write()
	}
	d.client("insurer1").Submit(d.Context(), notes, func(_ int, _ *client.Saved, err error) { results <- err })
	for range notes {
		d.equal("a note", <-results, nil)
	}
}

func (d *desk) nextPosition() uint64 {
	return must(d.client("insurer1").Get(d.Context(), client.Read{})).Position + 1
}

// lastInFeed describes the last event of one page.
func (d *desk) lastInFeed(c *client.Client, query client.Query) (description string) {
	must(c.Get(d.Context(), client.Read{}))
	for event, err := range must(c.Entries(d.Context(), query)).Events() {
		description = must(event, err).Description
	}
	return description
}

func TestAHolderReadsItsBillHoweverDeepTheGrantLies(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1", "bank2", "bank3")
	d.script(`
		shipper1 0 bill issue --file a --number B --holder bank1 --blank
		bank1    0 bill transfer shipper1/B --to bank2:buyer`)
	id := d.sealedID("bank1", "bill", "shipper1/B")
	d.bury(id, 1010)
	from := d.nextPosition()
	d.script(`
		bank2 0 bill pledge shipper1/B
		bank2 0 bill release shipper1/B`)
	withNoBook := func(command, want string) {
		must(0, os.RemoveAll(filepath.Join(d.Profile("bank2"), "book")))
		if out := d.shell("bank2", "tidewater "+command, 0); !strings.Contains(out, want) || strings.Contains(out, "cannot read") {
			t.Errorf("%s gives %s", command, out)
		}
	}
	withNoBook(fmt.Sprint("feed --from ", from), "pledge bill shipper1/B")
	withNoBook("bill list", "bank2:buyer")
	withNoBook("bill show "+id, "bank2:buyer")

	d.script("bank3 0 list --member bank2 => cannot read")
	isFilled := func() bool { return d.holds(filepath.Join(d.Profile("bank3"), "book"), "bank3;") } // its basis
	d.equal("a stranger's list has filled its book", isFilled(), false)
	d.script("bank3 0 bill show " + id + " => cannot read")
	d.equal("a read of that one bill has filled it", isFilled(), true)

	withNoBook("bill transfer "+id+" --to bank3", "shipper1/B")
	d.script("bank3 0 bill show shipper1/B => bank3")
}

// The book's filling meets the pledge, and finds no grant for it either.
func TestALongHistoryWithNoGrantIsUnreadableUntilOneComes(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1")
	d.script("shipper1 0 bill issue --file a --number B --holder bank2 --blank --even-if-unreadable")
	d.seal("bank2")
	id := d.sealedID("shipper1", "bill", "shipper1/B")
	d.bury(id, 70)
	from, bank := d.nextPosition(), d.client("bank2")
	d.script(`
		bank2 0 bill pledge ` + id + ` --even-if-unreadable
		bank2 0 bill list => cannot read`)
	d.equal("the pledge is unreadable", strings.Contains(d.lastInFeed(bank, client.Query{Member: "bank2", From: from}), client.UnreadableNote), true)

	// Another reader takes the page that has the grant.
	d.script("shipper1 0 bill grant shipper1/B --to bank2")
	from = d.nextPosition()
	must(d.client("bank2").Write(t.Context(), trade.Event{Op: trade.OpRelease, Document: id, Version: 2, Holder: party("bank2")}.Write()))
	if last := d.lastInFeed(bank, client.Query{Member: "bank2", From: from}); !strings.Contains(last, "shipper1/B") {
		t.Errorf("after the grant the feed has %q", last)
	}
}

func TestAFeedOfAllWritesOpensAnOwnBillThatAStrangerNamesFirst(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1")
	d.script("shipper1 0 bill issue --file a --number B --holder bank1 --blank")
	id, from := d.sealedID("shipper1", "bill", "shipper1/B"), d.nextPosition()
	d.bury(id, 1)
	d.script("bank1 0 bill pledge shipper1/B")
	must(0, os.RemoveAll(filepath.Join(d.Profile("bank1"), "book")))
	d.script(fmt.Sprintf("bank1 0 feed --all --from %d => pledge bill shipper1/B", from))
}

// On a large ledger the filling takes tens of seconds, and the page waits for it.
func TestARivalsNotesMakeNoFeedFillTheBook(t *testing.T) {
	d := newSealedDesk(t, "shipper1")
	d.script("shipper1 0 bill issue --file a --number B --holder bank1 --blank --even-if-unreadable")
	d.seal("bank2")
	id, from := d.sealedID("shipper1", "bill", "shipper1/B"), d.nextPosition()
	d.script("bank1 0 bill transfer " + id + " --to bank2 --even-if-unreadable")
	feedFillsBook := func() bool {
		d.script(fmt.Sprintf("bank2 0 feed --from %d => cannot read", from))
		return d.holds(filepath.Join(d.Profile("bank2"), "book"), "bank2;") // its basis
	}
	d.equal("a short history has filled the book", feedFillsBook(), false)
	d.bury(id, 70)
	known.Bug(t, "notes-make-a-feed-wait", func() error {
		if feedFillsBook() {
			return known.Symptom("a feed of one event has filled the book")
		}
		return nil
	})
}

func TestAGranteeThatIsNoPartyReadsABillHoweverDeepTheGrantLies(t *testing.T) {
	d := newSealedDesk(t, "shipper1", "bank1", "bank2")
	d.script(`
		shipper1 0 bill issue --file a --number B --holder bank1:acme --blank
		bank1    0 bill grant shipper1/B --to bank2`)
	id := d.sealedID("bank1", "bill", "shipper1/B")
	d.bury(id, 1010)
	known.Bug(t, "buried-grant-to-no-party", func() error {
		if out := d.shell("bank2", "tidewater bill show "+id, 0); strings.Contains(out, "cannot read") {
			return known.Symptom("the grantee sees %s", out)
		}
		return nil
	})
	d.script(`
		bank1 0 bill grant shipper1/B --to bank2 --ref again
		bank2 0 bill show ` + id + ` => bank1:acme`)
}
