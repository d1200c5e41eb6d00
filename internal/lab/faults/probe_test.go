package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/faults/record"
)

// script makes a try for each letter, one interval apart: '.' reached, 'r' refused, 's' silent and 'u' unsent.
// At a space the prober stalls, and makes none.
func script(letters string) (tries []*try) {
	for i, letter := range letters {
		if kind := strings.IndexRune(".rsu", letter); kind >= 0 {
			tries = append(tries, &try{record.Instant(0).Add(time.Duration(i) * probeInterval), outcome(kind)})
		}
	}
	return tries
}

func TestANodeIsDownOnlyOnGoodEvidence(t *testing.T) {
	for _, c := range []struct{ name, tries, want string }{
		{"a lost try", "..s..", ""},
		{"a burst of loss", ".sssssssss.", ""},
		{"a stray refusal", "..r..", ""},
		{"no descriptors here", ".uuuuuuuuuuuu.", ""},
		{"a quick restart", "..rr..", "2-4"},
		{"a machine that is off", ".ssssssssss.", "1-11"},
		{"one that then boots", ".ssssssssssrrr.", "1-14"},
		{"tries lost at both ends", ".srrrs.", "2-5"},
		{"a try lost in the middle", ".rrsrr.", "1-6"},
		{"a try lost soon after", ".rrr..s.", "1-4"},
		{"up for one try", ".rr.rr.", "1-3 4-6"},
		{"a stall as it comes back", ".rr     .", "1-3"},
		{"down from first to last", "rrrr", "0-3"},
	} {
		var got []string
		for _, fault := range downtimes("n1", script(c.tries)) {
			got = append(got, fmt.Sprintf("%d-%d", fault.From.Sub(0)/probeInterval, fault.To.Sub(0)/probeInterval))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: %q gives %v, want [%s]", c.name, c.tries, got, c.want)
		}
	}
}

// Whatever the tries, a downtime begins at a failure and is over by the next success, or by the last try.
func TestADowntimeLiesWithinARunOfFailures(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		var letters strings.Builder
		for range 8 {
			letters.WriteString(strings.Repeat(string(".rsu "[random.IntN(5)]), 1+random.IntN(1+random.IntN(2*silencesNeeded))))
		}
		tries := script(letters.String())
		for _, fault := range downtimes("n1", tries) {
			begins := slices.ContainsFunc(tries, func(try *try) bool { return try.at == fault.From && try.outcome != reached })
			spans := slices.ContainsFunc(tries, func(try *try) bool { return fault.From <= try.at && try.at < fault.To && try.outcome == reached })
			if !begins || spans || fault.To > tries[len(tries)-1].at {
				t.Fatalf("%q gives %v", letters.String(), fault)
			}
		}
	}
}

func TestProbingTellsAClosedPortFromALostTry(t *testing.T) {
	effort.Medium(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	// The near end of a connection is a port that nobody listens on, and that no other test can take.
	held, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer held.Close()

	const letters = "..rrrrr.....s.."
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var count atomic.Int32
	tries := probe(ctx, func() outcome {
		switch i := int(count.Add(1)) - 1; {
		case i >= len(letters):
			stop()
		case letters[i] == 'r':
			return knock(held.LocalAddr().String())
		case letters[i] == 's':
			time.Sleep(probeTimeout)
			return silent
		}
		return knock(listener.Addr().String())
	})
	if faults := downtimes("n1", tries); len(faults) != 1 || faults[0].To > tries[strings.Index(letters, "s")].at {
		t.Errorf("want the closed port alone, got %v", faults)
	}
}
