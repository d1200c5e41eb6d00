package client_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/known"
)

// It runs in real time, since a bubble's clock stands still while a goroutine waits for a mutex.
func TestAChangeOfNodesWhileTheProfileHangs(t *testing.T) {
	t.Parallel()
	const patience = 2 * time.Second
	f := newFakes(t)
	c := must(client.New(f.profile(t.TempDir()), f.Genesis, client.Options{Dial: f.dial}))
	defer c.Close()
	must(c.AwaitLeader(patiently(t)))
	defer c.HoldCache()()
	f.change(func() { f.replaceNodes("a:1", "b:1", "c:1") })
	known.Bug(t, "hung-profile-hides-new-nodes", func() error {
		time.Sleep(patience)
		if _, listed := c.KnownDirectory().Node("n4"); !listed {
			return known.Symptom("it knows no new node after %v", patience)
		}
		return nil
	})
	known.Bug(t, "hung-profile-hides-new-nodes", func() error {
		closed := make(chan error, 1)
		go func() { closed <- c.Close() }()
		select {
		case err := <-closed:
			return err
		case <-time.After(patience):
			return known.Symptom("Close has not returned after %v", patience)
		}
	})
}
