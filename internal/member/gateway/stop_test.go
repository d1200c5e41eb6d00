package gateway

import (
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
)

// stopDuringUpload lets a body arrive long after an exchange with the nodes would have timed out.
func (w *world) stopDuringUpload(t *testing.T) {
	g := serve(t, w.Network, "bank1", client.Options{}, func(c *Config) { c.Patience = time.Nanosecond })
	var stopped sync.WaitGroup
	defer stopped.Wait()
	body := signalled{strings.NewReader(`{"id":"slow","version":0,"value":""}`), sync.OnceFunc(func() {
		stopped.Go(func() {
			if err := g.stop(); err != nil {
				t.Error(err)
			}
		})
		<-g.stopping.Done()
		time.Sleep(200 * time.Millisecond)
	})}
	expect(t, g.ok(t, "/v1/records/put", body, "Expect", "100-continue"), object{"version": 1})
}

func TestTheUnitWaitsForAsLongAsAStopMayTake(t *testing.T) {
	unit, err := os.ReadFile("../../../deploy/tidewater-gateway.service")
	if err != nil {
		t.Fatal(err)
	}
	wait := 90 * time.Second // systemd's default
	if set := regexp.MustCompile(`\nTimeoutStopSec=(\d+)\n`).FindSubmatch(unit); set != nil {
		wait, err = time.ParseDuration(string(set[1]) + "s")
	}
	if err != nil || wait <= stopTimeout {
		t.Errorf("systemd waits %v, and a stop may take %v (%v)", wait, stopTimeout, err)
	}
}
