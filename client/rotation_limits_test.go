package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

func TestARevokedKeysLimitsGoToOneRotation(t *testing.T) {
	r, spare := startRig(t), filepath.Join(t.TempDir(), "copy")
	r.check(os.CopyFS(spare, os.DirFS(r.Profile("bank1"))))
	for _, key := range must(filepath.Glob(filepath.Join(spare, "*.key"))) {
		r.check(os.Chmod(key, 0o600))
	}
	c := r.openAs(r.profile("bank1"), client.Options{Governing: true})
	limit := func(key uint32, events string) {
		must(c.ChangeControls(patiently(t), events, governance.ControlChange{Keys: []governance.KeyLimits{{Key: key, Limits: governance.Limits{Writes: []string{events}}}}}))
	}
	other := must(c.AddProfile(patiently(t), t.TempDir())).New
	limit(1, "bill")
	must(c.RevokeWriterKey(patiently(t), 1))
	limit(other, "credit")
	for i, rotating := range []*client.Client{c, r.openAs(must(client.LoadProfile(spare)), client.Options{Governing: true})} {
		change := must(rotating.RotateWriterKey(patiently(t)))
		key, _ := must(c.Roster(patiently(t), client.Read{})).Key("bank1", change.New)
		if first := i == 0; key.Limits.MayWrite("bill.pledge") != first || change.OnlyReads == first {
			t.Errorf("rotation %d gives the limits %v, and tells %+v", i, key.Limits, change)
		}
	}
}
