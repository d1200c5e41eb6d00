package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/budget"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/member/feed"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
)

// pipeFive hands five events to a reader that has marked only the first. It returns the feed and its cursor's file.
func pipeFive(t *testing.T, c *client.Client) (*feed.Reader, string) {
	for i := range 5 {
		save(t, c, record(i))
	}
	cursor := filepath.Join(t.TempDir(), "cursor")
	reader := openPiped(t, c, cursor)
	if err := errors.Join(reader.CatchUp(t.Context()), feed.Done(cursor, 2)); err != nil {
		t.Fatal(err)
	}
	return reader, cursor
}

func TestTheWayOnAfterARecoverySkipsNoUnhandledEvent(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		running, cursor := pipeFive(t, c)
		c.TakeUp(f.recoverFrom(8))
		_, atStart := feed.Open(t.Context(), c, client.Query{}, cursor)
		for _, err := range []error{atStart, running.CatchUp(t.Context()), running.Follow(t.Context())} {
			if !strings.Contains(fmt.Sprint(err), "from position 8 on is void: undo that, and go on from the cursor "+string(c.CursorAt(client.Query{From: 3}))) {
				t.Errorf("a reader that has handled position 2 is told: %v", err)
			}
		}
	})
}

func TestALateMarkOfAVoidEventThatTheNewFeedHasPassed(t *testing.T) {
	for _, anew := range []bool{false, true} {
		scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
			_, cursor := pipeFive(t, c)
			c.TakeUp(f.recoverFrom(4))
			for i := range 5 {
				save(t, c, record(10+i))
			}
			err := os.WriteFile(cursor, []byte(c.CursorAt(client.Query{From: 3})), 0o600)
			if anew {
				err = os.Remove(cursor)
			}
			if err := errors.Join(err, openPiped(t, c, cursor).CatchUp(t.Context())); err != nil {
				t.Fatal(err)
			}
			if err := feed.Done(cursor, 10); !errors.Is(err, feed.ErrAmbiguousMark) || openPiped(t, c, cursor).Next() > 4 {
				t.Errorf("the mark of a void event moves the cursor past new events that nobody has handled (%v)", err)
			}
			if err := feed.Done(cursor, 12); err != nil || openPiped(t, c, cursor).Next() != 13 {
				t.Errorf("the mark of a position that only the new feed has given is not taken (%v)", err)
			}
		})
	}
}

// rootless returns a cursor as 0.5.0 wrote it.
func rootless(cursor client.Cursor) client.Cursor {
	old, _, _ := strings.Cut(string(cursor), ":")
	return client.Cursor(old)
}

// asOfRelease4 leaves a cursor's file as 0.4.0 did, with no roots and no record of what was given.
func asOfRelease4(t *testing.T, file string) {
	old := rootless(client.Cursor(must(os.ReadFile(file))))
	if err := errors.Join(os.WriteFile(file, []byte(old), 0o600), os.Remove(file+".given")); err != nil {
		t.Fatal(err)
	}
}

// undoFrom returns the position from which a cursor's reader is told to undo, or 0 if it may go on.
func undoFrom(t *testing.T, c *client.Client, cursor client.Cursor) (undo uint64) {
	query, err := c.Resume(client.Query{}, cursor)
	if err == nil {
		_, err = c.Entries(t.Context(), query)
	}
	_, advice, _ := strings.Cut(fmt.Sprint(err), "What it has read from position ")
	if _, unread := fmt.Sscan(advice, &undo); err != nil && unread != nil {
		t.Fatalf("the cursor is not told what to undo: %v", err)
	}
	return undo
}

// The profile has verified the sizes 4, 6, 8, 10 and 12, and the base has 8 entries. Its client has been closed meanwhile.
func TestAReaderOfTheLongerSideOfAForkThatWasGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		shared, from, undo uint64
		oneRoot            bool // as a profile of 0.5.0 has
	}{
		"past the base":                {shared: 4, from: 12, undo: 4},
		"within the base":              {shared: 4, from: 7, undo: 4},
		"before the fork":              {shared: 4, from: 4},
		"a fork before every root":     {shared: 2, from: 12, undo: 1},
		"no fork":                      {shared: 8, from: 12, undo: 8},
		"no fork, and within the base": {shared: 8, from: 7},
		"no root lies within the base": {shared: 4, from: 12, undo: 1, oneRoot: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				f, dir := newFakes(t), t.TempDir()
				reader := f.open(dir, client.Options{})
				for i := range 5 {
					save(t, reader, record(i))
				}
				cursor := rootless(reader.CursorAt(client.Query{From: c.from}))
				if _ = reader.Close(); c.oneRoot {
					_ = os.Remove(filepath.Join(dir, "trail"))
				}
				f.installBeside(dir, c.shared, 8)
				if undo := undoFrom(t, f.open(dir, client.Options{}), cursor); undo != c.undo {
					t.Errorf("the reader is told to undo from %d, and not from %d", undo, c.undo)
				}
			})
		})
	}
}

// No root of the profile shows the fork: its only one lies past the base, where it would differ after an ordinary loss too.
// Or it has none, since another profile has done the reading.
func TestAReaderWithinTheBaseWhoseProfileHasNoRootOfTheFork(t *testing.T) {
	for name, c := range map[string]struct {
		from, undo uint64
		elsewhere  bool
	}{
		"past the fork":                     {from: 7, undo: 1},
		"past the fork, in another profile": {from: 7, undo: 4, elsewhere: true},
		"before the fork":                   {from: 4},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				f, dir := newFakes(t), t.TempDir()
				reader := f.open(dir, client.Options{})
				for i := range 5 {
					save(t, reader, record(i))
				}
				cursor := rootless(reader.CursorAt(client.Query{From: c.from}))
				if err := errors.Join(reader.Close(), os.Remove(filepath.Join(dir, "trail"))); err != nil {
					t.Fatal(err)
				} else if c.elsewhere {
					dir = t.TempDir()
				}
				named := f.set
				named.Voters = slices.Clone(named.Voters)
				named.Voters[1].Name = governance.ForkLabel + "4"
				f.installBeside(dir, 4, 8, named)
				if undo := undoFrom(t, f.open(dir, client.Options{}), cursor); undo != c.undo {
					t.Errorf("the fork began at 4, and the reader is told to undo from %d, not from %d", undo, c.undo)
				}
			})
		})
	}
}

// Nobody has pooled the other side, so the order names no fork. The profile's only root lies past the base, as after an ordinary loss.
func TestACursorOfRelease5OnAForkThatNobodyHasPooled(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, dir := newFakes(t), t.TempDir()
		reader := f.open(dir, client.Options{})
		for i := range 5 {
			save(t, reader, record(i))
		}
		cursor := reader.CursorAt(client.Query{From: 7})
		if err := errors.Join(reader.Close(), os.Remove(filepath.Join(dir, "trail"))); err != nil {
			t.Fatal(err)
		}
		f.installBeside(dir, 4, 8)
		c := f.open(dir, client.Options{})
		if undo := undoFrom(t, c, cursor); undo != 4 {
			t.Errorf("the fork began at 4, and a cursor with roots is told to undo from %d", undo)
		}
		known.Bug(t, "rootless-cursor-on-unpooled-fork", func() error {
			if undoFrom(t, c, rootless(cursor)) == 0 {
				return known.Symptom("the fork began at 4, and the reader goes on from 7")
			}
			return nil
		})
	})
}

// installBeside installs in a profile the order of a certified base that shares some entries with the ledger.
func (f *fakes) installBeside(dir string, shared, size uint64, ended ...entry.NodeSet) {
	same := governance.Recovery{Ended: ended, Nodes: f.ChangeNodes(governance.Names(f.set), nil).Nodes.Add}
	trust := f.recoverBeside(shared, size, size, same.Encode()...)
	if err := installed.Store(dir, f.Genesis, &receipt.Order{Entries: [][]byte{trust.Order().Entry()}, Lineage: trust.Lineage()}); err != nil {
		panic(err)
	}
}

// closedOverARecovery returns a profile that has seen 8 entries, of which the base shares some.
func closedOverARecovery(t *testing.T, shared uint64) (*fakes, string) {
	f, dir := newFakes(t), t.TempDir()
	c := f.open(dir, client.Options{})
	for i := range 3 {
		save(t, c, record(i))
	}
	_ = c.Close()
	f.installBeside(dir, shared, 12)
	return f, dir
}

func TestCloseDoesNotWaitForHistoryThatNoNodeHas(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, dir := closedOverARecovery(t, 4)
		var told []client.Recovery
		for _, lacking := range []bool{true, false} {
			f.withholdReceipts(lacking)
			c := f.open(dir, client.Options{Recovered: func(r client.Recovery) { told = append(told, r) }})
			save(t, c, record(10))
			began := time.Now()
			if _ = c.Close(); time.Since(began) > time.Second || lacking != (len(told) == 0) {
				t.Errorf("lacking is %t, and Close takes %v and tells %v", lacking, time.Since(began), told)
			}
		}
	})
}

func TestCloseAwaitsTheHistoryOfAFarNodeButNotOfOneWhoseDialHangs(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, dir := closedOverARecovery(t, 4)
		holder := governance.Names(f.set)[2]
		f.withholdReceipts(true)
		f.change(func() {
			withhold := f.onCall
			f.onCall = func(call *fakeCall) bool { return call.node != holder && withhold(call) }
			f.near = map[string]time.Duration{holder: budget.Trip}
		})
		for _, hangs := range []bool{true, false} {
			f.change(func() { f.paused[holder] = hangs })
			began, told := time.Now(), false
			c := f.open(dir, client.Options{Recovered: func(client.Recovery) { told = true }})
			save(t, c, record(10))
			if _ = c.Close(); time.Since(began) > 1500*time.Millisecond || told == hangs {
				t.Errorf("hangs is %t, and the command takes %v, and told is %t", hangs, time.Since(began), told)
			}
		}
	})
}

func (f *fakes) withholdReceipts(withhold bool) {
	f.change(func() {
		f.onCall = func(call *fakeCall) bool {
			if withhold && call.Kind == protocol.KindReceipt {
				call.fail(protocol.CodeUnavailable)
				return true
			}
			return false
		}
	})
}

func TestAPipeWhoseUnmarkedEventsLayOnADroppedFork(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		for i := range 3 {
			save(t, c, record(i))
		}
		cursor := filepath.Join(t.TempDir(), "cursor")
		running := openPiped(t, c, cursor)
		if err := running.CatchUp(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.TakeUp(f.recoverBeside(4, 12, 12))
		f.withholdReceipts(true)
		unanswered := openPiped(t, c, cursor)
		if unanswered.CatchUp(t.Context()) == nil {
			t.Fatal("the feed goes on before the nodes have answered")
		}
		time.AfterFunc(10*time.Minute, func() { f.withholdReceipts(false) })
		ctx, cancel := context.WithCancel(t.Context())
		defer time.AfterFunc(20*time.Minute, cancel).Stop()
		following := unanswered.Follow(ctx)
		_, atStart := feed.Open(t.Context(), c, client.Query{}, cursor)
		for _, err := range []error{following, atStart, running.CatchUp(t.Context())} {
			if !strings.Contains(fmt.Sprint(err), "the other side of a fork. What it has read from position 4 on") {
				t.Errorf("the reader is told: %v", err)
			}
		}
	})
}

func TestAClosedSessionOnTheShorterSideOfAForkThatWasGivenUp(t *testing.T) {
	for shared, want := range map[uint64][]client.Recovery{4: {{Position: 12, PastBase: true}}, 8: nil} {
		bubble.Run(t, func(t *testing.T) {
			f, dir := closedOverARecovery(t, shared)
			var told []client.Recovery
			for range 2 {
				c := f.open(dir, client.Options{Recovered: func(r client.Recovery) { told = append(told, r) }})
				must(c.Receipt(t.Context(), 1))
				if _ = c.Close(); !slices.Equal(told, want) {
					t.Errorf("a session that shares %d of its 8 entries with the base is told %+v", shared, told)
				}
			}
		})
	}
}

func TestAReaderOfAForkWhoseSidesAreEquallyLong(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		for i := range 3 {
			save(t, c, record(i))
		}
		cursor := c.CursorAt(client.Query{From: 8})
		c.TakeUp(f.recoverBeside(4, 8, 8))
		query, err := c.Resume(client.Query{}, cursor)
		if err == nil {
			_, err = c.Entries(t.Context(), query)
		}
		if !strings.Contains(fmt.Sprint(err), "the other side of a fork. What it has read from position 4 on") {
			t.Errorf("a reader of the side that was given up is told: %v", err)
		}
	})
}

// Nobody marks the events of a feed that prints to a file, so its cursor is all that it has handled.
func TestAFeedToAFileGoesOnWithTheCursorOfAnEarlierRelease(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		_, cursor := pipeFive(t, c)
		asOfRelease4(t, cursor)
		c.TakeUp(f.recoverFrom(12))
		save(t, c, record(10))
		reader, handled := openPiped(t, c, cursor), 0
		reader.Handle = func(_ context.Context, events []client.Event) error {
			handled += len(events)
			return nil
		}
		file := must(os.Create(filepath.Join(t.TempDir(), "events.json")))
		defer file.Close()
		must(reader.Output(feed.Aim(file), func(err error) { t.Error(err) }))
		if err := reader.CatchUp(t.Context()); err != nil || handled != 5 {
			t.Errorf("the feed gives %d of the 5 events after its cursor: %v", handled, err)
		}
	})
}

func TestALateMarkOfAVoidEventThatAnEarlierReleaseHadPiped(t *testing.T) {
	scenario(t, client.Options{}, func(t *testing.T, f *fakes, c *client.Client) {
		_, cursor := pipeFive(t, c)
		asOfRelease4(t, cursor)
		c.TakeUp(f.recoverFrom(4))
		for i := range 5 {
			save(t, c, record(10+i))
		}
		advice := "from position 3 on may be void: undo that, and go on from the cursor " + string(c.CursorAt(client.Query{From: 3}))
		for range 2 {
			if err := openPiped(t, c, cursor).CatchUp(t.Context()); !strings.Contains(fmt.Sprint(err), advice) {
				t.Errorf("the feed does not tell of void events: %v", err)
			}
		}
		if err := errors.Join(os.WriteFile(cursor, []byte(c.CursorAt(client.Query{From: 3})), 0o600), openPiped(t, c, cursor).CatchUp(t.Context())); err != nil {
			t.Fatal(err)
		}
		if err := feed.Done(cursor, 10); !errors.Is(err, feed.ErrAmbiguousMark) || openPiped(t, c, cursor).Next() != 3 {
			t.Errorf("the mark of a void event moves the cursor past new events that nobody has handled (%v)", err)
		}
		err := errors.Join(os.Remove(cursor+".unknown"), openPiped(t, c, cursor).CatchUp(t.Context()), feed.Done(cursor, 10))
		if err != nil || openPiped(t, c, cursor).Next() != 11 {
			t.Errorf("the feed does not go on once its reader has dealt with that (%v)", err)
		}
	})
}
