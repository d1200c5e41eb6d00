package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/check"
	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/lab/faults/record"
)

// local is a run on a network of its own, on this machine.
type local struct {
	*exercise
	*machines
	draw    *rand.Rand // used by the scenario's goroutine alone, so that a seed gives one plan
	voters  []string   // as of the last settle
	leader  string     // likewise
	retired map[string]bool
	guest   string // the member that was last admitted
}

// Run founds a network in config.Dir, plays a scenario on it under load, and judges the record.
func Run(ctx context.Context, config Config) (*check.Report, error) {
	scenario, known := scenarios[config.Scenario]
	if !known {
		return nil, fmt.Errorf("there is no scenario %q; there are %v", config.Scenario, Scenarios())
	}
	if scenario.packets && config.Map == nil {
		return nil, fmt.Errorf("the scenario %s needs regions with real packets: use 'tidewater-faults regions'", config.Scenario)
	}
	if scenario.earlier && (config.Earlier == "" || config.Map != nil) {
		return nil, fmt.Errorf("the scenario %s needs the last release: use 'tidewater-faults run --earlier BINARY'", config.Scenario)
	}
	if scenario.clerks && config.Office == "" {
		return nil, fmt.Errorf("the scenario %s needs gateways: give --office BINARY", config.Scenario)
	}
	if config.Outage < 0 || config.Outage > DefaultOutage {
		return nil, fmt.Errorf("an outage lasts %v at most, since the clients give up soon after", DefaultOutage)
	}
	m, err := newMachines(filepath.Join(config.Dir, "net"), config)
	if err != nil {
		return nil, err
	}
	config.unborn, config.dial = scenario.birth != nil, m.dial
	if m.packets != nil {
		config.place, config.Regions = m.placeOnHosts(config.ClientsIn), slices.Max(config.Map.RoundTrips)
	} else if scenario.linked || config.Regions > 0 {
		config.place, err = m.spread(config.Regions)
	}
	for _, name := range m.Nodes() {
		err = errors.Join(err, m.launch(name))
	}
	if err == nil {
		err = conduct(ctx, config, m.Network, func(ctx context.Context, t *exercise) {
			l := &local{exercise: t, machines: m, draw: rand.New(rand.NewPCG(config.Seed, 1)), retired: map[string]bool{}}
			l.noteRegions()
			defer l.survey()()
			if config.unborn {
				scenario.birth(l)
			}
			time.Sleep(time.Second) // so that even the first fault has saved writes to lose
			for number := 0; l.settle() && (number == 0 || ctx.Err() == nil); number++ {
				scenario.round(l, number)
				time.Sleep(between(l.draw, 200*time.Millisecond, 3*time.Second))
			}
		})
	}
	if err := errors.Join(err, m.close()); err != nil {
		return nil, err
	}
	return Judge(config.Dir)
}

// strike applies a fault, and returns once it is over.
func (l *local) strike(kind string, hold time.Duration, victims ...string) {
	l.aim(kindNamed(kind), hold, victims)()
}

// aim makes every draw that a fault needs now, so that it can strike on another goroutine.
func (l *local) aim(kind faultKind, hold time.Duration, victims []string) func() {
	b := blow{l, kind.name, victims, hold, rand.New(rand.NewPCG(l.draw.Uint64(), 0))}
	return func() { kind.strike(b) }
}

// impose puts conditions on the links between two groups.
func (l *local) impose(kind string, group, peers []string, out, in proxy.Condition) (lift func()) {
	fault := record.Fault{Kind: kind, Nodes: group}
	broken := func(c proxy.Condition) bool {
		return c.Cut || c.Loss > tolerableLoss || c.Delay+c.Jitter > tolerableDelay
	}
	var lifts []func()
	for _, name := range group {
		for _, peer := range peers {
			if name != peer && (broken(out) || broken(in)) {
				fault.Cut = append(fault.Cut, [2]string{name, peer})
			}
		}
	}
	end := l.begin(fault)
	for _, name := range group {
		for _, peer := range peers {
			lifts = append(lifts, l.links.Impose(name, peer, out), l.links.Impose(peer, name, in))
		}
	}
	return func() {
		for _, lift := range lifts {
			lift()
		}
		end()
	}
}

// revive starts a node that has ended, and returns once it counts as up: when its port is open.
func (l *local) revive(name string) {
	if !l.Running(name) {
		if err := l.Crashed(name); err != nil {
			l.Incident("%v", err)
		}
		l.must(l.launch(name))
	}
	if !await(5*time.Millisecond, func() bool { return l.listening(name) || !l.Running(name) }) {
		l.Incident("%s does not open its port", name)
	}
}

// awaitConfirmed waits until a node that lost its disk may take part again.
func (l *local) awaitConfirmed(name string) {
	// settle reports a node that never does.
	await(20*time.Millisecond, func() bool {
		status := l.status(name)
		return status.Confirmed || status.SafeToStop || !l.Running(name)
	})
}

func (l *local) status(name string) client.Account {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	status, err := l.observer.NodeStatus(ctx, name)
	if err != nil {
		return client.Account{}
	}
	return status.Account
}

// settle waits until the network has got over the last round, so that the next one cannot lose more
// disks than the promises allow. It does not wait for a node that merely lags.
func (l *local) settle() bool {
	var trouble error
	if !await(100*time.Millisecond, func() bool { trouble = l.unsettled(); return trouble == nil }) {
		l.Incident("long after the last fault ended, %v", trouble)
	}
	return trouble == nil
}

func (l *local) unsettled() error {
	for _, name := range l.Nodes() {
		if !l.retired[name] && !l.Running(name) {
			if l.Crashed(name) == nil { // revive reports only a node that exited with a failure
				l.Incident("%s ended unprovoked: %s", name, l.Ending(name))
			}
			l.revive(name)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	roster, _, err := l.Roster(ctx, l.observer)
	if err != nil {
		return err
	}
	l.voters = governance.Names(roster.Current)
	if l.leader = l.status(l.voters[0]).Leader; !slices.Contains(l.voters, l.leader) {
		return fmt.Errorf("%s knows of no leader", l.voters[0])
	}
	if roster.Next != nil || roster.Target != nil {
		return fmt.Errorf("the change of nodes waits for: %s", l.status(l.leader).Waiting)
	}
	for _, node := range roster.Nodes {
		if l.retired[node.Name] {
			continue
		}
		switch status := l.status(node.Name); {
		case node.Role == governance.Retired && l.awaitsUpgrades(node.Name):
			if status.SafeToStop {
				l.Incident("%s says that it is safe to switch off, but less than half of the voters can have told it what they keep", node.Name)
				l.switchOff(ctx, node.Name)
			} else if !strings.Contains(status.Keep, "half of the voters must first keep") {
				return fmt.Errorf("%s, which should wait for nothing but keepers, says %+v", node.Name, status)
			}
		case node.Role == governance.Retired && status.SafeToStop:
			l.switchOff(ctx, node.Name)
		case node.Role == governance.Retired || !status.Confirmed || !status.Whole:
			return fmt.Errorf("%s, a %s node, says %+v", node.Name, node.Role, status)
		}
	}
	return nil
}

// switchOff keeps a retired node's last certificate, if it will still give one, and scraps its machine.
func (l *local) switchOff(ctx context.Context, name string) {
	if !l.Retired(name) {
		l.Incident("%s says that it is safe to switch off, but has its signing key", name)
	}
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	if _, certificate, err := l.observer.Consistency(ctx, name, 1, 0); err == nil {
		l.Certificate(certificate)
	}
	l.retired[name] = true
	l.must(errors.Join(l.Stop(name), os.RemoveAll(l.DataDir(name))))
}

// lineUp returns the voters in random order, with the leader first or last.
func (l *local) lineUp(leaderFirst bool) []string {
	order := slices.DeleteFunc(slices.Clone(l.voters), func(name string) bool { return name == l.leader })
	l.draw.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	if leaderFirst {
		return append([]string{l.leader}, order...)
	}
	return append(order, l.leader)
}

// minority returns how many voters may fail.
func (l *local) minority() int { return (len(l.voters) - 1) / 2 }

// after returns a step that begins late.
func after(delay time.Duration, step func()) func() {
	return func() {
		time.Sleep(delay)
		step()
	}
}

// together runs steps side by side, and waits for them all.
func together(steps ...func()) {
	var all sync.WaitGroup
	for _, step := range steps {
		all.Go(step)
	}
	all.Wait()
}
