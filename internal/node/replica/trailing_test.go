package replica

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/node/ledger"
)

func TestAFollowerThatTrailsOnANarrowLinkCommitsAsItGoes(t *testing.T) {
	const messageBytes, mostUncommitted = 8 << 10, 150
	a := newAuthor(t, ledger.Options{Inline: true})
	for i := range 2000 {
		if a.write(fmt.Sprint(i), true); i%20 == 19 {
			a.Commit(a.seal("n1", "n2"))
		}
	}
	for held, certified := uint64(1), uint64(1); held < a.Size(); {
		loaded := Load(a.ledger, Fetch{From: held, End: a.Size(), MaxBytes: messageBytes})
		if held += uint64(len(loaded.Entries)); loaded.Waypoint != nil {
			certified = loaded.Waypoint.Size
		}
		if loaded.Err != nil || certified > held || held-certified > mostUncommitted {
			t.Fatalf("it holds %d entries, and a certificate of %d (error: %v)", held, certified, loaded.Err)
		}
	}
}
