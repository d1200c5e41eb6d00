package governance_test

import (
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
)

func TestAReleaseThatCannotRunTheVersionInForceIsNeverAccepted(t *testing.T) {
	accept := changeCode(governance.CodeChange{Accept: []governance.Code{{Version: "old", Apply: 1}}})
	worldOf(t, governancetest.NewWith(1, 12, 3, governancetest.AtVersion2)).wantRefused(accept, "apply-version", "only up to version 1")

	newWorld(t, 12, 3).wantRefused(accept, "apply-version", "only up to version 1")
}
