package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/member/feed"
	"tidewater.example/tidewater/internal/protocol"
)

// Each save adds a write and a root entry, so the reader has seen 8 entries. Then the ledger is recovered from a
// log that shares some of them, and goes on with others.
func TestACursorGoesOnOnlyIfItsEntriesAreKept(t *testing.T) {
	for name, c := range map[string]struct {
		shared, certified, size uint64
		refusal                 string
		told                    client.Recovery
	}{
		"in the certified part": {8, 10, 10, "", client.Recovery{Position: 10}},
		"in the tail":           {8, 4, 8, "", client.Recovery{Position: 8}},
		"beside the tail":       {4, 4, 10, "from position 4 on may be void", client.Recovery{Position: 10, PastBase: true, InDoubt: true}},
		"past the tail":         {4, 4, 6, "from position 4 on may be void", client.Recovery{Position: 6, PastBase: true}},
		"past the base":         {6, 6, 6, "from position 6 on is void", client.Recovery{Position: 6, PastBase: true}},
		"on a fork":             {4, 12, 12, "from position 4 on may be void", client.Recovery{Position: 12, PastBase: true}},
	} {
		t.Run(name, func(t *testing.T) {
			var told client.Recovery
			scenario(t, client.Options{Recovered: func(r client.Recovery) { told = r }}, func(t *testing.T, f *fakes, reader *client.Client) {
				for i := range 3 {
					save(t, reader, record(i))
				}
				cursor := reader.CursorAt(client.Query{From: 8})
				reader.TakeUp(f.recoverBeside(c.shared, c.certified, c.size))
				query, err := reader.Resume(client.Query{}, cursor)
				if err == nil {
					_, err = reader.Entries(t.Context(), query)
				}
				synctest.Wait()
				if (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) || told != c.told {
					t.Errorf("the client tells of %+v, and the cursor gets %v", told, err)
				}
			})
		})
	}
}

func TestAProfileKeepsTheRootThatShowsItsSessionToBeKept(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, dir := newFakes(t), t.TempDir()
		c := f.open(dir, client.Options{})
		save(t, c, record(1))
		_ = c.Close()
		orders := f.recoverBeside(4, 2, 4).Orders()
		if told := must(client.JudgeSession(c.Profile(), c.Order(), orders)); told.PastBase {
			t.Errorf("with the root: %+v", told)
		}
		if err := os.WriteFile(filepath.Join(dir, "checkpoint"), nil, 0o600); err != nil || !must(client.JudgeSession(c.Profile(), c.Order(), orders)).InDoubt {
			t.Errorf("without the root the session is not in doubt (%v)", err)
		}
	})
}

func TestWaitingReadsGoToTheNewNodes(t *testing.T) {
	scenario(t, client.Options{Timeout: time.Hour}, func(t *testing.T, f *fakes, c *client.Client) {
		for i := range 5 {
			save(t, c, record(i))
		}
		f.change(func() {
			f.onCall = func(call *fakeCall) bool { return f.links == nil && call.Kind != protocol.KindWatch }
		})
		began, ended := time.Now(), make(chan error)
		go func() { _, err := c.Get(t.Context(), client.Read{}); ended <- err }()
		go func() { _, err := c.Directory(t.Context()); ended <- err }()
		time.Sleep(time.Second)
		c.TakeUp(f.recoverFrom(2))
		if err := errors.Join(<-ended, <-ended); err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestANodeCannotProveAnEntryWithACertificateThatMayBeVoid(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		save(t, c, record(1))
		f.change(func() {
			void := f.prove(2)
			f.onCall = func(call *fakeCall) bool {
				if call.Kind == protocol.KindReceipt {
					call.reply(protocol.JSON(void))
				}
				return call.Kind == protocol.KindReceipt
			}
		})
		c.TakeUp(f.recoverBeside(2, 10, 10))
		if _, err := c.Receipt(t.Context(), 2); client.ResultOf(err) != client.NotNow {
			t.Errorf("a receipt of the void history gives %v", err)
		}
	})
}

func openPiped(t *testing.T, c *client.Client, cursor string) *feed.Reader {
	reader := must(feed.Open(t.Context(), c, client.Query{}, cursor))
	reader.KeepCursor, reader.Handle = true, func(context.Context, []client.Event) error { return nil }
	return reader
}

func TestAPipedFeedIsMarkedInTheEraOfItsEvents(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		cursor := filepath.Join(t.TempDir(), "cursor")
		reader := openPiped(t, c, cursor)
		c.TakeUp(f.recoverFrom(2))
		save(t, c, record(1))
		if err := errors.Join(reader.CatchUp(t.Context()), feed.Done(cursor, 4)); err != nil {
			t.Fatal(err)
		}
		if again, err := feed.Open(t.Context(), c, client.Query{}, cursor); err != nil || again.Next() != 5 {
			t.Errorf("the next start gives %v", err)
		}
	})
}

func TestVoidEventsCountBeforeTheyAreMarked(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		cursor := filepath.Join(t.TempDir(), "cursor")
		for i := range 5 {
			save(t, c, record(i))
			if err := openPiped(t, c, cursor).CatchUp(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		c.TakeUp(f.recoverFrom(4))
		if _, err := feed.Open(t.Context(), c, client.Query{}, cursor); !strings.Contains(fmt.Sprint(err), "from position 4 on is void") {
			t.Errorf("a feed that has handed out void events starts with %v", err)
		}
		if err := os.WriteFile(cursor, []byte(c.CursorAt(client.Query{From: 4})), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := openPiped(t, c, cursor).CatchUp(t.Context()); err != nil || feed.Done(cursor, 10) == nil {
			t.Errorf("the late mark of a void event is taken (%v)", err)
		}
	})
}

// The one page reaches past the base, so its reader may be told to undo all of it.
func TestVoidEventsOfOnePageCountBeforeTheyAreMarked(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		for i := range 5 {
			save(t, c, record(i))
		}
		cursor := filepath.Join(t.TempDir(), "cursor")
		if err := openPiped(t, c, cursor).CatchUp(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.TakeUp(f.recoverFrom(4))
		_, err := feed.Open(t.Context(), c, client.Query{}, cursor)
		advice := regexp.MustCompile(`from position [1-4] on .* go on from the cursor ([0-3]@\S+)`).FindStringSubmatch(fmt.Sprint(err))
		if advice == nil {
			t.Fatalf("a feed that has handed out void events starts with %v", err)
		} else if err := os.WriteFile(cursor, []byte(advice[1]), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := openPiped(t, c, cursor).CatchUp(t.Context()); err != nil || feed.Done(cursor, 10) == nil {
			t.Errorf("the late mark of a void event is taken (%v)", err)
		}
	})
}
