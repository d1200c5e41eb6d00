package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/faults/check"
	"tidewater.example/tidewater/internal/lab/faults/load"
	"tidewater.example/tidewater/internal/lab/faults/office"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/regions"
)

// The evidence in a run's folder.
const (
	recordFile = "record"
	ledgerFile = "ledger"
)

// Config describes a run.
type Config struct {
	load.Config
	Dir      string        // takes the evidence
	Duration time.Duration // no round of faults begins after it
	Progress io.Writer     // takes a line for each fault and vote
	Office   string        // if set, the tidewater binary with which the clients of package office run too
	Timed    bool          // the clients give a write up after the SDK's default timeout

	// The rest is for a network on this machine.
	Scenario    string
	Voters      int
	RoundTrip   time.Duration // between any two nodes, before any fault
	Outage      time.Duration // of outage, long-outage and timed-outage, if not DefaultOutage
	NodeCommand []string      // with a node's folder added, it must call RunNode
	Earlier     string        // for the scenario upgrade: the tidewater-faults binary of the last release
	// Map, if set, puts the nodes and clients in regions that are joined by real packets, in place of proxies.
	Map       *regions.Map
	ClientsIn int // the one region of the map that has clients, or 0 for all

	unborn bool // the load begins without waiting for the network
	place  load.Placer
	dial   load.Dialer // the driver's own
}

// exercise is a network under load and under watch.
type exercise struct {
	*load.Witness
	config   Config
	network  *localnet.Network
	load     *load.Load
	observer *client.Client
	abort    context.CancelCauseFunc
}

// conduct loads a network until play returns, and leaves the evidence in config.Dir. play's context
// ends when it is time to finish.
func conduct(ctx context.Context, config Config, network *localnet.Network, play func(context.Context, *exercise)) (err error) {
	if config.Rate < 1 || config.Rate > 1e6 || config.Sessions < 0 {
		return errors.New("the rate must be from 1 to 1,000,000, and the number of sessions not negative")
	}
	recorder, err := record.Create(filepath.Join(config.Dir, recordFile))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, recorder.Close()) }()
	t := &exercise{Witness: load.NewWitness(recorder, network.Profile, config.Progress), config: config, network: network}
	t.NoDetours = scenarios[config.Scenario].linked && !scenarios[config.Scenario].detours
	if scenarios[config.Scenario].trusting {
		t.Trust = network.Nodes()
	}
	if !scenarios[config.Scenario].checked {
		t.Believed = network.Nodes()
		for i := range len(t.Believed) + spareNodes {
			t.Believed = append(t.Believed, nodeName(i+1))
		}
	}
	t.Place = func(string) (uint8, load.Dialer) { return 0, config.dial }
	if t.observer, err = t.OpenTrusting(network.Genesis.Charter.Members[0].Name, 1); err != nil {
		return err
	}
	defer t.observer.Close()
	t.Place = config.place // the observer is the driver's, and always gets through
	if config.Timed || scenarios[config.Scenario].timed {
		t.Timeout = 0
	}
	if t.load, err = load.New(config.Config, t.Witness, network.Genesis); err != nil {
		return err
	}
	defer t.load.Close()
	size, err := t.connect(ctx)
	if err != nil {
		return fmt.Errorf("before any fault: %w", err)
	}
	var offices *office.Office
	if config.Office != "" {
		if offices, err = office.New(office.Config{Config: config.Config, Binary: config.Office, Dir: config.Dir, From: size}, t.Witness, network); err != nil {
			return err
		}
		defer offices.Close()
	}
	ctx, t.abort = context.WithCancelCause(ctx)
	defer t.abort(nil)
	playing, cancel := context.WithTimeout(ctx, config.Duration)
	defer cancel()
	loading, stop := context.WithCancel(ctx)
	clerks := scenarios[config.Scenario].clerks
	together(
		func() { defer stop(); play(playing, t) },
		func() { t.load.Run(loading) },
		func() { t.watchProcessors(loading) },
		func() { t.watchDisk(loading) },
		func() {
			if clerks {
				t.must(offices.RunClerks(loading))
			} else if offices != nil {
				t.must(offices.Run(loading))
			}
		},
	)
	if offices != nil && !clerks && ctx.Err() == nil {
		t.Say("exporting and auditing the ledger")
		t.must(offices.Audit(ctx))
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	ledger, err := os.Create(filepath.Join(config.Dir, ledgerFile))
	if err != nil {
		return err
	}
	t.Say("collecting every node's ledger")
	return errors.Join(t.Collect(ctx, t.observer, ledger), ledger.Close())
}

// connect waits for the network, and returns the size of its ledger.
func (t *exercise) connect(ctx context.Context) (size uint64, err error) {
	if t.config.unborn {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, load.Patience)
	defer cancel()
	if _, size, err = t.Roster(ctx, t.observer); err != nil {
		return 0, err
	}
	t.Add(func(r *record.Record) { r.Before = size })
	return size, t.load.Connect(ctx)
}

// must ends the run, with no verdict, if the driver itself has failed.
func (t *exercise) must(err error) {
	if err != nil {
		t.abort(err)
	}
}

// begin starts the clock of a fault, unless it has a start. Call it just before the harm, and end just after the cure.
func (t *exercise) begin(fault record.Fault) (end func()) {
	t.Say("%s %v", fault.Kind, fault.Nodes)
	fault.From = cmp.Or(fault.From, record.Now())
	return func() {
		fault.To = record.Now()
		t.Add(func(r *record.Record) { r.Faults = append(r.Faults, fault) })
		t.Say("%s %v is over", fault.Kind, fault.Nodes)
	}
}

// Judge checks the evidence in a run's folder, with any faults that the driver could not see.
func Judge(dir string, unseen ...record.Fault) (*check.Report, error) {
	evidence, err := record.Load(filepath.Join(dir, recordFile))
	if err != nil {
		return nil, err
	}
	evidence.Faults = append(evidence.Faults, unseen...)
	ledger, err := os.Open(filepath.Join(dir, ledgerFile))
	if err != nil {
		return nil, err
	}
	defer ledger.Close()
	return check.Run(evidence, record.Entries(ledger))
}
