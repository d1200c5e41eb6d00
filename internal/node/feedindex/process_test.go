package feedindex_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/generate"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

func TestANodePassesOverOthersEntriesInOneCall(t *testing.T) {
	const segment = 1 << 16
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	check(network.Down())
	_, err := generate.Run(t.Context(), network, generate.Config{Bills: segment / 2, Events: segment/2 + 2000, Batch: 64})
	check(err)
	check(network.Up(t.Context()))
	c := localnettest.Client(t, network, "bank1")
	page := func(query client.Query) *client.Span {
		query.Node = "n1"
		span, err := c.Entries(t.Context(), query)
		check(err)
		return span
	}
	for deadline := time.Now().Add(time.Minute); page(client.Query{Member: "newcomer"}).Next < segment; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a feed with no entries still takes many pages")
		}
	}
	positions := func(member string, keep func(*client.Entry) bool) (kept []uint64) {
		for from := uint64(0); from < segment; {
			span := page(client.Query{From: from, Member: member})
			for _, e := range span.Entries {
				if e.Position < segment && keep(&e) {
					kept = append(kept, e.Position)
				}
			}
			from = span.Next
		}
		return kept
	}
	rows := map[string][]byte{}
	get := func(key []byte) ([]byte, error) {
		if rows[string(key)] == nil {
			got, err := c.Get(t.Context(), client.Read{}, key)
			check(err)
			rows[string(key)] = got.Values[0]
		}
		return rows[string(key)], nil
	}
	bystanders := map[string][]byte{}
	for after, more := []byte(nil), true; more; {
		page, err := c.Scan(t.Context(), client.Read{}, []byte{rules.BystandersPrefix}, after, 0)
		check(err)
		for _, row := range page.Rows {
			bystanders[string(row.Key)], after = row.Value, row.Key
		}
		more = page.More
	}
	getBystanders := func(key []byte) ([]byte, error) { return bystanders[string(key)], nil }
	for _, member := range []string{"shipper2", "bank2"} {
		want := positions("", func(e *client.Entry) bool {
			header, body, _ := entry.ParseHeader(e.Bytes)
			w, err := entry.ParseWrite(body)
			if entry.KindOf(e.Bytes) != entry.KindWrite || err != nil {
				return false
			}
			concerned, err := trade.Concerns(member, w, get)
			check(err)
			check(trade.EachBystander(e.Position, w, getBystanders, func(name string) { concerned = concerned || name == member }))
			return header.Member == member || concerned
		})
		if got := positions(member, func(*client.Entry) bool { return true }); len(want) == 0 || len(rows) == 0 || !slices.Equal(got, want) {
			t.Fatalf("the feed of %s has %d entries, and the ledger %d for it", member, len(got), len(want))
		}
	}
}

// A page holds a turn that others' receipts need. The ledger is too short for the index, whose build would replay the bill first.
func TestAPageEndsOnceItHasReplayedALongPast(t *testing.T) {
	const moves, id = 33_000, "shipper1/B"
	network := localnettest.Start(t, localnet.Options{Nodes: 3, Apply: 2})
	c := localnettest.Client(t, network, "shipper1")
	carrier := trade.Party{Member: "shipper1"}
	writes := []entry.Write{trade.IssueBill(id, 0, trade.BillTerms{Commitment: trade.Commitment{1}, Holder: carrier, Endorsee: trade.Party{Member: "bank3"}})}
	for version := range uint64(moves) {
		writes = append(writes, trade.Transfer(id, version+1, trade.Party{Member: "shipper1", Customer: fmt.Sprint(version % 2)}))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	var positions []uint64
	for batch := range slices.Chunk(writes, 1000) {
		saved, ended := make([]uint64, len(batch)), make(chan error, len(batch))
		c.Submit(ctx, batch, func(i int, s *client.Saved, err error) {
			if err == nil {
				saved[i] = s.Position
			}
			ended <- err
		})
		for range batch {
			if err := <-ended; err != nil {
				t.Fatal(err)
			}
		}
		positions = append(positions, saved...)
	}
	want := positions[len(positions)-5:]
	var got []uint64
	for span, err := range c.Spans(ctx, client.Query{From: want[0], Member: "bank3", Node: "n1"}) {
		if err != nil {
			t.Fatal(err)
		}
		// Only the first page is sure to replay. A node remembers its replay, and the client may have asked each of them.
		if len(got) == 0 && span.Next > want[1] {
			t.Errorf("a page from %d goes on to %d after the replay", want[0], span.Next)
		}
		for _, e := range span.Entries {
			got = append(got, e.Position)
		}
		if span.Next > want[4] {
			break
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("the endorsee's feed has %v, not %v", got, want)
	}
}
