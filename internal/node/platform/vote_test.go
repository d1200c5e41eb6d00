package platform

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
)

func TestAVoteWithoutAStampIsKeptUntilTheNextAdvance(t *testing.T) {
	fs := vfs.NewMem()
	c, start, _ := beginCounter(t, fs)
	own := Stamp{start, 9}
	advance(t, c, own)
	c, _, _ = beginCounter(t, fs)
	check(t, c.NoteVote(7))
	for range 2 {
		if c, start, _ = beginCounter(t, fs); c.VotedIn() != 7 || !c.Trusts(own) || c.Trusts(Stamp{own.Start, 8}) {
			t.Fatalf("it has voted in term %d, and its last advance is %v", c.VotedIn(), c.last)
		}
	}

	data, err := disk.ReadFile(fs, c.path)
	check(t, err)
	if unaware := (Counter{reading: newestReading(data, c.place)}); unaware.fits(own) {
		t.Error("a release that reads no notes trusts a disk that knows nothing of the vote")
	}
	for i := range data {
		flipped, read := slices.Clone(data), Counter{place: c.place}
		flipped[i] ^= 1
		if read.decode(flipped); read.VotedIn() != 7 || read.last != own {
			t.Fatalf("with byte %d flipped it has voted in term %d, and its last advance is %v", i, read.VotedIn(), read.last)
		}
	}

	advance(t, c, Stamp{start, 1})
	if c, _, _ = beginCounter(t, fs); c.VotedIn() != 0 || c.Trusts(own) || !c.Trusts(Stamp{start, 1}) {
		t.Errorf("after an advance it has voted in term %d, and its last advance is %v", c.VotedIn(), c.last)
	}
}

func TestTheNotesOfAPageDoNotOverlap(t *testing.T) {
	offsets := []int{findingOffset, voteOffset, reachOffset, secondNotes}
	for i, n := range []any{finding{}, vote{}, Reach{}} {
		if end := offsets[i] + binary.Size(n) + disk.ChecksumBytes; end > offsets[i+1] {
			t.Errorf("a %T ends at %d", n, end)
		}
	}
}

func TestAVoteHidesTheOldCounterFromEarlierReleases(t *testing.T) {
	n, own := newOldNode(t, 3, Stamp{3, 50}), Stamp{3, 50}
	old := filepath.Join(n.Settings.Platform, "n1.counter")
	n.start(entry.ID{}, func(c *Counter, _ uint64) { check(t, c.NoteVote(7), c.NoteVote(8)) })
	if _, err := os.Stat(old); err == nil {
		t.Fatal("an earlier release would still go by its counter")
	}
	for range 2 {
		n.start(entry.ID{}, func(c *Counter, _ uint64) {
			if !c.Trusts(own) || c.VotedIn() != 8 {
				t.Errorf("its own disk is trusted: %t, after a vote in term %d", c.Trusts(own), c.VotedIn())
			}
		})
		check(t, os.WriteFile(old, nil, 0o600)) // as a start of 0.1.0 does
	}
	n.start(entry.ID{}, func(c *Counter, _ uint64) { // as a start of 0.2.0 does
		c.vote, c.kept, c.released = vote{}, finding{}, nil
		check(t, c.save())
	})
	n.start(entry.ID{}, func(c *Counter, start uint64) {
		if c.Trusts(own) || !c.MayOwn(own) {
			t.Errorf("with the note gone its disk is trusted: %t, and may be its own: %t", c.Trusts(own), c.MayOwn(own))
		}
		advance(t, c, Stamp{start, 1})
	})
	if left, err := filepath.Glob(old + "*"); err != nil || len(left) > 0 {
		t.Errorf("after an advance these are left: %v, %v", left, err)
	}
}

func TestAnAdvanceRemovesTheHiddenCounterWhileTheVoteIsStillNoted(t *testing.T) {
	n := newOldNode(t, 3, Stamp{3, 50})
	old := filepath.Join(n.Settings.Platform, "n1.counter")
	n.start(entry.ID{}, func(c *Counter, _ uint64) { check(t, c.NoteVote(7)) })
	check(t, os.WriteFile(old, nil, 0o600)) // as a start of 0.1.0 does
	n.start(entry.ID{}, func(c *Counter, start uint64) { advance(t, c, Stamp{start, 1}) })
	if left, err := filepath.Glob(old + "*"); err != nil || len(left) > 0 {
		t.Errorf("after an advance these are left: %v, %v", left, err)
	}
}
