package client_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/lab/bubble"
)

// firstSize is the file in which a session stores the first write to the fakes.
const firstSize = "session/3"

// hang makes each opening of a profile's file wait, until it is freed.
func hang(t *testing.T, dir, name string) {
	path := filepath.Join(dir, name)
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), syscall.Mkfifo(path, 0o600)); err != nil {
		t.Fatal(err)
	}
}

func free(dir, name string) {
	if pipe, err := os.OpenFile(filepath.Join(dir, name), os.O_RDWR, 0); err == nil {
		_ = os.Rename(pipe.Name(), pipe.Name()+".freed")
		_ = pipe.Close()
	}
}

// The bubble's clock stands still while the disk hangs, so the client never gives up on it.
func TestRepliesAreReadWhileTheSessionIsBeingStored(t *testing.T) {
	dir := t.TempDir()
	rescue := time.AfterFunc(30*time.Second, func() { free(dir, firstSize) })
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		c := f.open(dir, client.Options{Dial: f.dialOnly("n1"), NoDetours: true})
		time.Sleep(time.Second)
		hang(t, dir, firstSize)
		idle, answered := c.OpenCalls(), make(chan error, 1)
		c.Submit(t.Context(), []entry.Write{record(0)}, func(_ int, _ *client.Saved, err error) { answered <- err })
		for f.requestCount() == 0 || c.OpenCalls() > idle {
			runtime.Gosched()
		}
		must(c.NodeStatus(t.Context(), "n1"))
		if len(answered) > 0 || c.Position() > 0 {
			t.Error("the write's position was shown before it was stored")
		}
		free(dir, firstSize)
		if err := <-answered; err != nil || c.Position() != 2 {
			t.Errorf("at position %d the write gives %v", c.Position(), err)
		}
	})
	if !rescue.Stop() {
		t.Error("a later reply has waited for the disk")
	}
}

func TestAChangeOfNodesWhileTheProfileHangs(t *testing.T) {
	const patience = 2 * time.Second
	dir := t.TempDir()
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		c := f.open(dir, client.Options{})
		must(c.AwaitLeader(patiently(t)))
		hung, release := c.HangCache()
		defer release()
		for _, name := range []string{"n4", "n7"} { // The second change comes while the first is being stored.
			f.change(func() { f.replaceNodes("a:1", "b:1", "c:1") })
			time.Sleep(patience)
			if _, listed := c.KnownDirectory().Node(name); !listed {
				t.Fatalf("it does not know %s after %v", name, patience)
			}
			select {
			case <-hung:
			default:
				t.Fatal("no write of the directory hangs")
			}
		}
		closed := make(chan error, 1)
		go func() { closed <- c.Close() }()
		select {
		case err := <-closed:
			if err != nil {
				t.Errorf("Close gives %v", err)
			}
		case <-time.After(patience + time.Nanosecond):
			t.Errorf("Close has not returned after %v", patience)
		}
	})
}

func TestCallsWhileTheProfileHangs(t *testing.T) {
	t.Parallel()
	f, dir := newFakes(t), must(os.MkdirTemp("", "hung-profile")) //nolint:usetesting // What is freed at the end may write while it is removed.
	defer os.RemoveAll(dir)
	c := must(client.New(f.profile(dir), f.Genesis, client.Options{Dial: f.dial, Timeout: time.Minute}))
	for _, name := range []string{firstSize, installed.File, "checkpoint", "writer-retiring.json", "server/profile.json"} {
		hang(t, dir, name)
		defer free(dir, name)
	}
	saved := must(c.Write(t.Context(), record(0)))
	f.change(func() { f.replaceNodes("a:1", "b:1", "c:1") })
	if _, listed := must(c.Directory(t.Context())).Node("n4"); !listed {
		t.Error("it knows no new node")
	}
	must(c.Write(t.Context(), record(1)))
	must(c.Get(client.Unshown(t.Context()), client.Read{Stale: true}))
	must(c.Receipt(t.Context(), saved.Position))
	if must(c.Entries(client.Unshown(t.Context()), client.Query{From: 1})); c.Position() <= saved.Position || !saved.Unstored {
		t.Errorf("the session is at %d, after a write at %d and another", c.Position(), saved.Position)
	}
	var all sync.WaitGroup
	all.Go(func() {
		_, err := c.Get(briefly(t), client.Read{Stale: true})
		wantError(t, err, client.NotNow, client.RuleUnstored, false)
	})
	for name, call := range map[string]func(context.Context) (any, error){
		"KeyToRotate": func(ctx context.Context) (any, error) { return c.KeyToRotate(ctx) },
		"AddProfile":  func(ctx context.Context) (any, error) { return c.AddProfile(ctx, filepath.Join(dir, "server")) },
	} {
		all.Go(func() {
			if _, err := call(briefly(t)); client.ResultOf(err) != client.Unknown || !strings.Contains(err.Error(), "disk") {
				t.Errorf("%s gives %v", name, err)
			}
		})
	}
	all.Wait()
	if err := c.Close(); !errors.Is(err, door.ErrHangs) {
		t.Errorf("Close gives %v", err)
	}
}
