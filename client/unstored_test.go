package client_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
)

// linkSession makes a profile's session folder a link. One that leads nowhere fails every write, as a full disk does.
func linkSession(t *testing.T, dir, to string) (undo func()) {
	link := filepath.Join(dir, "session")
	if err := os.Symlink(to, link); err != nil {
		t.Fatal(err)
	}
	return func() { _ = os.Remove(link) }
}

// lagAt makes the nodes answer stale reads from a size, wherever the read allows that.
func (f *fakes) lagAt(size uint64) {
	f.change(func() {
		f.onCall = func(call *fakeCall) bool {
			if call.Kind != protocol.KindGet {
				return false
			}
			get := must(protocol.ParseGet(call.Body))
			if get.Linearizable || get.MinSize > size {
				return false
			}
			call.reply(&protocol.GetReply{Size: size})
			return true
		}
	})
}

func TestAReadIsShownOnlyOnceItsPositionIsStored(t *testing.T) {
	for name, read := range map[string]func(context.Context, *client.Client) (any, error){
		"a linearizable read": func(ctx context.Context, c *client.Client) (any, error) { return c.Get(ctx, client.Read{}) },
		"a stale read":        func(ctx context.Context, c *client.Client) (any, error) { return c.Get(ctx, client.Read{Stale: true}) },
		"entries":             func(ctx context.Context, c *client.Client) (any, error) { return c.Entries(ctx, client.Query{From: 1}) },
		"a feed": func(ctx context.Context, c *client.Client) (any, error) {
			for span, err := range c.Spans(ctx, client.Query{From: 1}) {
				return span, err
			}
			return nil, ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, client.Options{}, func(t *testing.T, f *fakes, other *client.Client) {
				dir := t.TempDir()
				freeDisk := linkSession(t, dir, "nowhere")
				save(t, other, record(1))
				c := f.open(dir, client.Options{})
				_, err := read(t.Context(), c)
				wantError(t, err, client.NotNow, client.RuleUnstored, false)
				must(read(client.Unshown(t.Context()), c))

				freeDisk()
				must(read(t.Context(), c))
				f.lagAt(1)
				if next := must(f.open(dir, client.Options{}).Get(t.Context(), client.Read{Stale: true})); next.Position < c.Position() {
					t.Errorf("the next program goes from position %d to %d", c.Position(), next.Position)
				}
			})
		})
	}
}

func TestAReceiptSaysWhetherItsPositionIsStored(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, dir := newFakes(t), t.TempDir()
		freeDisk := linkSession(t, dir, "nowhere")
		c := f.open(dir, client.Options{})
		if saved, _ := save(t, c, record(1)); !saved.Unstored {
			t.Error("a full disk goes unreported")
		}
		freeDisk()
		if saved, _ := save(t, c, record(2)); saved.Unstored {
			t.Error("a stored position is called unstored")
		}
	})
}

// Gets that come together share a call, which the first of them makes.
func TestNoReadIsShownForSharingACallWithAnUnshownOne(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, dir := newFakes(t), t.TempDir()
		linkSession(t, dir, "nowhere")
		c := f.open(dir, client.Options{})
		var all sync.WaitGroup
		for range 100 {
			all.Go(func() { must(c.Get(client.Unshown(t.Context()), client.Read{}, []byte("key"))) })
			all.Go(func() {
				_, err := c.Get(t.Context(), client.Read{}, []byte("key"))
				wantError(t, err, client.NotNow, client.RuleUnstored, false)
			})
		}
		all.Wait()
	})
}

func TestProgramsOnAReadOnlyProfileNeverGoBack(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, dir, readOnly := newFakes(t), t.TempDir(), "/proc/sys" // Not even root may write there.
		if os.Geteuid() != 0 {
			readOnly = "/"
		}
		linkSession(t, dir, readOnly)
		gateway, command := f.open(dir, client.Options{}), f.open(dir, client.Options{})
		f.lagAt(must(gateway.Get(t.Context(), client.Read{Stale: true})).Position + 1)
		save(t, command, record(1))
		shown := must(command.Get(t.Context(), client.Read{})).Position
		if read := must(gateway.Get(t.Context(), client.Read{Stale: true})); read.Position < shown {
			t.Errorf("the session goes from position %d to %d", shown, read.Position)
		}
	})
}
