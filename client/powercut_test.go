package client_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/protocol"
)

func TestAStaleReadDoesNotGoBackAfterAPowerCut(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, _ *client.Client) {
		before, after := t.TempDir(), t.TempDir()
		c := f.open(before, client.Options{})
		defer c.Close()
		save(t, c, record(1))
		synced := c.Position() + 1
		if err := os.CopyFS(filepath.Join(after, "session"), os.DirFS(filepath.Join(before, "session"))); err != nil {
			t.Fatal(err)
		}
		save(t, c, record(2))

		majorityIsUp := false
		f.change(func() {
			f.onCall = func(call *fakeCall) bool {
				if call.Kind != protocol.KindGet {
					return false
				}
				switch get := must(protocol.ParseGet(call.Body)); {
				case !get.Linearizable && get.MinSize <= synced:
					call.reply(&protocol.GetReply{Size: synced})
				case !majorityIsUp:
					call.fail(protocol.CodeUnavailable)
				default:
					return false
				}
				return true
			}
		})
		next := f.open(after, client.Options{})
		defer next.Close()
		read, err := next.Get(t.Context(), client.Read{Stale: true})
		if _, typed := errors.AsType[*client.Error](err); !typed || !strings.Contains(fmt.Sprint(err), "did not end well") {
			t.Errorf("with no majority, and after position %d, the read gives %+v, %v", c.Position(), read, err)
		}
		f.change(func() { majorityIsUp = true })
		if read := must(next.Get(t.Context(), client.Read{Stale: true})); read.Position < c.Position() {
			t.Errorf("the session goes from position %d to %d", c.Position(), read.Position)
		}
	})
}
