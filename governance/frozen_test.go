package governance_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/merkle"
)

// released makes a charter as code version 0.1.0 did.
func released(c *governance.Charter) { c.ApplyVersion, c.Codes[0].Apply = 0, 1 }

// Each digest comes from the release that brought its version. If one differs, ledgers of that release no longer replay.
var frozenDigests = map[int]string{
	1: "9e4b9068a3b0fe6bfe7240558a2998e9ef851918b6ff658a32f58837c6a391ec",
	2: "3ba67f0687fe28247cef532aed27eb6d9f23a6581d73d0613bb6419620e734e5",
	3: "0a4953a33c1bf475256ad731899f09b841e7acbb15de34d9c87eb0229b62c82e",
	4: "e1e8fcbf294f64134402e742b28283adc90ffbba2d6e724c62bc95c0ac079dda",
	5: "30c79850707a9a90176a8a5c97f63176e3f8e235d87ac08d1fd653712f9daa8f",
}

func TestReleasedVersionsOfGovernanceAreFrozen(t *testing.T) {
	effort.Medium(t)
	for version := 1; version <= governancetest.NewestFrozenVersion; version++ {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			charter := func(c *governance.Charter) { c.ApplyVersion, c.Codes[0].Apply = version, version }
			if version == 1 {
				charter = released
			}
			wantRows(t, charter, version, frozenDigests[version])
		})
	}
}

func wantRows(t *testing.T, charter func(*governance.Charter), apply int, want string) {
	all := sha256.New()
	for seed := range uint64(40) {
		w, random := worldOf(t, governancetest.NewWith(1, 6, 5, charter)), rand.New(rand.NewPCG(seed, 1))
		var made []merkle.Hash
		for range 80 {
			switch version := fmt.Sprint("v", random.IntN(2)); random.IntN(12) {
			case 0:
				_ = w.transition()
			case 1:
				_ = w.handover()
			case 2, 3, 4, 5, 6:
				action := w.randomAction(random)
				if change := random.IntN(6); change < 2 {
					action.Code = []governance.CodeChange{{Drop: []string{version}}, {Accept: []governance.Code{{Version: version, Apply: apply}}}}[change]
				}
				if hash, err := w.tryPropose(action); err == nil {
					made = append(made, hash)
				}
			default:
				if len(made) > 0 {
					w.carry(made[len(made)-1-random.IntN(min(3, len(made)))])
				}
			}
			for _, key := range slices.Sorted(maps.Keys(w.rows)) {
				all.Write(append([]byte(key), w.rows[key]...))
			}
		}
	}
	if got := fmt.Sprintf("%x", all.Sum(nil)); got != want {
		t.Fatalf("the rows hash to %s", got)
	}
}
