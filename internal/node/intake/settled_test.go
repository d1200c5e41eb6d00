package intake

import (
	"math/rand/v2"
	"testing"

	"tidewater.example/tidewater/internal/protocol"
)

func TestALeaderRemembersJustTheLatestRequests(t *testing.T) {
	var s settled
	random, ids := rand.NewChaCha8([32]byte{}), make(protocol.RequestIDs, 2*settledRing+100)
	for i := range ids {
		if _, _ = random.Read(ids[i][:]); s.hasAll(1, ids[i:i+1]) {
			t.Fatalf("request %d is known before it has come", i)
		}
		s.add(1, ids[i])
	}
	for i := range ids {
		if got, want := s.hasAll(1, ids[i:i+1]), i >= len(ids)-settledRing; got != want {
			t.Fatalf("request %d of %d is known: %v", i, len(ids), got)
		}
	}
}

func TestRequestsThatNobodyHasAskedForAreFoundLater(t *testing.T) {
	var s settled
	random, ids := rand.NewChaCha8([32]byte{}), make(protocol.RequestIDs, 2*settledRing+100)
	for i := range ids {
		_, _ = random.Read(ids[i][:])
		if s.add(1, ids[i]); i == 1000 && !s.hasAll(1, ids[:i+1]) {
			t.Fatal("the first requests are not known")
		}
	}
	for i := range ids {
		if got, want := s.hasAll(1, ids[i:i+1]), i >= len(ids)-settledRing; got != want {
			t.Fatalf("request %d of %d is known: %v", i, len(ids), got)
		}
	}
}
