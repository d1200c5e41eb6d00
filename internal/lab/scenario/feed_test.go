package scenario

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// putTogether submits records in one call, so that they share signatures, and returns the last position.
func (d *desk) putTogether(c *client.Client, prefix string, count, size int) (last uint64) {
	writes, positions := make([]entry.Write, count), make(chan uint64, count)
	for i := range writes {
		key := fmt.Sprint(prefix, i)
		writes[i] = trade.AppendRecord(key, key, make([]byte, size), false)
	}
	c.Submit(d.Context(), writes, func(_ int, saved *client.Saved, err error) { positions <- must(saved, err).Position })
	for range writes {
		last = max(last, <-positions)
	}
	return last
}

func TestCursorFollowsHandling(t *testing.T) {
	d := newDesk(t)
	last := d.putTogether(d.client("bank1"), "k", 50, 1)
	events := func(arguments string) int { return len(d.json("bank1", "feed "+arguments, 0).Events.([]any)) }

	d.shell("bank1", "timeout 2 tidewater feed --follow --json --cursor piped | (sleep 1; head -3) >three", 0, "feed done")
	d.equal("after the reader died", events("--cursor piped"), 50)
	d.shell("bank1", "tidewater feed done --cursor piped $(tail -1 three | grep -o '[0-9]*' | head -1)", 0)
	d.equal("after it said how far it got", events("--cursor piped"), 47)

	d.shell("bank1", "tidewater feed --cursor run --exec 'head -3; exit 1'", 3, "will come again")
	d.shell("bank1", "tidewater feed --cursor run --exec 'cat >>handled'", 0)
	d.equal("handled", strings.Count(d.read("handled"), "\n"), 50)
	d.equal("after the handler", events("--cursor run"), 0)

	d.shell("bank1", "tidewater feed --cursor filed >events", 0)
	d.equal("after a file took them", events("--cursor filed"), 0)

	d.write("bare", fmt.Sprintln(last))
	d.equal("from a bare position", events("--cursor bare"), 1)
}

func TestCursorOfAnotherLedgerOrFeedIsRefused(t *testing.T) {
	d := newDesk(t)
	d.write("foreign", "1@0123456789abcdef.bank1\n")
	d.write("ahead", "900000\n")
	d.script(`
		bank1 0 feed --cursor own
		bank2 2 feed --cursor own => another feed
		bank1 2 feed --cursor foreign => another ledger
		bank1 1 feed --cursor ahead => past the end
		bank1 1 feed --follow --cursor ahead => past the end
		bank1 1 feed --from 900000 => past the end`)
	d.equal("a refused cursor", d.read("ahead"), "900000\n")
}

func TestEveryWriteShowsItsKey(t *testing.T) {
	d := newDesk(t)
	d.script("bank1 0 record put first x --receipt first.json\nbank1 0 member key rotate")
	c := d.client("bank1")
	last := d.putTogether(c, "k", 300, 1)
	var inside client.Event // a write that is not the first of its request
	for span, err := range c.Spans(d.Context(), client.Query{Member: "bank1", Limit: 7}) {
		for _, e := range must(span, err).Entries {
			event := must(e.Event())
			if strings.HasPrefix(event.Write.Document, "k") && event.Key != 2 {
				t.Fatalf("position %d shows key %d", e.Position, event.Key)
			}
			if entry.UnitLength(e.Bytes) == 0 {
				inside = event
			}
		}
		if span.Next > last {
			break
		}
	}
	d.equal("in a history", must(c.History(d.Context(), client.Read{}, trade.KindRecord, inside.Write.Document, 0, 0)).Events[0].Key, 2)
	d.script(fmt.Sprintf(`
		bank1    0 feed => key 1; key 2
		bank1    0 record history first => KEY
		bank1    0 verify first.json => its key 1
		auditor1 0 receipt %d --receipt inside.json
		auditor1 0 verify inside.json => --ledger finds it
		auditor1 0 export --out ledger
		auditor1 0 verify inside.json --ledger ledger => its key 2`, inside.Position))
}

// narrow reads at 1 Mbit/s.
type narrow struct{ net.Conn }

func (n narrow) Read(b []byte) (int, error) {
	count, err := io.LimitReader(n.Conn, 4096).Read(b)
	time.Sleep(time.Duration(count) * 8 * time.Microsecond)
	return count, err
}

func TestAFrameThatIsStillArrivingIsNotSilence(t *testing.T) {
	d := newDesk(t)
	last := d.putTogether(d.client("bank1"), "k", 10, 60_000)
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return narrow{conn}, err
	}
	c := must(client.Open(d.Profile("bank1"), client.Options{Dial: dial, Timeout: 2 * time.Second}))
	defer c.Close()
	for _, node := range d.Nodes() { // a page ends at its node's certificate, so each must have committed the last write
		must(d.client("bank1").Get(d.Context(), client.Read{Node: node}))
	}
	if span, err := c.Entries(d.Context(), client.Query{}); err != nil || span.Next <= last {
		t.Fatalf("a page that takes 5 s: %v", err)
	}
}

func TestListsThatWaitForTheirSessionHoldUpNobody(t *testing.T) {
	d := newDesk(t)
	ahead, other := d.client("bank1"), d.client("bank2")
	must(ahead.List(d.Context(), client.Read{Node: "n2"}, client.ListQuery{List: trade.Held}))
	ctx, cancel := context.WithTimeout(d.Context(), 200*time.Millisecond)
	defer cancel()
	var lists sync.WaitGroup
	for range 500 {
		lists.Go(func() {
			_, _ = ahead.List(ctx, client.Read{Stale: true, Node: "n2", MinPosition: 1000}, client.ListQuery{List: trade.Held})
		})
	}
	lists.Wait()
	ctx, cancel = context.WithTimeout(d.Context(), 5*time.Second)
	defer cancel()
	if _, err := other.Entries(ctx, client.Query{Node: "n2"}); err != nil {
		t.Errorf("another member's feed: %v", err)
	}
}
