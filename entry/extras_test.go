package entry_test

import (
	"bytes"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

func requestWith(extras entry.Extras) *entry.Request {
	return &entry.Request{Member: "bank1", Key: 1, Expiry: 1_800_000_030_000, Bodies: [][]byte{{1, 2}}, Extras: extras}
}

func TestTheSignatureCoversEachPartOfTheExtrasButABareSerial(t *testing.T) {
	one, two, other := entry.Serial{Number: 1}, entry.Serial{Number: 2}, entry.Serial{Client: entry.ClientID{1}, Number: 1}
	seen := map[string]entry.Extras{}
	for _, x := range []entry.Extras{
		{}, {Clock: 5}, {Clock: 6}, {Serial: one, GuardUntil: 5}, {Serial: one, GuardUntil: 6}, {Serial: two, GuardUntil: 5},
		{Serial: other, GuardUntil: 5}, {Clock: 5, Serial: one, GuardUntil: 5}, {Resets: 1}, {Resets: 2},
	} {
		message := string(requestWith(x).AppendMessage(nil, entry.ID{}))
		if earlier, again := seen[message]; again {
			t.Errorf("%+v and %+v have one message", x, earlier)
		}
		seen[message] = x
	}
	plain, numbered := requestWith(entry.Extras{}), requestWith(entry.Extras{Serial: one})
	if !bytes.Equal(plain.AppendMessage(nil, entry.ID{}), numbered.AppendMessage(nil, entry.ID{})) ||
		!bytes.Equal(new(plain.Header(1, nil)).Append(nil), new(numbered.Header(1, nil)).Append(nil)) {
		t.Error("a bare serial is signed, or reaches the ledger")
	}
}

func TestAClockTakesFourBytes(t *testing.T) {
	size := func(x entry.Extras) int { return len(new(requestWith(x).Header(1, nil)).Append(nil)) }
	if more := size(entry.Extras{Clock: 1_800_000_000_000}) - size(entry.Extras{}); more != 4 {
		t.Errorf("it takes %d", more)
	}
}

func TestAParsedRequestKeepsNoExtrasOfTheOneBefore(t *testing.T) {
	q := requestWith(entry.Extras{Clock: 5})
	if err := q.Parse(requestWith(entry.Extras{}).Append(nil)); err != nil || q.HasExtras() {
		t.Errorf("got %+v, %v", q.Extras, err)
	}
}

func TestTheLargestSealsFitBesideTheLargestBodies(t *testing.T) {
	q := requestWith(entry.Extras{Clock: 1, Serial: entry.Serial{Number: 1<<64 - 1}, GuardUntil: 1, Resets: 1<<64 - 1})
	q.Member, q.Key, q.Expiry = string(bytes.Repeat([]byte("m"), entry.MaxNameLength)), 1<<32-2, 1<<63-2
	omitted := make([]entry.Omitted, entry.MaxWrites-1)
	for i := range omitted {
		omitted[i] = entry.Omitted{Index: i, Hash: merkle.Hash{}}
	}
	alone := len(new(q.Header(q.Expiry, nil)).Append(nil)) + entry.MaxBodySize
	q.Bodies = make([][]byte, entry.MaxWrites)
	if batched := len(new(q.Header(q.Expiry, omitted)).Append(nil)) + entry.MaxBatchedBodySize; max(alone, batched) > entry.MaxSize {
		t.Errorf("the entries have %d and %d bytes", alone, batched)
	}
}
