package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// story is what happens while a follower is left behind: bank4 succeeds bank5, and every document changes.
type story struct {
	*rig
	inherited *client.Done // the issue of a bill to bank5, which the follower has
	proposal  string
	last      uint64
}

const (
	storyBill   = "shipper1/MOVED"
	storyCredit = "bank1/L"
)

func tellStory(t *testing.T) *story {
	s, ctx := &story{rig: startRig(t)}, t.Context()
	carrier, bank := s.open("shipper1"), s.open("bank1")
	s.inherited = s.issue(carrier, "INHERITED", "bank5")
	s.issue(carrier, "MOVED", "bank1")
	must(bank.IssueCredit(ctx, "L", trade.CreditParties{Beneficiary: trade.Party{Member: "shipper1"}}, client.Terms{File: file("terms"), Expiry: trade.MaxExpiry}))
	must(bank.PutRecord(ctx, "key", []byte("old")))
	s.leaveBehind()
	change := governance.MemberChange{Remove: []string{"bank5"}, Succeed: []governance.Succession{{Leaver: "bank5", Successor: "bank4"}}}
	s.proposal = must(s.Pass(ctx, governance.Action{Members: change}))
	must(bank.Transfer(ctx, storyBill, trade.Party{Member: "bank4"}))
	must(carrier.Present(ctx, storyCredit, client.Presentation{Drawing: "1", Share: trade.Whole / 2}))
	must(carrier.NoteBill(ctx, "shipper1/INHERITED", file("a note")))
	s.last = must(bank.PutRecord(ctx, "key", []byte("new"))).Position
	return s
}

// A read reports whether its answer shows the end of the story.
type read func(ctx context.Context, c *client.Client) (current bool, err error)

// shows makes a read of a call, and of a test of its answer.
func shows[T any](answer T, err error) func(func(T) bool) (bool, error) {
	return func(test func(T) bool) (bool, error) { return err == nil && test(answer), err }
}

// reads has every read of the SDK that gives a position or a part of the state, as bank4 and in its weakest form.
func (s *story) reads() map[string]read {
	stale, feed := client.Read{Stale: true}, client.Query{From: s.inherited.Position, Member: "bank4"}
	inherits := func(span *client.Span) bool {
		return len(span.Entries) > 0 && span.Entries[0].Position == s.inherited.Position
	}
	return map[string]read{
		"Get": func(ctx context.Context, c *client.Client) (bool, error) {
			return shows(c.Get(ctx, stale, trade.RecordKey("key")))(func(v *client.Values) bool { return v.Position >= s.last })
		},
		"Scan": func(ctx context.Context, c *client.Client) (bool, error) {
			return shows(c.Scan(ctx, stale, trade.RecordKey(""), nil, 0))(func(p *client.Page) bool { return p.Position >= s.last })
		},
		"Record": func(ctx context.Context, c *client.Client) (bool, error) {
			return shows(c.Record(ctx, stale, "key"))(func(r *client.Record) bool { return string(r.Value) == "new" })
		},
		"Bill": func(ctx context.Context, c *client.Client) (bool, error) {
			return shows(c.Bill(ctx, stale, storyBill))(func(b *client.Bill) bool { return b.Holder.Member == "bank4" })
		},
		"CheckBill": func(ctx context.Context, c *client.Client) (bool, error) {
			bill, _, err := c.CheckBill(ctx, stale, file("INHERITED"), s.inherited.Receipt())
			return err == nil && bill.Events == 2, err
		},
		"Credit": func(ctx context.Context, c *client.Client) (bool, error) {
			return shows(c.Credit(ctx, stale, storyCredit))(func(l *client.Credit) bool { return l.Events == 2 })
		},
		"Drawings": func(ctx context.Context, c *client.Client) (bool, error) {
			return shows(c.Drawings(ctx, stale, storyCredit, "", 0))(func(p *client.DrawingPage) bool { return len(p.Drawings) == 1 })
		},
		"History": func(ctx context.Context, c *client.Client) (bool, error) {
			return shows(c.History(ctx, stale, trade.KindBill, storyBill, 0, 0))(func(p *client.HistoryPage) bool { return len(p.Events) == 2 })
		},
		"List": func(ctx context.Context, c *client.Client) (bool, error) {
			return shows(c.List(ctx, stale, client.ListQuery{List: trade.Held}))(func(p *client.ListPage) bool { return len(p.Items) == 2 })
		},
		"Roster": func(ctx context.Context, c *client.Client) (bool, error) {
			return shows(c.Roster(ctx, stale))(func(r *governance.Roster) bool { return len(r.Predecessors("bank4")) == 1 })
		},
		"Proposal": func(ctx context.Context, c *client.Client) (bool, error) {
			return shows(c.Proposal(ctx, stale, s.proposal))(func(p *client.Proposal) bool { return p.State == governance.Applied })
		},
		"Proposals": func(ctx context.Context, c *client.Client) (bool, error) {
			return shows(c.Proposals(ctx, stale))(func(all []*client.Proposal) bool { return len(all) == 1 && all[0].State == governance.Applied })
		},
		"Receipt": func(ctx context.Context, c *client.Client) (bool, error) {
			_, err := c.Receipt(ctx, s.last)
			return err == nil, err
		},
		"Checkpoint": func(ctx context.Context, c *client.Client) (bool, error) {
			certificate, err := c.Checkpoint(ctx, "")
			return err == nil && certificate.Size > s.last, err
		},
		"Consistency": func(ctx context.Context, c *client.Client) (bool, error) {
			_, certificate, err := c.Consistency(ctx, "", 1, 0)
			return err == nil && certificate.Size > s.last, err
		},
		"Directory": func(ctx context.Context, c *client.Client) (bool, error) {
			_, err := c.Directory(ctx)
			return c.Position() >= s.last, err
		},
		"Entries": func(ctx context.Context, c *client.Client) (bool, error) {
			return shows(c.Entries(ctx, client.Query{From: s.last}))(func(span *client.Span) bool { return len(span.Entries) > 0 })
		},
		"Entries of a successor": func(ctx context.Context, c *client.Client) (bool, error) {
			return shows(c.Entries(ctx, feed))(inherits)
		},
		"Spans": func(ctx context.Context, c *client.Client) (bool, error) {
			for span, err := range c.Spans(ctx, feed) {
				return shows(span, err)(inherits)
			}
			return false, errors.New("the feed ended")
		},
	}
}

// freshProfile returns a profile of bank4 with a folder of its own.
func (s *story) freshProfile() *client.Profile {
	profile := s.profile("bank4")
	profile.Dir = s.t.TempDir()
	return trusting(profile, s.lagging)
}

// The follower is cut off for good, and is all that its clients reach. So no read can pass by meeting another node.
func TestEveryReadBesideAFollowerThatLags(t *testing.T) {
	s := tellStory(t)
	lagging, leading := client.Options{Node: s.lagging, Dial: only(s.lagging), NoDetours: true}, client.Options{Node: s.leader}
	old := must(s.openAs(s.freshProfile(), lagging).Record(t.Context(), client.Read{Stale: true}, "key"))
	if string(old.Value) != "old" {
		t.Fatalf("the follower does not lag: %+v", old)
	}
	var all sync.WaitGroup
	waits := func(what string, c *client.Client, read read) {
		if _, err := read(briefly(t), c); client.ResultOf(err) != client.NotNow {
			t.Errorf("%s: got %v, want not now", what, err)
		}
	}
	for name, read := range s.reads() {
		// The two clients stand for two programs, of which the second was running already and the first never closes.
		profile := s.freshProfile()
		behind, ahead := s.openAs(profile, lagging), s.openAs(profile, leading)
		must(behind.Get(t.Context(), client.Read{Stale: true}))
		if current, err := read(t.Context(), ahead); !current || ahead.Position() < s.last {
			t.Errorf("%s at the leader: current: %v, with the session at %d of %d: %v", name, current, ahead.Position(), s.last, err)
		}
		if next := s.openAs(profile, lagging); next.Position() < s.last {
			t.Errorf("after %s, the next program begins at position %d of %d", name, next.Position(), s.last)
		}
		all.Go(func() { waits(name+" after another program's", behind, read) })

		told := s.openAs(s.freshProfile(), lagging)
		must(told.Get(t.Context(), client.Read{Stale: true}))
		told.Observe(s.last)
		all.Go(func() { waits(name+" behind the session", told, read) })
	}
	// The reader of a feed may have heard of the vote in any way.
	waits("a feed with a new session", s.openAs(s.freshProfile(), lagging), s.reads()["Spans"])
	waits("entries from the start with a new session", s.openAs(s.freshProfile(), lagging), func(ctx context.Context, c *client.Client) (bool, error) {
		return shows(c.Entries(ctx, client.Query{Member: "bank4"}))(func(*client.Span) bool { return true })
	})
	all.Wait()

	monitor := s.openAs(s.freshProfile(), client.Options{NoSession: true})
	must(monitor.Checkpoint(t.Context(), s.leader))
	if behind := must(monitor.Checkpoint(t.Context(), s.lagging)); behind.Size > s.last {
		t.Errorf("with no session, the follower shows size %d", behind.Size)
	}
}

func TestAWriteIsInTheProfilesSessionBeforeItsCallerHearsOfIt(t *testing.T) {
	r := startRig(t)
	profile := r.profile("bank1")
	var all sync.WaitGroup
	for program := range 3 {
		c := r.openAs(profile, client.Options{MaxBatch: 1})
		writes := records(100 * (program + 1))[100*program:]
		all.Add(len(writes))
		c.Submit(t.Context(), writes, func(_ int, saved *client.Saved, err error) {
			defer all.Done()
			names, _ := os.ReadDir(filepath.Join(profile.Dir, "session")) // with no folder there is no name
			stored := slices.ContainsFunc(names, func(name os.DirEntry) bool {
				var size uint64
				_, _ = fmt.Sscan(name.Name(), &size)
				return err == nil && size > saved.Position
			})
			if !stored {
				t.Errorf("the profile has only %v after a write: %v", names, err)
			}
		})
	}
	all.Wait()
}
