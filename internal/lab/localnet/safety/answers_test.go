package safety

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/trade"
)

// verdictOf returns the rule by which the ledger denied a call, "success", or "" if the call had no answer.
func verdictOf(err error) string {
	if err == nil {
		return "success"
	}
	for _, rule := range []string{trade.RuleNotFound, trade.RuleNotCreator} {
		if failure, ok := errors.AsType[*client.Error](err); ok && failure.Rule == rule {
			return rule
		}
	}
	return ""
}

// For all that such a node knows, the others have elected a leader and changed everything.
func TestANodeThatIsCutOffAnswersNothingFromItsOwnState(t *testing.T) {
	r := startRig(t)
	leader := r.leader()
	r.save(r.client("bank1"), "taken", "1")
	calls := []struct {
		name, verdict string
		call          func(context.Context, *client.Client) error
	}{
		{"a get", "success", func(ctx context.Context, c *client.Client) error {
			return failure(c.Record(ctx, linearizable, "taken"))
		}},
		{"a get of a missing row", trade.RuleNotFound, func(ctx context.Context, c *client.Client) error {
			return failure(c.Record(ctx, linearizable, "missing"))
		}},
		{"a scan", "success", func(ctx context.Context, c *client.Client) error {
			return failure(c.Scan(ctx, linearizable, trade.RecordKey(""), nil, 0))
		}},
		{"a write that a rule denies", trade.RuleNotCreator, func(ctx context.Context, c *client.Client) error {
			return put(ctx, c, "taken", "2")
		}},
	}
	var asks []func()
	for _, node := range []string{leader, r.others(leader)[0]} {
		for i, call := range calls {
			if node != leader && i == len(calls)-1 {
				continue
			}
			c := r.client("bank2", node)
			if err := call.call(r.within(time.Minute), c); verdictOf(err) != call.verdict { // this also opens the connection
				t.Fatalf("with all links up, %s answers %s with %v", node, call.name, err)
			}
			asks = append(asks, func() {
				if verdict := verdictOf(call.call(r.within(quiet), c)); verdict != "" {
					t.Errorf("%s, which reaches no other node, answers %s with %s", node, call.name, verdict)
				}
			})
		}
	}
	r.cut("n1", "n2")
	r.cut("n1", "n3")
	r.cut("n2", "n3")
	var all sync.WaitGroup
	for _, ask := range asks {
		all.Go(ask)
	}
	all.Wait()
}

func failure[T any](_ T, err error) error { return err }

// The far node always has a barrier under way, which began before the write was saved.
func TestAReadSeesAWriteThatWasSavedDuringAnEarlierRead(t *testing.T) {
	r := startRig(t)
	leader := r.leader()
	far := r.others(leader)[0]
	writer, earlier, reader := r.client("bank1"), r.client("bank2", far), r.client("bank3", far)
	r.save(writer, "key", "first")
	r.links.Impose(leader, far, proxy.Condition{Delay: 150 * time.Millisecond})

	ctx, cancel := context.WithCancel(r.within(time.Minute))
	var reading sync.WaitGroup
	defer reading.Wait()
	defer cancel()
	reading.Go(func() {
		for ctx.Err() == nil {
			_, _ = earlier.Record(ctx, linearizable, "key")
		}
	})
	for i := range 10 {
		time.Sleep(20 * time.Millisecond)
		r.save(writer, "key", fmt.Sprint(i))
		if record, err := reader.Record(ctx, linearizable, "key"); err != nil || string(record.Value) != fmt.Sprint(i) {
			t.Fatalf("value %d is saved, and %s then reads %+v (%v)", i, far, record, err)
		}
	}
}

// A leader denies a write on the strength of one before it, which never commits. The first that it hears of
// its successor is a message that replaces that write, and commits a longer log.
func TestALaterTermsCommitLetsNoVerdictOut(t *testing.T) {
	r := startRig(t)
	old := r.leader()
	rest := r.others(old)
	first, second := r.client("bank1", old), r.client("bank2", old)
	r.save(first, "warm1", "")
	r.save(second, "warm2", "")

	heal := map[string]func(){rest[0]: r.cut(old, rest[0]), rest[1]: r.cut(old, rest[1])}
	ctx, cancel := context.WithCancel(r.within(time.Minute))
	var writing sync.WaitGroup
	defer writing.Wait()
	defer cancel()
	writing.Go(func() { _ = put(ctx, first, "key", "bank1") })
	time.Sleep(50 * time.Millisecond)
	verdict := r.sendOnce("bank2", old, trade.AppendRecord("key", "once", nil, false))
	time.Sleep(25 * time.Millisecond)
	writing.Go(func() { _ = put(ctx, first, "later", "bank1") }) // whose root entry the denial names
	time.Sleep(25 * time.Millisecond)
	r.check(r.Pause(old))
	cancel()
	r.check(first.Close()) // so that neither the client nor its node sends bank1's write again

	r.check(r.Kill(rest...), r.Start(rest...))
	other := r.client("bank3", rest...)
	for i := range 5 {
		r.save(other, "other", fmt.Sprint(i))
	}
	status, err := other.Status(r.within(time.Minute))
	r.check(err)
	heal[status.Leader]()
	r.check(r.Resume(old))
	if rule := <-verdict; rule == trade.RuleNotCreator {
		t.Errorf("%s refuses bank2 a record that nobody has created", old)
	}
}
