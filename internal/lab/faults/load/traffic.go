package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

const (
	hotRecords = 64
	remembered = 1 << 16 // earlier writes that may be sent again
	maxPending = 1 << 21 // bounds the driver's memory in a long outage
)

// bill is a bill that no write is under way for.
type bill struct {
	id      string
	version uint64
	holder  string
}

// sending is a write with what is needed to send it again.
type sending struct {
	member string
	write  entry.Write
	note   record.Write
}

// traffic is the open loop: it sends on schedule, however the network is doing.
type traffic struct {
	*Load
	random  *rand.Rand
	member  *rand.Zipf
	hot     *rand.Zipf
	count   int
	earlier []sending
	pending chan struct{}
	waiting sync.WaitGroup
}

func (l *Load) sendTraffic(ctx context.Context) {
	random := rand.New(rand.NewPCG(l.Seed, 0))
	t := &traffic{
		Load: l, random: random, pending: make(chan struct{}, maxPending),
		member: rand.NewZipf(random, 1.2, 2, uint64(len(l.members)-1)), hot: rand.NewZipf(random, 1.2, 1, hotRecords-1),
	}
	start, gap := record.Now(), time.Second/time.Duration(l.Rate)
	for sent := 0; ctx.Err() == nil; {
		due := start.Add(time.Duration(sent) * gap)
		if early := due.Sub(record.Now()); early > 0 {
			time.Sleep(max(early, 500*time.Microsecond))
			continue
		}
		sent += t.next(due)
	}
	t.waiting.Wait()
}

// next sends one step of the mix, and returns how many new entries it should make. Duplicates and
// writes that the rules must turn down come on top of the rate.
func (t *traffic) next(due record.Instant) int {
	t.count++
	draw := t.random.IntN(100)
	switch {
	case draw < 3 && len(t.earlier) > 0: // long after, and through another client
		t.send(t.earlier[t.random.IntN(len(t.earlier))], 1, due, nil)
		return 0
	case draw < 5: // at the same moment, through two clients
		s := t.appendHot()
		t.send(s, 0, due, nil)
		t.send(s, 1, due, nil)
		return 1
	case draw < 20:
		t.send(t.appendHot(), 0, due, nil)
		return 1
	}
	b, found := bill{}, false
	if draw >= 45 {
		b, found = t.bills.pick(t.random, true)
	}
	if !found {
		t.issue(due)
		return 1
	}
	to := t.anyMember()
	for to == b.holder {
		to = t.anyMember()
	}
	switch other := t.anyMember(); {
	case draw < 48 && other != to && other != b.holder: // the holder's two clients race
		t.transfer(b, b.holder, other, 1, true, due)
		t.transfer(b, b.holder, to, 0, true, due)
	case draw < 50: // a member takes what is not its own
		t.transfer(b, to, to, 0, true, due)
		fallthrough
	default:
		t.transfer(b, b.holder, to, 0, false, due)
	}
	return 1
}

func (t *traffic) anyMember() string { return t.members[t.member.Uint64()].Name }

func (l *Load) hotRecord(index uint64) string { return fmt.Sprintf("%s/hot/%d", l.prefix, index) }

func (t *traffic) appendHot() sending {
	ref := fmt.Sprintf("%s/%d", t.prefix, t.count)
	write := trade.AppendRecord(t.hotRecord(t.hot.Uint64()), ref, []byte(ref), true)
	return sending{t.anyMember(), write, record.Write{Value: record.FingerprintOf(ref)}}
}

func (t *traffic) issue(due record.Instant) {
	carrier := t.members[t.member.Uint64()]
	for carrier.Class != governance.Shipper {
		carrier = t.members[t.member.Uint64()]
	}
	b := bill{id: fmt.Sprintf("%s/%s-%016X", carrier.Name, t.prefix, t.random.Uint64()), version: 1, holder: t.anyMember()}
	terms := trade.BillTerms{Holder: trade.Party{Member: b.holder}}
	for i := range terms.Commitment {
		terms.Commitment[i] = byte(t.random.Uint32())
	}
	t.send(sending{carrier.Name, trade.IssueBill(b.id, 0, terms), record.Write{Value: b.state()}}, 0, due, &b)
}

func (t *traffic) transfer(b bill, from, to string, through int, contested bool, due record.Instant) {
	after := bill{b.id, b.version + 1, to}
	write, note := trade.Transfer(b.id, b.version, trade.Party{Member: to}), record.Write{Value: after.state(), Contested: contested}
	if contested && from == b.holder {
		note.Race = record.Claim(from, write)
	}
	t.send(sending{from, write, note}, through, due, &after)
}

// state is what a read of the bill must show.
func (b bill) state() record.Fingerprint {
	return record.FingerprintOf(fmt.Sprint(b.holder, " ", b.version))
}

// send submits through one of the member's two clients. If the write is saved, after becomes idle.
func (t *traffic) send(s sending, through int, due record.Instant, after *bill) {
	if len(t.earlier) < remembered {
		t.earlier = append(t.earlier, s)
	} else if t.count%16 == 0 {
		t.earlier[t.random.IntN(remembered)] = s
	}
	t.pending <- struct{}{}
	t.waiting.Add(1)
	s.note.Call = due
	t.Submit(t.clients[s.member][through], s.write, s.note, func(answer record.Write) {
		if after != nil && answer.Result == record.Saved {
			t.bills.add(*after)
		}
		<-t.pending
		t.waiting.Done()
	})
}

// billPool holds the idle bills.
type billPool struct {
	mutex sync.Mutex
	idle  []bill
}

func (p *billPool) add(b bill) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, b)
}

// pick returns a bill: a cold one, or one time in four the one that changed last.
func (p *billPool) pick(random *rand.Rand, remove bool) (bill, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return bill{}, false
	}
	i := min(last, random.IntN(len(p.idle)*4/3+1))
	b := p.idle[i]
	if remove {
		p.idle[i] = p.idle[last]
		p.idle = slices.Delete(p.idle, last, last+1)
	}
	return b, true
}
