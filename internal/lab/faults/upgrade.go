package faults

import (
	"fmt"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/merkle"
)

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
			l.aim(faultKind{name: "change-release", strike: func(b blow) {
				b.each(func(b blow, name string) { b.change(name, version) })
			}}, 0, []string{name})()
			l.awaitConfirmed(name)
		}
	}
	l.pass(governance.Action{Code: governance.CodeChange{Drop: []string{code.Version}}})
}

// change ends a node in one of three ways, and starts it with another code version. "" is this build's.
func (b blow) change(name, code string) {
	b.must([]func(string) error{func(name string) error { return b.Stop(name) }, b.kill, b.cutPower}[b.random.IntN(3)](name))
	b.mutex.Lock()
	b.codes[name] = code
	b.mutex.Unlock()
	b.revive(name)
}

// rise takes a ledger from version 1 of apply to the newest, while the leader dies around each deciding vote. Later rounds are single faults.
func rise(l *local, round int) {
	if round > 0 {
		eachAlone(l, round)
		return
	}
	for version := 2; version <= governance.MaxApplyVersion && l.settle(); version++ {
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
