package trade_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
)

// Ledgers hold entries of the released versions, so what those do to a write can never change. The digests of versions 1 to 3
// come from commit 37537ab, those of version 4 from ca586779, those of version 5 from 01f8fcb3, and those of version 6 from 0.6.0. If you change how the
// events are drawn, take the new digests from checkouts of those commits with the same change, and never from the rules at hand.
var frozenDigests = map[int]struct{ events, desks, trades string }{
	1: {events: "18775ed2deb17309aa35f8a82f2a0d3a"},
	2: {events: "8c715ad096732b71fb856805e33993b6"},
	3: {events: "9498ab8c749e6283dd45b2e0774cbf2d"},
	4: {events: "9498ab8c749e6283dd45b2e0774cbf2d", desks: "9091af3ff2d54d4e470ee8192a987d4e"},
	5: {events: "e2480ab3d7bf8d280068ef40b65d340f", desks: "0887a631967c9cb7b63b5d75b14453d8"},
	6: {desks: "b47c2fb941bb080f02a576a72de897ac", trades: "2cbbae5b190b38fe63dbe122d7b7232c"},
}

func TestReleasedVersionsOfTheRulesAreFrozen(t *testing.T) {
	effort.Medium(t)
	for version := 1; version <= governancetest.NewestFrozenVersion; version++ {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			want := frozenDigests[version]
			if governance.Reimbursement.In(version) { // The twin of playEvents knows only the earlier honour.
				wantDigest(t, "trades", want.trades, func(w io.Writer) { playTrades(t, w, version) })
			} else {
				wantDigest(t, "random events", want.events, func(w io.Writer) { playEvents(t, w, version) })
			}
			if governance.DualControl.In(version) {
				wantDigest(t, "desks", want.desks, func(w io.Writer) { playDesks(w, version) })
			}
		})
	}
}

func wantDigest(t *testing.T, what, want string, play func(io.Writer)) {
	digest := sha256.New()
	play(digest)
	if got := fmt.Sprintf("%x", digest.Sum(nil)[:16]); got != want {
		t.Errorf("%s give %s, and once gave %q", what, got, want)
	}
}

// playEvents writes the rows, and the counts of each outcome, after 60,000 random events.
func playEvents(t *testing.T, w io.Writer, version int) {
	for seed := range uint64(30) {
		r := newRun(t, seed, version, map[string]int{})
		r.onlyVersion1 = version == 1 && seed%2 == 0 // The other runs of version 1 may rise to version 2.
		for range 2000 {
			r.step()
		}
		fmt.Fprintf(w, "%x %v\n", r.world.rows, r.reached)
	}
}

// playDesks writes which of 100,000 writes with offers and under dual control are saved, and the rows that they leave.
func playDesks(w io.Writer, version int) {
	for seed := range uint64(20) {
		d := newDesk(seed, version)
		for range 5000 {
			if a := d.next(); d.apply(a.who, a.write) == nil {
				fmt.Fprintf(w, "%d %x\n", d.time, d.changes)
			}
		}
	}
}
