package replica

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/node/ledger"
)

func TestAMajorityCannotMakeAFollowerTakeAnUnsignedWrite(t *testing.T) {
	a := newAuthor(t, ledger.Tiny())
	a.write("forged", false)
	certificate := a.seal("n1", "n2")
	follower := newReplica(t, a.people, "n3", ledger.Tiny())
	known.Bug(t, "certificate-waives-signatures", func() error {
		if a.send(follower, 1, certificate); follower.Status().Commit > 1 {
			return errors.New("n3 has committed a write that its member never signed")
		}
		return nil
	})
}
