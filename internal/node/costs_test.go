package node_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

var floodFor = flag.Duration("write-floods", 0, "run each of the costliest floods of writes for this long on real nodes, and time the others' writes")

func TestEveryKindOfWriteHasItsCostliestInput(t *testing.T) {
	roster := governancetest.New(1, 12, 3).Genesis.Roster()
	for i := range 256 {
		op := entry.Op(i)
		_, err := governance.Apply(governancetest.Rows{}, rules.Context{}, roster, entry.Write{Op: op})
		denial, _ := errors.AsType[*rules.Denial](err)
		known := trade.KindOf(op) != 0 || denial.Rule != trade.RuleUnknownOp
		if listed := slices.ContainsFunc(costliest, func(c costly) bool { return slices.Contains(c.ops, op) }); listed != known {
			t.Errorf("op %#x: the rules know it: %v, the table has it: %v", i, known, listed)
		}
	}
}

// fullRequests cuts a flood into requests that are as large as they may be.
func fullRequests(round func(int) []entry.Write) (next func() []entry.Write) {
	var left []entry.Write
	rounds := 0
	return func() (writes []entry.Write) {
		for bytes := 0; len(writes) < entry.MaxWrites; {
			if len(left) == 0 {
				left, rounds = round(rounds), rounds+1
			}
			size := len(left[0].Body())
			if bytes += size; len(writes) > 0 && (bytes > entry.MaxRequestSize || size > entry.MaxBatchedBodySize) {
				break
			}
			writes, left = append(writes, left[0]), left[1:]
		}
		return writes
	}
}

// loneLeader has no network, and a clock that moves by tick at each reading.
type loneLeader struct{ worked, tick time.Duration }

func (*loneLeader) Elapsed() time.Duration             { return 0 }
func (*loneLeader) CheckVote(*governance.Roster) error { return nil }
func (*loneLeader) AskRoot()                           {}
func (*loneLeader) AskTime(_, _ entry.Time) bool       { return false }
func (*loneLeader) High() entry.Time                   { return 0 }
func (*loneLeader) Entries() state.Entries             { return nil }

func (l *loneLeader) clock() time.Duration {
	l.worked += l.tick
	return l.worked
}

func stageInMemory(t *testing.T, people *governancetest.Consortium) (*stage, *state.Machine) {
	m := state.NewInMemory(people.Genesis, state.NewMemoryStore())
	units, err := m.PrepareEntries([][]byte{people.Genesis.Entry()}, false)
	if err != nil || m.Apply(units[0], nil) != nil {
		t.Fatal("the genesis does not apply")
	}
	m.Commit(1)
	s := &stage{ledger: people.Genesis.ID(), now: 1_800_000_000_000, address: "host:1"}
	s.save = func(member string, writes ...entry.Write) {
		for _, w := range writes {
			if _, outcomes := m.Build(m.PrepareRequest(people.Request(member, s.now, w)), s.now); !outcomes[0].IsNew() {
				t.Fatalf("a write that prepares the flood gave %+v", outcomes[0].Denial)
			}
		}
	}
	s.pass = func(action governance.Action) {
		for _, step := range people.Pass(m.Roster(), action) {
			s.save(step.Member, step.Write)
		}
	}
	return s, m
}

func TestNoRequestOutlastsItsTurn(t *testing.T) {
	effort.Long(t)
	// A turn's bytes, and those of the one write that may pass its end.
	const maxChanged = 8 << 20
	people := governancetest.New(1, 12, 3)
	for _, c := range costliest {
		t.Run(c.name, func(t *testing.T) {
			s, m := stageInMemory(t, people)
			writes, size, backlog := fullRequests(c.prepare(s))(), m.Size(), m.Backlog()
			take := func(tick time.Duration) (judged []state.Outcome, work time.Duration) {
				m.Rollback(size)
				l := &loneLeader{tick: tick}
				turn := state.BeginTurn(l.clock)
				_, outcomes := m.BuildFor(l, &turn, m.PrepareRequest(people.Request(c.member, s.now, writes...)), s.now)
				judged = slices.DeleteFunc(slices.Clone(outcomes), func(o state.Outcome) bool { return o.Denial == state.CutShort })
				if len(judged) == 0 || !slices.Equal(judged, outcomes[:len(judged)]) {
					t.Fatalf("the %d writes that were judged are not the first", len(judged))
				}
				return judged, turn.Work()
			}

			const slow = state.MaxTurnWork / 10
			judged, work := take(slow)
			if len(judged) > 10 || work < time.Duration(len(judged))*slow {
				t.Errorf("at %v each, %d writes were judged, and counted as %v", slow, len(judged), work)
			}
			for _, op := range c.ops {
				if o := judged[slices.IndexFunc(writes, func(w entry.Write) bool { return w.Op == op })]; ruleOf(o) != c.rule {
					t.Errorf("op %#x gave %q (%v), want %q", byte(op), ruleOf(o), o.Denial, c.rule)
				}
			}
			if c.rule != "" {
				return
			}
			if _, work := take(0); m.Backlog()-backlog > maxChanged || work < time.Duration(m.Backlog()-backlog) {
				t.Errorf("in no time it changed %d bytes, which counted as %v", m.Backlog()-backlog, work)
			}
		})
	}
}

func ruleOf(o state.Outcome) string {
	switch {
	case o.Earlier:
		return "earlier"
	case o.Denial != nil:
		return o.Denial.Rule
	}
	return ""
}

func saveAll(t *testing.T, c *client.Client, writes ...entry.Write) {
	var open sync.WaitGroup
	open.Add(len(writes))
	c.Submit(t.Context(), writes, func(i int, _ *client.Saved, err error) {
		if err != nil {
			t.Errorf("write %d: %v", i, err)
		}
		open.Done()
	})
	if open.Wait(); t.Failed() {
		t.FailNow()
	}
}

func openBatching(t *testing.T, network *localnet.Network, member string) *client.Client {
	c, err := client.Open(network.Profile(member), client.Options{Ephemeral: true, MaxBatch: entry.MaxWrites, Timeout: 2 * time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func stageOnNodes(t *testing.T) (*stage, *localnet.Network) {
	network, clients := localnettest.Start(t, localnet.Options{Nodes: 3}), map[string]*client.Client{}
	s := &stage{ledger: network.Genesis.ID(), now: entry.TimeOf(time.Now()), address: network.Address("n1")}
	s.save = func(member string, writes ...entry.Write) {
		if clients[member] == nil {
			clients[member] = openBatching(t, network, member)
		}
		saveAll(t, clients[member], writes...)
	}
	s.pass = func(action governance.Action) {
		if _, err := network.Pass(t.Context(), action); err != nil {
			t.Fatal(err)
		}
	}
	return s, network
}

// Each of these writes builds on the one before, and together they change 30 MB.
func TestARequestThatIsCutShortIsSavedInOrder(t *testing.T) {
	s, network := stageOnNodes(t)
	s.issueBills()
	unknown := func() (sum float64) {
		for _, node := range network.Nodes() {
			sum += metric(t, network, node, `tidewater_writes_total\{result="unknown"\}`)
		}
		return sum
	}
	before := unknown()
	var writes []entry.Write
	for i := range trade.MaxPayments / 2 {
		writes = append(writes, s.payment(i)...)
	}
	if s.save(flooder, writes...); unknown() == before {
		t.Error("no write was cut short")
	}
}

func TestNoFloodOfWritesHoldsUpTheOthers(t *testing.T) {
	if *floodFor == 0 {
		t.Skip("it is long and timed; give -write-floods 5s on a quiet machine")
	}
	for _, c := range costliest {
		t.Run(c.name, func(t *testing.T) {
			s, network := stageOnNodes(t)
			next, other := fullRequests(c.prepare(s)), localnettest.Client(t, network, "bank2")
			before := termOf(t, other)
			ctx, stop := context.WithTimeout(t.Context(), *floodFor)
			defer stop()
			var running sync.WaitGroup
			var answered atomic.Int64
			running.Go(func() { flood(ctx, openBatching(t, network, c.member), next, &answered) })
			var longest time.Duration
			for i := 0; ctx.Err() == nil; i++ {
				began := time.Now()
				saveAll(t, other, trade.AppendRecord("other", fmt.Sprint(i), nil, false))
				longest = max(longest, time.Since(began))
				time.Sleep(20 * time.Millisecond)
			}
			running.Wait()
			elections, memory := termOf(t, other)-before, peakMemory(t, network)
			t.Logf("beside %d writes of the flood: a wait of %v, %d elections, %d MB", answered.Load(), longest, elections, memory>>20)
			if answered.Load() == 0 || longest > 2*time.Second || elections > 0 || memory > 2e9 {
				t.Fail()
			}
		})
	}
}

// flood keeps eight requests open, and counts the writes that are answered.
func flood(ctx context.Context, c *client.Client, next func() []entry.Write, answered *atomic.Int64) {
	for open := make(chan struct{}, 8); ctx.Err() == nil; {
		open <- struct{}{}
		writes := next()
		var done atomic.Int64
		c.Submit(ctx, writes, func(int, *client.Saved, error) {
			if ctx.Err() == nil {
				answered.Add(1)
			}
			if done.Add(1) == int64(len(writes)) {
				<-open
			}
		})
	}
}

func termOf(t *testing.T, c *client.Client) uint64 {
	status, err := c.Status(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return status.Term
}

func peakMemory(t *testing.T, network *localnet.Network) (bytes int) {
	for _, name := range network.Nodes() {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", network.PID(name)))
		if err != nil {
			t.Fatal(err)
		}
		kilobytes, _ := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
		bytes = max(bytes, kilobytes<<10)
	}
	return bytes
}
