package protocol

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// reparse turns a parser into a function that gives back the encoding of what it read.
func reparse[T any, P interface {
	*T
	Body
}](parse func([]byte) (T, error)) func([]byte) ([]byte, error) {
	return func(b []byte) ([]byte, error) {
		v, err := parse(b)
		if err != nil {
			return nil, err
		}
		return P(&v).Append(nil), nil
	}
}

func byValue[T any](parse func([]byte) (*T, error)) func([]byte) (T, error) {
	return func(b []byte) (T, error) {
		v, err := parse(b)
		return *v, err
	}
}

var (
	hashes      = []merkle.Hash{{1}, {2}}
	certificate = &entry.Certificate{Checkpoint: entry.Checkpoint{Size: 1 << 40, Joint: true}, Signers: []entry.Signer{{Node: "n1"}}}
	outlook     = Outlook{Term: 7, Leader: "n1", Directory: hashes[0]}
	fresh       = Freshness{Linearizable: true, MinSize: 1 << 33}
)

var formats = []struct {
	sample  Body
	reparse func([]byte) ([]byte, error)
}{
	{&WriteReply{Size: 9, Time: 5, Proof: hashes, Results: []Result{
		{Position: 3, Header: []byte("h")}, {Outcome: Duplicate, Position: 1, Header: []byte("g"), Path: hashes}, {Outcome: NotNow, Rule: "r", Reason: "why"},
		{Outcome: Refused, Rule: "r", Rival: &Rival{Position: 2, Size: 9, Entry: []byte("e"), Path: hashes}},
	}}, reparse(ParseWriteReply)},
	{&Get{fresh, [][]byte{[]byte("a"), []byte("b")}}, reparse(ParseGet)},
	{&GetReply{Size: 3, Time: 4, Values: [][]byte{nil, []byte("v")}}, reparse(ParseGetReply)},
	{&Scan{fresh, []byte("p"), []byte("pa"), 10}, reparse(ParseScan)},
	{&ScanReply{Size: 3, Time: 4, More: true, Rows: []Row{{[]byte("k"), []byte("v")}}}, reparse(ParseScanReply)},
	{&Entries{From: 1, Limit: 2, Member: "bank1", Wait: time.Second}, reparse(ParseEntries)},
	{&Pick{Positions: []uint64{1, 1 << 40}}, reparse(ParsePick)},
	{&PickReply{Picked: []Picked{{[]byte("e"), hashes}, {}}, Certificate: certificate}, reparse(ParsePickReply)},
	{&Events{Entries: Entries{From: 1, Limit: 2}, MaxBytes: 3}, reparse(ParseEvents)},
	{&EventsReply{EntriesReply: EntriesReply{Next: 5, Entries: [][]byte{[]byte("e")}, Proof: hashes, Certificate: certificate}, Keys: []uint32{2}}, reparse(ParseEventsReply)},
	{&EntriesReply{Next: 5, Entries: [][]byte{[]byte("e")}, Positions: []uint64{4}, Proof: hashes, Certificate: certificate}, reparse(ParseEntriesReply)},
	{&Watch{outlook, time.Second}, reparse(ParseWatch)},
	{&Pulse{Outlook: outlook, Time: 99}, reparse(ParsePulse)},
	{&Failure{CodeUnavailable, "why", DetailMending}, reparse(byValue(ParseFailure))},
	{certificate, reparse(byValue(ParseCertificate))},
	{&List{fresh, 'h', "bank1", 'b', []byte("k"), 10}, reparse(ParseList)},
	{&ListReply{[]string{"bank5", "bank1"}, ScanReply{Size: 3, More: true, Rows: []Row{{[]byte("k"), []byte("v")}}}}, reparse(ParseListReply)},
}

func TestBodiesRoundTripAndRefuseAnyOtherLength(t *testing.T) {
	for _, format := range formats {
		encoded := format.sample.Append(nil)
		if again, err := format.reparse(encoded); err != nil || !bytes.Equal(again, encoded) {
			t.Errorf("%T: %v", format.sample, err)
		}
		for length := range len(encoded) + 2 {
			if _, err := format.reparse(append(encoded, 0)[:length]); err == nil && length != len(encoded) {
				t.Errorf("%T: %d bytes of %d parse", format.sample, length, len(encoded))
			}
		}
	}
}

func TestLimits(t *testing.T) {
	_, manyKeys := ParseGet((&Get{Keys: make([][]byte, MaxKeys+1)}).Append(nil))
	_, longKey := ParseGet((&Get{Keys: [][]byte{make([]byte, MaxKeyLength+1)}}).Append(nil))
	_, noRows := ParseScan((&Scan{}).Append(nil))
	_, manyEntries := ParseEntries((&Entries{Limit: MaxEntries + 1}).Append(nil))
	for i, err := range []error{manyKeys, longKey, noRows, manyEntries} {
		if err == nil {
			t.Errorf("call %d is past a limit, and parses", i)
		}
	}
	// What is only too long is cut, so that the other side can still read it.
	if failure, err := ParseFailure(Failf(CodeBusy, "%s", strings.Repeat("x", 9999)).Append(nil)); err != nil || len(failure.Reason) != maxTextLength {
		t.Error(err)
	}
	if watch, err := ParseWatch((&Watch{Wait: time.Hour}).Append(nil)); err != nil || watch.Wait != MaxWait {
		t.Error(err)
	}
}

// FuzzFrame checks that no parser panics, and that each value has one encoding.
func FuzzFrame(f *testing.F) {
	for i, format := range formats {
		f.Add(format.sample.Append(Begin(nil, Kind(i), 1)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := ParseFrame(data)
		if err != nil {
			return
		}
		body, err := formats[int(frame.Kind)%len(formats)].reparse(frame.Body)
		if again := append(Begin(nil, frame.Kind, frame.Call), body...); err == nil && !bytes.Equal(again, data) {
			t.Errorf("%x reads back as %x", data, again)
		}
	})
}

func FuzzReview(f *testing.F) {
	f.Add((&Review{MinSize: 1 << 33, Request: Raw("request")}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if again, err := reparse(ParseReview)(data); err == nil && !bytes.Equal(again, data) {
			t.Errorf("%x reads back as %x", data, again)
		}
	})
}

func TestAPulseKeepsWhatItsFlagsAdd(t *testing.T) {
	for _, sent := range []Pulse{{Crowded: true}, {Settled: 7}, {Settled: 7, Disputed: 120}, {Crowded: true, Settled: 7, Disputed: 120},
		{Trip: time.Second}, {Crowded: true, Settled: 7, Disputed: 120, Trip: time.Hour}} {
		sent.Outlook, sent.Time = outlook, 99
		if got, err := ParsePulse(sent.Append(nil)); err != nil || got != sent {
			t.Errorf("%+v is parsed as %+v: %v", sent, got, err)
		}
	}
}
