package floods

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// input is a costly way to make one call.
type input struct {
	kind protocol.Kind
	name string
	body func(f *flooder, random *rand.Rand) protocol.Body
	// waits says that a node sits on the call. fails is the code of a member's answer, if that is no reply.
	waits bool
	fails protocol.Code
}

const never = 1 << 40 // a position

var inputs = []input{
	{kind: protocol.KindWrite, name: "conflicts with old entries", body: func(f *flooder, random *rand.Rand) protocol.Body {
		return f.request(entry.MaxWrites, func(int) entry.Write { return create(largeKey(random.IntN(f.records)), []byte("x")) })
	}},
	{kind: protocol.KindWrite, name: "repeats of old entries", body: func(f *flooder, random *rand.Rand) protocol.Body {
		return f.request(entry.MaxWrites, func(int) entry.Write { return create(smallKey(random.IntN(f.records)), nil) })
	}},
	{kind: protocol.KindWrite, name: "wrongly signed megabytes", fails: protocol.CodeInvalid, body: func(f *flooder, _ *rand.Rand) protocol.Body {
		request := f.request(35, func(i int) entry.Write { return create(fmt.Sprint("unsigned/", i), make([]byte, 29_500)) })
		request.Signature[0]++
		return request
	}},
	{kind: protocol.KindOldWrite, name: "conflicts with small entries", body: func(f *flooder, random *rand.Rand) protocol.Body {
		return f.request(entry.MaxWrites, func(int) entry.Write { return create(smallKey(random.IntN(f.records)), []byte("x")) })
	}},
	{kind: protocol.KindAfter, name: "large rows behind requests that never come", body: func(f *flooder, random *rand.Rand) protocol.Body {
		request := f.request(entry.MaxWrites, func(int) entry.Write { return create(largeKey(random.IntN(f.records)), []byte("x")) })
		return &protocol.After{Earlier: make(protocol.RequestIDs, protocol.MaxAfter), Kind: protocol.KindWrite, Request: request.Append(nil)}
	}},
	{kind: protocol.KindReview, name: "conflicts with old entries", body: func(f *flooder, random *rand.Rand) protocol.Body {
		request := f.request(entry.MaxWrites, func(int) entry.Write { return create(largeKey(random.IntN(f.records)), []byte("x")) })
		return &protocol.Review{Request: request.Append(nil)}
	}},
	{kind: protocol.KindGet, name: "most keys", body: func(f *flooder, random *rand.Rand) protocol.Body {
		return get(true, 0, protocol.MaxKeys, func() string { return smallKey(random.IntN(2 * f.records)) })
	}},
	{kind: protocol.KindGet, name: "largest small reply", body: func(f *flooder, random *rand.Rand) protocol.Body {
		return get(false, 0, 1, func() string { return largeKey(random.IntN(f.records)) })
	}},
	{kind: protocol.KindGet, name: "largest reply", body: func(f *flooder, random *rand.Rand) protocol.Body {
		return get(false, 0, 64, func() string { return largeKey(random.IntN(f.records)) })
	}},
	{kind: protocol.KindGet, name: "longest keys of a wrong session", fails: protocol.CodeUnavailable, body: func(*flooder, *rand.Rand) protocol.Body {
		return get(false, never, protocol.MaxKeys, func() string { return strings.Repeat("k", protocol.MaxKeyLength-1) })
	}},
	{kind: protocol.KindScan, name: "largest rows", body: func(*flooder, *rand.Rand) protocol.Body {
		return &protocol.Scan{Freshness: protocol.Freshness{Linearizable: true}, Prefix: trade.RecordKey("large/"), Limit: protocol.MaxRows}
	}},
	{kind: protocol.KindList, name: "longest page", body: func(f *flooder, _ *rand.Rand) protocol.Body {
		holder := member
		if f.name == leaver { // who may read no other list
			holder = leaver
		}
		return &protocol.List{Freshness: protocol.Freshness{Linearizable: true}, List: trade.Held, Member: holder, Limit: protocol.MaxRows}
	}},
	{kind: protocol.KindAt, name: "a size behind every recent state", fails: protocol.CodeUnavailable, body: func(*flooder, *rand.Rand) protocol.Body {
		return &protocol.At{Size: 2, Kind: protocol.KindGet, Call: get(false, 0, 0, nil).Append(nil)} // it splits the first election entry from its root entry
	}},
	{kind: protocol.KindAt, name: "longest keys at a far size", fails: protocol.CodeUnavailable, body: func(*flooder, *rand.Rand) protocol.Body {
		keys := get(false, 0, protocol.MaxKeys, func() string { return strings.Repeat("k", protocol.MaxKeyLength-1) })
		return &protocol.At{Size: never, Kind: protocol.KindGet, Call: keys.Append(nil)}
	}},
	{kind: protocol.KindEntries, name: "old pages", body: func(f *flooder, random *rand.Rand) protocol.Body {
		return &protocol.Entries{From: f.old(random), Limit: protocol.MaxEntries}
	}},
	{kind: protocol.KindEntries, name: "waits for far positions", waits: true, body: func(f *flooder, random *rand.Rand) protocol.Body {
		return &protocol.Entries{From: never + random.Uint64N(never), Limit: 1, Member: f.name, Wait: protocol.MaxWait}
	}},
	{kind: protocol.KindEvents, name: "old pages of a feed", body: func(f *flooder, random *rand.Rand) protocol.Body {
		return &protocol.Events{Entries: protocol.Entries{From: f.old(random), Limit: protocol.MaxEntries, Member: f.name}, MaxBytes: protocol.MaxEntriesBytes}
	}},
	{kind: protocol.KindWatch, name: "longest wait", waits: true, body: func(f *flooder, _ *rand.Rand) protocol.Body {
		return &protocol.Watch{Known: f.outlook, Wait: protocol.MaxWait}
	}},
	{kind: protocol.KindWatch, name: "pings", body: func(*flooder, *rand.Rand) protocol.Body { return &protocol.Watch{} }},
	{kind: protocol.KindReceipt, name: "old entries with keys", body: func(f *flooder, random *rand.Rand) protocol.Body {
		return protocol.JSON(protocol.Receipt{Position: f.old(random), Key: true})
	}},
	{kind: protocol.KindReceipt, name: "megabytes of a wrong session", fails: protocol.CodeUnavailable, body: func(*flooder, *rand.Rand) protocol.Body {
		return protocol.JSON(protocol.Receipt{MinSize: never, Document: make([]byte, entry.MaxRequestSize*3/4)})
	}},
	{kind: protocol.KindPick, name: "most old entries", body: func(f *flooder, random *rand.Rand) protocol.Body {
		call := &protocol.Pick{}
		for range protocol.MaxPicks {
			call.Positions = append(call.Positions, f.old(random))
		}
		return call
	}},
	{kind: protocol.KindConsistency, name: "two old sizes", body: func(f *flooder, random *rand.Rand) protocol.Body {
		a, b := f.old(random)|1, f.old(random)|1
		return protocol.JSON(protocol.Consistency{OldSize: min(a, b), NewSize: max(a, b)})
	}},
	{kind: protocol.KindDirectory, name: "whole lineage", body: empty},
	{kind: protocol.KindStatus, name: "plain", body: empty},
	{kind: protocol.KindHello, name: "plain", body: func(*flooder, *rand.Rand) protocol.Body { return protocol.JSON(protocol.Hello{Fences: true}) }},
	{kind: protocol.KindDate, name: "a deadline that has just come", body: func(*flooder, *rand.Rand) protocol.Body {
		return protocol.JSON(protocol.Date{Deadline: entry.TimeOf(time.Now())})
	}},
	{kind: protocol.KindAbridge, name: "plain", body: empty},
	{kind: protocol.KindClearance, name: "with no write", waits: true, body: empty},
}

func empty(*flooder, *rand.Rand) protocol.Body { return protocol.Raw(nil) }

func get(linearizable bool, minSize uint64, keys int, key func() string) *protocol.Get {
	call := &protocol.Get{Freshness: protocol.Freshness{Linearizable: linearizable, MinSize: minSize}}
	for range keys {
		call.Keys = append(call.Keys, trade.RecordKey(key()))
	}
	return call
}

// documentedCalls returns the names in the table of calls in docs/wire.md.
func documentedCalls(t *testing.T) map[protocol.Kind]string {
	_, page, _ := strings.Cut(string(must(os.ReadFile("../../../docs/wire.md"))), "\n## Calls\n")
	table, _, _ := strings.Cut(page, "\n#")
	calls := map[protocol.Kind]string{}
	for _, row := range regexp.MustCompile(`(?m)^\| (\d+) \| (\w+) \|`).FindAllStringSubmatch(table, -1) {
		calls[protocol.Kind(must(strconv.Atoi(row[1])))] = row[2]
	}
	if len(calls) == 0 {
		t.Fatal("docs/wire.md has no table of calls")
	}
	return calls
}

func TestEveryCallHasACostliestInput(t *testing.T) {
	for kind, name := range documentedCalls(t) {
		if !slices.ContainsFunc(inputs, func(in input) bool { return in.kind == kind }) {
			t.Errorf("the call %s has no row in inputs", name)
		}
	}
}

// An input that a node refuses at a glance would flood nothing. And a call that the page lacks would have no row.
func TestANodeServesEveryInputAndNoOtherCall(t *testing.T) {
	s, calls := newStage(t, 64), documentedCalls(t)
	f, random := s.flooder(t, member), rand.New(rand.NewPCG(1, 1))
	for _, in := range inputs {
		answer := f.ask(t, in.kind, in.body(f, random), in.waits)
		if answer.Code != in.fails {
			t.Errorf("%s of %s got %v: %v", calls[in.kind], in.name, answer.Code, answer.Reason)
		}
	}
	for kind := range protocol.KindReply {
		if _, documented := calls[kind]; !documented && !strings.Contains(f.ask(t, kind, protocol.Raw(nil), false).Reason, "unknown to this release") {
			t.Errorf("a node knows calls of kind %d, which docs/wire.md lacks", kind)
		}
	}
}
