// Package localnettest runs local networks that end with their test.
package localnettest

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/localnet"
)

// Start founds a network in a temporary folder, and returns once all its nodes are up and writes commit.
func Start(t testing.TB, options localnet.Options) *localnet.Network {
	t.Helper()
	network := Create(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := network.Up(ctx); err != nil {
		t.Fatal(err)
	}
	return network
}

// crash matches what Go's runtime prints as it ends a program, and the race detector's reports.
var crash = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)(.*\n){1,40}`)

// Create is Start without starting any node. A panic or a data race in a node fails the test, and a
// failed test shows the end of each node's log.
func Create(t testing.TB, options localnet.Options) *localnet.Network {
	t.Helper()
	TakeTurn(t)
	if options.Binary == "" && options.Command == nil {
		options.Binary = Binary(t)
	}
	network, err := localnet.Create(filepath.Join(t.TempDir(), "net"), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := network.Close(); err != nil {
			t.Error(err)
		}
		for _, name := range network.Nodes() {
			log, _ := os.ReadFile(network.LogPath(name)) // a node that never ran has none
			if found := crash.Find(log); found != nil {
				t.Errorf("node %s:\n%s", name, found)
			} else if t.Failed() {
				t.Logf("the log of %s ends:\n%s", name, network.LogTail(name, 20))
			}
		}
	})
	return network
}

// Client opens a client for a member or an auditor, until the test ends.
func Client(t testing.TB, network *localnet.Network, name string) *client.Client {
	t.Helper()
	c, err := client.Open(network.Profile(name), client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}
