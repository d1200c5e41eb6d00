package state

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
)

// Guards leave rows, and clock entries move ledger time, outside the rules that the packages trade and governance pin.
// Each digest comes from the release that brought its version. If one differs, ledgers of that release no longer replay.
var frozenDigests = map[int]string{6: "2a43614eaad83086555bc76a0cdd971c"}

func TestTheRowsOfGuardsAndClocksAreFrozen(t *testing.T) {
	for version := governance.Guards.Version(); version <= governancetest.NewestFrozenVersion; version++ {
		people := governancetest.NewWith(1, 12, 4, func(c *governance.Charter) { c.ApplyVersion, c.Codes[0].Apply = version, version })
		c, random, all := newChainOf(t, nil, people), rand.New(rand.NewPCG(6, 0)), sha256.New()
		c.root(false)
		for i := range uint64(200) {
			if random.IntN(20) == 0 {
				c.setClocks(random.IntN(2) == 0, time.Duration(i)*100*time.Millisecond)
			}
			extras := serial(byte(random.IntN(3)), 1+i)
			if random.IntN(2) == 0 {
				extras.GuardUntil = strayExpiry + entry.Time(random.IntN(1000))
			}
			outcomes := c.send(extras, appendTo(fmt.Sprint(random.IntN(5)), fmt.Sprint(i)), issue(int(i), "bank1"))
			if !outcomes[0].IsNew() || !outcomes[1].IsNew() {
				t.Fatalf("request %d gives %+v", i, outcomes)
			}
			fmt.Fprintf(all, "%x %d\n", c.Digest(), c.Time())
		}
		if got := fmt.Sprintf("%x", all.Sum(nil)[:16]); got != frozenDigests[version] {
			t.Errorf("under version %d the states hash to %s, and once did to %q", version, got, frozenDigests[version])
		}
	}
}
