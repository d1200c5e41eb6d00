package server

import (
	"container/list"
	"fmt"
	"testing"

	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/sig"
)

// A member's new key is unknown to a node that has yet to commit it.
func TestOutsidersKeepNoNewKeyFromConnecting(t *testing.T) {
	people := governancetest.New(1, 12, 3)
	roster, s := people.Genesis.Roster(), &seats{limit: 1000, byKey: map[sig.PublicKey]*list.List{}}
	crowd(s, roster, people.NewKey("outsider").Public())
	if len(crowd(s, roster, people.Member("bank1").WriterKey)) == 0 {
		t.Fatal("a known key gets no connection")
	}
	known.Bug(t, "outsiders-crowd-out-new-keys", func() error {
		if _, refusal := s.take(roster, people.NewKey("new writer").Public(), new(seated)); refusal != nil {
			return fmt.Errorf("a new key is turned away: %w", refusal)
		}
		return nil
	})
}
