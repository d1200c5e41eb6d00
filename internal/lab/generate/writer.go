package generate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/workload"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

const (
	roundWrites = 4096 // between root entries
	roundsAhead = 8    // being signed and prepared
)

// writer plays every part in making entries.
type writer struct {
	Config
	*datadir.Data
	id       entry.ID
	term     uint64
	voters   []entry.Voter
	nodeKeys map[string]*sig.PrivateKey
	members  []*client.Profile // in the cast's order
	traffic  *workload.Generator
}

// round is the writes between two root entries.
type round struct {
	requests []*state.Request
	steps    [][]workload.Step // of each request
	stock    bool
	ready    chan struct{}
}

func newWriter(network *localnet.Network, nodes []*nodedir.Node, data *datadir.Data, term uint64, config Config) (*writer, error) {
	roster := data.State.Roster()
	if roster.Next != nil {
		return nil, errors.New("a change of nodes is under way: start the network and let it finish")
	}
	cast, err := workload.NewCast(roster.Members)
	if err != nil {
		return nil, err
	}
	w := &writer{Config: config, Data: data, id: network.Genesis.ID(), term: term, voters: roster.Current.Voters, nodeKeys: map[string]*sig.PrivateKey{}}
	w.traffic = workload.New(workload.Config{Cast: cast, Seed: config.Seed, Salt: ^data.Ledger.Size()})
	for _, node := range nodes {
		w.nodeKeys[node.Settings.Name] = node.SigningKey
	}
	for _, voter := range w.voters {
		if w.nodeKeys[voter.Name] == nil {
			return nil, fmt.Errorf("the voter %s has no folder in %s", voter.Name, network.Dir)
		}
	}
	for _, name := range cast.Names {
		profile, err := client.LoadProfile(network.Profile(name))
		if err != nil {
			return nil, err
		}
		w.members = append(w.members, profile)
	}
	return w, nil
}

func (w *writer) now() entry.Time {
	if w.Time.IsZero() {
		return entry.TimeOf(time.Now())
	}
	return entry.TimeOf(w.Time)
}

// stockInLedger returns how many stock bills there are already.
func (w *writer) stockInLedger() (count uint64, err error) {
	view := w.State.View()
	defer view.Release()
	return uint64(sort.Search(int(w.Bills), func(i int) bool {
		row, failure := view.Get(trade.BillKey(w.traffic.Cast.Stock(uint64(i)).Write.Document))
		err = errors.Join(err, failure)
		return row == nil
	})), err
}

func (w *writer) run(ctx context.Context) error {
	w.Ledger.SetVote(w.term, w.voters[0].Name)
	if err := w.commit(); err != nil { // a term begins with a root entry
		return err
	}
	first, err := w.stockInLedger()
	if err != nil {
		return err
	}
	var queue []*round
	defer func() {
		for _, r := range queue {
			<-r.ready
		}
	}()
	var bills, events, done uint64
	for allBills := w.Bills - first; done < allBills+w.Events && ctx.Err() == nil; {
		switch {
		case len(queue) == roundsAhead || bills+events == allBills+w.Events:
			r := queue[0]
			queue = queue[1:]
			count, err := w.save(r)
			if done += count; err != nil {
				return err
			}
			if w.Progress != nil {
				w.Progress(done, allBills+w.Events)
			}
		case bills < allBills && float64(bills)*float64(w.Events) <= float64(events)*float64(allBills):
			from, count := first+bills, min(roundWrites, allBills-bills)
			queue, bills = append(queue, w.prepare(true, count, func(i uint64) workload.Step { return w.traffic.Cast.Stock(from + i) })), bills+count
		default:
			steps := make([]workload.Step, min(roundWrites, w.Events-events))
			for i := range steps {
				steps[i] = w.traffic.Next()
			}
			queue, events = append(queue, w.prepare(false, uint64(len(steps)), func(i uint64) workload.Step { return steps[i] })), events+uint64(len(steps))
		}
	}
	return ctx.Err()
}

// prepare signs a round's writes and prepares them, in the background.
func (w *writer) prepare(stock bool, count uint64, step func(i uint64) workload.Step) *round {
	r, expiry := &round{stock: stock, ready: make(chan struct{})}, max(w.State.Time(), w.now()).Add(time.Hour)
	go func() {
		defer close(r.ready)
		byMember := make([][]workload.Step, len(w.members))
		for i := range count {
			s := step(i)
			byMember[s.Member] = append(byMember[s.Member], s)
		}
		var requests []*entry.Request
		for i, member := range w.members {
			for steps := range slices.Chunk(byMember[i], w.Batch) {
				request := &entry.Request{Member: member.Name, Key: member.WriterKeyNumber, Expiry: expiry, Bodies: make([][]byte, len(steps))}
				for j := range steps {
					request.Bodies[j] = steps[j].Write.Body()
				}
				_ = request.SignWith(w.id, member.WriterKey) // a request with no signature is refused, which ends the run
				requests, r.steps = append(requests, request), append(r.steps, steps)
			}
		}
		r.requests = w.State.PrepareRequests(requests)
	}()
	return r
}

// save builds and commits a round, and returns how many writes it had.
func (w *writer) save(r *round) (count uint64, err error) {
	<-r.ready
	now := w.now()
	for i, request := range r.requests {
		unit, outcomes := w.State.Build(request, now)
		if unit != nil {
			w.Ledger.Append(unit.Entries, unit.Leaves)
		}
		for j, outcome := range outcomes {
			step, result := &r.steps[i][j], workload.Saved
			if outcome.Earlier {
				result = workload.Conflict
			}
			if outcome.Denial != nil {
				err = outcome.Denial
			} else if !r.stock { // a stock bill may be there already, and the traffic leaves it alone
				err = w.traffic.Done(step, result, outcome.Position)
			}
			if err != nil {
				return 0, fmt.Errorf("%s: %w", trade.Describe(step.Write), err)
			}
		}
		count += uint64(len(outcomes))
	}
	return count, w.commit()
}

// commit appends a root entry, has a majority sign it, and syncs.
func (w *writer) commit() error {
	leader := w.voters[0].Name
	before, root, err := w.State.StageRoot(w.term, leader, w.now(), w.Ledger, func(node string) *sig.PrivateKey { return w.nodeKeys[node] })
	if err != nil {
		return err
	}
	root.Signature = w.nodeKeys[leader].Sign(root.Message(w.id, w.State.Size()+uint64(len(before))))
	units, err := w.State.PrepareEntries(append(before, root.Entry()), true)
	if err == nil {
		err = w.State.Apply(units[0], w.Ledger)
	}
	if err != nil {
		return err
	}
	w.Ledger.Append(units[0].Entries, units[0].Leaves)
	c := &entry.Certificate{Checkpoint: entry.Checkpoint{Size: w.Ledger.Size(), Root: w.Ledger.Root(), Set: w.State.Roster().Current.Number}}
	for _, voter := range w.voters[:w.State.Roster().Current.Majority()] {
		c.Signers = append(c.Signers, entry.Signer{Node: voter.Name, Signature: w.nodeKeys[voter.Name].Sign(c.Text(w.id))})
	}
	w.Ledger.Commit(c)
	if err := w.Ledger.Write(w.Ledger.Cut(platform.Stamp{})); err != nil {
		return err
	}
	return w.State.Advance()
}
