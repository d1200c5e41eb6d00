package client_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
)

func TestSessionNeverGoesBackward(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		saved, _ := save(t, c, record(1))
		f.onCall = func(call *fakeCall) bool {
			if call.Kind != protocol.KindGet || call.node == "n1" {
				return false
			}
			if asked := must(protocol.ParseGet(call.Body)); len(asked.Keys) > 0 && asked.MinSize <= saved.Position { // a probe reads nothing
				t.Errorf("the read asks for size %d", asked.MinSize)
			}
			call.reply(&protocol.GetReply{Size: saved.Position, Values: [][]byte{nil}})
			return true
		}
		if rows := must(c.Get(t.Context(), client.Read{Stale: true}, []byte("key"))); string(rows.Values[0]) != "n1" || c.Position() != rows.Position {
			t.Errorf("%+v", rows)
		}
		_, err := c.Get(t.Context(), client.Read{Stale: true, Node: "n2"}, []byte("key"))
		wantError(t, err, client.NotNow, client.RuleBadAnswer, false)
	})
}

func TestClientsOfOneProfileNeverLowerItsSession(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, dir := newFakes(t), t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "network.json"), []byte("{damaged"), 0o600); err != nil {
			t.Fatal(err)
		}
		ahead, behind := f.open(dir, client.Options{}), f.open(dir, client.Options{})
		save(t, behind, record(1))
		last, _ := save(t, ahead, record(2))
		_, _ = ahead.Close(), behind.Close()
		if got := f.open(dir, client.Options{}).Position(); got != last.Position {
			t.Errorf("the session is at %d, not %d", got, last.Position)
		}
		if got := f.open(dir, client.Options{Ephemeral: true}).Position(); got != 0 {
			t.Errorf("an ephemeral session is at %d", got)
		}
	})
}

func TestReadLeavesASilentNode(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		f.change(func() { f.paused["n1"] = true })
		time.AfterFunc(200*time.Millisecond, func() { f.elect("n2") })
		began := time.Now()
		if rows := must(c.Get(t.Context(), client.Read{}, []byte("key"))); string(rows.Values[0]) != "n2" || time.Since(began) != 200*time.Millisecond {
			t.Errorf("%s answered after %v", rows.Values[0], time.Since(began))
		}
	})
}

func TestReadAtAnUnlistedNodeFailsAtOnce(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, _ *fakes, c *client.Client) {
		began := time.Now()
		_, err := c.Get(t.Context(), client.Read{Node: "n9"}, []byte("key"))
		if wantError(t, err, client.NotNow, client.RuleNoNode, false); time.Since(began) != 0 {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestFeedHasNoGapOrRepeatWhileNodesLieAndDie(t *testing.T) {
	scenario(t, client.Options{MaxBatch: 1}, func(t *testing.T, f *fakes, c *client.Client) {
		saveAll(t, c, records(20))
		calls := 0
		f.change(func() {
			f.onCall = func(call *fakeCall) bool {
				if call.Kind != protocol.KindEvents {
					return false
				}
				page := f.page(call)
				switch calls++; calls % 5 {
				case 1:
					page.Entries[0] = []byte("forged")
				case 2:
					page.Entries = page.Entries[1:]
				case 3:
					page.Next++
				case 4:
					_ = call.Close()
				}
				call.reply(page)
				return true
			}
		})
		next := uint64(0)
		for e, err := range c.Feed(t.Context(), client.Query{Limit: 5}) {
			if err != nil || e.Position != next || !slices.Equal(e.Bytes, f.entries[next]) {
				t.Fatalf("at position %d: %+v, %v", next, e, err)
			}
			if next++; next == uint64(len(f.entries)) {
				break
			}
		}
	})
}

func TestReceiptMustBeForThePositionAsked(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		if r := must(c.Receipt(t.Context(), 1)); !slices.Equal(r.Entry, f.entries[1]) {
			t.Errorf("%+v", r)
		}
		for _, claimed := range []uint64{0, 1} {
			f.change(func() {
				f.onCall = func(call *fakeCall) bool {
					if call.Kind == protocol.KindReceipt {
						other := f.prove(0)
						other.Position = claimed
						call.reply(protocol.JSON(other))
					}
					return call.Kind == protocol.KindReceipt
				}
			})
			_, err := c.Receipt(t.Context(), 1)
			wantError(t, err, client.NotNow, client.RuleBadAnswer, false)
		}
	})
}

func TestACancelledReadBlamesNoNode(t *testing.T) {
	for _, trusted := range [][]string{{"n1", "n2", "n3"}, nil} {
		bubble.Run(t, func(t *testing.T) {
			f := newFakes(t)
			f.member, f.trusted = "insurer1", trusted
			f.onCall = func(call *fakeCall) bool {
				return call.Kind == protocol.KindGet && (trusted != nil || call.node != "n1")
			}
			ctx, cancel := context.WithCancelCause(t.Context())
			time.AfterFunc(100*time.Millisecond, func() { cancel(errors.New("a signal came")) })
			_, err := f.open("", client.Options{}).Get(ctx, client.Read{}, []byte("key"))
			if !errors.Is(err, context.Canceled) || err.Error() != "not now: stopped before it had finished: a signal came" {
				t.Errorf("trusting %v: %v", trusted, err)
			}
		})
	}
}
