package faults

import (
	"fmt"
	"time"

	"tidewater.example/tidewater/governance"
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
