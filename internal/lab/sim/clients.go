package sim

import (
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// clients write and read at any node, and vote. Some of their writes go straight to whichever node thinks that it
// leads, so that its log grows however bad the links are.
type clients struct {
	references     int
	senders        int
	sent           []*entry.Request
	lastCall       *call
	forgedVerdicts bool // a leader has made one up
	decided        int  // how many of the plan's targets have been put to a vote
}

// read is a linearizable read, which must reflect the first floor entries: all that any node could have committed.
type read struct{ ticket, floor uint64 }

func (w *world) startClients() {
	w.repeat(w.weather.writeGap, func() bool {
		for _, p := range w.leaders() {
			for range oneOf(w.random, 1, 1, 1, 3) {
				if len(w.sent) > 0 && w.chance(0.2) {
					w.offer(p, w.sent[max(0, len(w.sent)-1-w.random.IntN(5))]) // a resend
				} else {
					w.offer(p, w.newRequest(oneOf(w.random, 1, 1, 3)))
				}
			}
			w.moment(proposed, p.id)
		}
		return !w.calm
	})
	w.repeat(w.weather.writeGap/2, func() bool {
		if !w.calm {
			w.callAnywhere()
		}
		return !w.calm
	})
	w.repeat(40*ms, func() bool {
		if p := w.running(w.pick(w.all)); p != nil {
			w.read(p)
		}
		return true
	})
	w.repeat(w.weather.voteGap, func() bool {
		for _, p := range w.leaders() {
			if next := w.decided + 1; next < len(w.weather.plan) && !w.calm {
				target := w.weather.plan[next]
				if target == 0 {
					target = w.subset() &^ p.tip.retired
				}
				if w.vote(p, target) {
					w.decided++
				}
			}
		}
		return !w.calm
	})
}

func (w *world) leaders() (leaders []*process) {
	for id := range w.all.ids() {
		if p := w.running(id); p != nil && p.status.Leads {
			leaders = append(leaders, p)
		}
	}
	return leaders
}

const forever = epoch + entry.Time(100*365*24*time.Hour/ms)

func (w *world) newReference() string {
	w.references++
	return fmt.Sprint("r", w.references)
}

func (w *world) newRequest(writes int) *entry.Request {
	var all []entry.Write
	for range writes {
		reference := w.newReference()
		all = append(all, trade.AppendRecord(fmt.Sprint("k", w.references%4), reference, []byte(reference), true))
	}
	request := w.consortium.Request(w.consortium.Members[0].Name, forever, all...)
	w.sent = append(w.sent, request)
	return request
}

// propose hands requests to a running node in one burst, and returns the last one's outcomes.
func (w *world) propose(p *process, requests ...*entry.Request) (outcomes []state.Outcome, err error) {
	w.input(p, func(now replica.Now) {
		for _, request := range requests {
			p.Time(now)
			if outcomes, err = nil, p.Takes(); err != nil {
				w.count("writes turned away")
				continue
			}
			if resets, _ := protocol.SplitSettled(p.state.Settled()); request.Serial.Number == 0 {
				request.Serial.Number = protocol.NumberBase(resets) // which is none until a vote takes time back
			}
			_, outcomes = p.Judge(nil, p.state.PrepareRequest(request))
			outcomes = slices.Clone(outcomes)
		}
	})
	return outcomes, err
}

// offer is propose for a client that learns the result from the history, and would simply try again.
func (w *world) offer(p *process, request *entry.Request) { _, _ = w.propose(p, request) }

func (w *world) read(p *process) {
	w.input(p, func(now replica.Now) { p.reads = append(p.reads, read{p.Read(now), w.top.size}) })
}

// vote has the members pass a change to the target set, and tells whether the rules let it.
func (w *world) vote(p *process, target set) bool {
	roster := p.state.Roster()
	intended := setOfVoters(roster.Intended())
	if target.size() < governance.MinVoters || target == intended || p.status.Passing {
		return false
	}
	var added, promoted []string
	for _, name := range (target &^ intended).names() {
		if _, known := roster.Directory().Node(name); known {
			promoted = append(promoted, name)
		} else {
			added = append(added, name)
		}
	}
	action := w.consortium.ChangeNodes(added, (intended &^ target).names())
	action.Nodes.Promote = promoted
	w.logf("%s takes the votes for %v", p.name, target)
	return w.pass(p, action)
}

// pass proposes an action and votes it through, in one burst.
func (w *world) pass(p *process, action governance.Action) bool {
	roster := p.state.Roster()
	action.Nodes.Unprotected = roster.GivesUpProtection(action)
	members, needs := roster.Electorate(), roster.Threshold(action.Kinds()...)
	proposal, hash := governance.Propose(w.consortium.Genesis.ID(), members[0].Name, w.newReference(), governance.Motion{Action: action})
	steps := []governancetest.Step{{Member: members[0].Name, Write: proposal}}
	for i := 0; !needs.MetBy(members[:i]); i++ {
		steps = append(steps, governancetest.Step{Member: members[i].Name, Write: governance.Vote(hash, true)})
	}
	var requests []*entry.Request
	for _, step := range steps {
		requests = append(requests, w.consortium.Request(step.Member, forever, step.Write))
	}
	outcomes, err := w.propose(p, requests...)
	if err != nil || slices.ContainsFunc(outcomes, func(o state.Outcome) bool { return o.Denial != nil }) {
		return false
	}
	w.count("votes for a new set")
	return true
}
