package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/version"
	"tidewater.example/tidewater/merkle"
)

// foundOnEarlier has the last release found the network, so that its ledger, folders and counters are that release's own.
func (m *machines) foundOnEarlier(dir string, config Config, options localnet.Options) (err error) {
	if m.Network, err = localnet.At(dir, options); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil { // A port is claimed for as long as its network's folder exists.
		return err
	}
	addresses := make([]string, config.Voters)
	for i := range addresses {
		if addresses[i], err = m.FreeAddress(); err != nil {
			return err
		}
	}
	found := exec.Command(config.Earlier, append([]string{"found", dir, "--voters", fmt.Sprint(config.Voters)}, addresses...)...)
	if output, err := found.CombinedOutput(); err != nil {
		return fmt.Errorf("founding the network with %s: %w\n%s", config.Earlier, err, output)
	}
	m.Genesis, err = governance.ReadGenesis(m.GenesisPath())
	m.dated = map[string]bool{}
	for i, address := range addresses {
		m.dated[nodeName(i+1)] = true
		err = errors.Join(err, nodedir.EditSettings(m.NodeDir(nodeName(i+1)), func(s *nodedir.Settings) {
			s.Listen, s.Metrics, s.Threads = address, "", 4 // It was founded for a machine of its own.
		}))
	}
	return err
}

// upgrade takes the nodes from the last release to this build, one at a time, each by a stop, a kill or a power cut.
// A round of mixed faults follows each step. Then the members drop the old release, and raise apply.
func upgrade(l *local, round int) {
	if round > 0 {
		mixed(l, round)
		return
	}
	l.pass(governance.Action{Code: governance.CodeChange{Accept: []governance.Code{{Version: version.Code, Apply: governance.MaxApplyVersion}}}})
	for _, name := range l.lineUp(l.draw.IntN(2) == 0) {
		if l.retired[name] {
			continue
		}
		l.changeRelease(name, "")
		if !l.settle() {
			return
		}
		if mixed(l, round); !l.settle() {
			return
		}
	}
	l.pass(governance.Action{Code: governance.CodeChange{Drop: []string{l.Genesis.Charter.Codes[0].Version}}})
	rise(l, round)
}

// awaitsUpgrades tells whether a retired node runs this build, and more than half of the voters run the last release.
// Those do not tell it whether they are keepers, so it must stay until enough of them are upgraded, and no longer.
func (l *local) awaitsUpgrades(retiree string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	upgraded := slices.DeleteFunc(slices.Clone(l.voters), func(name string) bool { return l.dated[name] })
	return !l.dated[retiree] && 2*len(upgraded) < len(l.voters)
}

// goBack is an upgrade that is given up twice. First a majority starts on a release that the members have not
// accepted. Then they accept it, and the nodes go there and back one at a time, each way by a stop, a kill or a power cut.
func goBack(l *local, round int) {
	code := governance.Code{Version: fmt.Sprint("next-", round), Apply: governance.MaxApplyVersion}
	early := faultKind{name: "unaccepted-release", strike: func(b blow) {
		b.each(func(b blow, name string) {
			b.change(name, code.Version)
			time.Sleep(b.hold)
			b.change(name, "")
		})
	}}
	l.aim(early, outlast, l.lineUp(round%2 == 0)[:l.minority()+1])()
	if !l.settle() {
		return
	}
	l.pass(governance.Action{Code: governance.CodeChange{Accept: []governance.Code{code}}})
	order := l.lineUp(round%2 == 0)[:l.minority()+1]
	for _, version := range []string{code.Version, ""} {
		for _, name := range order {
			l.changeRelease(name, version)
		}
	}
	l.pass(governance.Action{Code: governance.CodeChange{Drop: []string{code.Version}}})
}

// changeRelease restarts a node with another code version, and returns once it counts again.
func (l *local) changeRelease(name, code string) {
	l.aim(faultKind{name: "change-release", strike: func(b blow) {
		b.each(func(b blow, name string) { b.change(name, code) })
	}}, 0, []string{name})()
	l.awaitConfirmed(name)
}

// change ends a node in one of three ways, and starts it with another code version. "" is this build's.
func (b blow) change(name, code string) {
	b.must([]func(string) error{func(name string) error { return b.Stop(name) }, b.kill, b.cutPower}[b.random.IntN(3)](name))
	b.mutex.Lock()
	b.codes[name] = code
	delete(b.dated, name)
	b.mutex.Unlock()
	b.revive(name)
}

// rise takes a ledger from its first version of apply to the newest, while the leader dies around each deciding vote. Later rounds are single faults.
func rise(l *local, round int) {
	if round > 0 {
		eachAlone(l, round)
		return
	}
	for version := l.Genesis.Roster().ApplyVersion + 1; version <= governance.MaxApplyVersion && l.settle(); version++ {
		time.Sleep(between(l.draw, time.Second, 3*time.Second))
		proposal, _ := l.canvass(governance.Action{Code: governance.CodeChange{ApplyVersion: version}})
		hit := l.aim(kindNamed("kill"), outlast, l.lineUp(true)[:1])
		together(after(between(l.draw, 0, 300*time.Millisecond), hit), func() { l.decideRise(proposal, version) })
	}
}

// decideRise repeats the deciding vote, which a new leader declines until it has heard from a majority.
func (l *local) decideRise(proposal merkle.Hash, version int) {
	decider := l.Genesis.Charter.Members[l.roster().Threshold(governance.KindCode).Yes-1].Name
	if !await(100*time.Millisecond, func() bool {
		l.Write(l.load.Client(decider), governance.Vote(proposal, true), record.Write{Contested: true})
		return l.roster().ApplyVersion == version
	}) {
		l.Incident("version %d of apply did not come into force", version)
	}
}
