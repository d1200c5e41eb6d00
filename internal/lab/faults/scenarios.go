package faults

import (
	"errors"
	"maps"
	"os"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/proxy"
	"tidewater.example/tidewater/internal/lab/faults/record"
)

// scenario is played round after round until the time is up.
type scenario struct {
	// round starts on a settled network, and leaves no fault in force.
	round func(l *local, round int)
	// birth, if set, is played at once, before the nodes and the clients have found each other.
	birth func(l *local)
	// linked clients reach the nodes through links that can fail.
	linked bool
	// detours lets linked clients take those. Otherwise a detour would cover for a node that fails to forward.
	detours bool
	// trusting profiles list every voter. Their clients are left with one node, which for most is not their member's own.
	trusting bool
	// checked clients all have a second node confirm what another member's node says, since a node may lie, or that is the test.
	checked bool
	// aged nodes take snapshots early, and have disks whose pages can go bad.
	aged bool
	// buckets gives each node small packs, and a bucket of its own that can fail.
	buckets bool
	// realBuckets is the same on a real S3 server.
	realBuckets bool
	// keepers has half of the voters keep all on their disks, as a real ledger must. Otherwise every voter drops its packs.
	keepers bool
	// packets says that proxies will not do.
	packets bool
	// timed clients give a write up after the SDK's default timeout.
	timed bool
	// clerks take the place of the back offices, and need Config.Office.
	clerks bool
	// apply, unless 0, is the version with which the ledger begins.
	apply int
	// earlier says that Config.Earlier founds the network, and runs its nodes at first.
	earlier bool
}

var scenarios = map[string]scenario{
	"calm":      {round: calm},
	"each":      {round: eachAlone},
	"mixed":     {round: mixed},
	"tail":      {round: unsignedTail},
	"retire":    {round: retireWhileLeaderFails},
	"join":      {round: join},
	"failover":  {round: failover, packets: true},
	"amnesia":   {round: amnesia},
	"blackout":  {round: blackout},
	"newborn":   {round: calm, birth: newborn},
	"ahead":     {round: ahead},
	"starve":    {round: starve},
	"rot":       {round: rot},
	"new-disks": {round: newDisks, aged: true},
	"new-nodes": {round: newNodes, aged: true},
	"decay":     {round: decay, aged: true},
	"stranded":  {round: stranded, linked: true, trusting: true},

	"restored":  {round: restored, checked: true},
	"cloned":    {round: cloned, checked: true},
	"turncoat":  {round: turncoat, checked: true},
	"dishonest": {round: dishonest, checked: true},

	"sales":       {round: sales, clerks: true},
	"mixed-sales": {round: mixed, clerks: true},

	"bare-majority": {round: bareMajority, packets: true},
	"shared-damage": {round: sharedDamage, aged: true},
	"bad-buckets":   {round: badBuckets, buckets: true},
	"real-buckets":  {round: realBuckets, realBuckets: true, keepers: true},
	"only-buckets":  {round: realBuckets, realBuckets: true},

	"go-betweens":  {round: goBetweens, linked: true},
	"own-node":     {round: ownNode, linked: true, trusting: true},
	"two-nodes":    {round: twoNodes, linked: true, checked: true},
	"detours":      {round: detours, linked: true, detours: true},
	"forgetful":    {round: forgetful, linked: true, detours: true},
	"lossy":        {round: lossy, packets: true},
	"narrow":       {round: narrow, packets: true},
	"policed":      {round: policed, packets: true},
	"cut-off":      {round: cutOff, packets: true},
	"creep":        {round: creeping},
	"mixed-paths":  {round: mixedPaths},
	"reroute":      {round: reroute},
	"return":       {round: returning},
	"flood":        {round: flood},
	"long-outage":  {round: longOutage},
	"outage":       {round: outage},
	"timed-outage": {round: outage, timed: true},
	"peers-disk":   {round: peersDisk},
	"rise":         {round: rise, apply: 1},
	"upgrade":      {round: upgrade, earlier: true},
	"go-back":      {round: goBack},
	"failed-syncs": {round: failedSyncs},
	"pass-lead":    {round: passLead},
	"clock-jump":   {round: clockJump},
	"wrong-start":  {round: wrongStart},
	"impatient":    {round: impatient, linked: true},
}

func calm(*local, int) {}

// Scenarios returns the names of the scenarios.
func Scenarios() []string { return slices.Sorted(maps.Keys(scenarios)) }

// outlast is longer than the bound, so that a network which waits for a fault to end is caught.
const outlast = 2500 * time.Millisecond

// eachAlone goes through the catalog, first against the leader and then against a follower.
func eachAlone(l *local, round int) {
	l.aim(catalog[round%len(catalog)], outlast, l.lineUp(round/len(catalog)%2 == 0)[:1])()
}

// sales strikes the leader with the faults that leave a write's outcome or an offer's lapse in doubt.
func sales(l *local, round int) {
	kinds := []string{"kill", "clock-skew", "pause", "isolate", "power-loss"}
	l.strike(kinds[round%len(kinds)], outlast, l.leader)
}

// mixed strikes up to three faults that overlap, often during a vote.
func mixed(l *local, round int) { mix(l, round, catalog) }

// mixedPaths is mixed with delays that creep, and regions that return.
func mixedPaths(l *local, round int) {
	l.sometimesReturn(round)
	mix(l, round, append(slices.Clip(catalog), creepKind))
}

// creeping strikes the leader with creep, and in every other round one more voter.
func creeping(l *local, round int) {
	l.aim(creepKind, between(l.draw, outlast, 8*time.Second), l.lineUp(true)[:min(1+round%2, l.minority())])()
}

func mix(l *local, round int, kinds []faultKind) {
	switch l.draw.IntN(20) {
	case 0:
		blackout(l, round)
		return
	case 1:
		amnesia(l, round)
		return
	}
	var steps []func()
	offset := func() time.Duration { return between(l.draw, 0, 1500*time.Millisecond) }
	disksToLose := l.minority()
	switch draw := l.draw.IntN(10); {
	case draw < 3 && l.spares() >= 3:
		action := l.someChangeOfNodes()
		steps, disksToLose = append(steps, after(offset(), func() { l.pass(action) })), min(1, l.minority()-1)
	case draw == 3:
		steps = append(steps, after(offset(), l.changeMembers))
	case draw == 4:
		steps = append(steps, after(offset(), l.changeRules))
	}
	// One round in six may take a majority away. Clocks stay right on a majority even then, since
	// ledger time is their median and cannot be turned back.
	victims, clocksToSkew := l.lineUp(l.draw.IntN(3) > 0), max(0, disksToLose)
	if l.draw.IntN(6) > 0 {
		victims = victims[:l.minority()]
	}
	for range 1 + l.draw.IntN(3) {
		if len(victims) == 0 {
			break
		}
		kind, count := kinds[l.draw.IntN(len(kinds))], 1+l.draw.IntN(len(victims))
		if kind.losesDisk {
			count = min(count, disksToLose)
			disksToLose -= count
		} else if kind.name == "clock-skew" {
			count = min(count, clocksToSkew)
			clocksToSkew -= count
		}
		if count > 0 {
			steps = append(steps, after(offset(), l.aim(kind, between(l.draw, 300*time.Millisecond, 8*time.Second), victims[:count])))
			victims = victims[count:]
		}
	}
	together(steps...)
}

// unsignedTail ends the leader when it has replicated entries that no certificate covers, and that
// only some followers hold.
func unsignedTail(l *local, round int) {
	followers := l.lineUp(true)[1:]
	leader, behind := []string{l.leader}, followers[:l.draw.IntN(len(followers)+1)]
	deafened := l.impose("deafen", leader, followers, clean, cut)
	time.Sleep(between(l.draw, 0, 40*time.Millisecond))
	muted := l.impose("mute", leader, behind, cut, clean)
	time.Sleep(between(l.draw, 0, 40*time.Millisecond))
	together(
		l.aim(kindNamed([]string{"kill", "power-loss"}[round%2]), outlast, leader),
		after(between(l.draw, 50*time.Millisecond, time.Second), func() { deafened(); muted() }),
	)
}

// retireWhileLeaderFails retires the largest minority, three of seven, and hits the leader during
// the change. Every other round grows the set back.
func retireWhileLeaderFails(l *local, round int) {
	if missing := l.config.Voters - len(l.voters); missing > 0 {
		l.pass(l.changeOfNodes(missing, nil))
		return
	}
	if l.spares() < l.minority() {
		return
	}
	order := l.lineUp(l.draw.IntN(2) == 0)
	leaving := order[:l.minority()]
	hit := l.aim(kindNamed([]string{"kill", "pause", "isolate", "power-loss"}[l.draw.IntN(4)]), outlast, []string{l.leader})
	if round%10 == 8 { // a majority of the old set is split from a majority of the new one
		hit = l.aim(kindNamed("isolate"), outlast, order[:l.minority()+1])
	}
	_, decide := l.canvass(l.changeOfNodes(0, leaving))
	// Delay stretches the vote, the transition and the handover to one round trip each.
	const trip = 60 * time.Millisecond
	defer l.impose("delay", l.voters, l.voters, proxy.Condition{Delay: trip / 2}, clean)()
	together(decide, after(trip/2+time.Duration(l.draw.Int64N(int64(5*trip/2))), hit))
}

// join replaces a voter while the ledger grows. In turn nothing fails meanwhile, or the joiner, a
// follower that it may be copying from, or the leader.
func join(l *local, round int) {
	if l.spares() == 0 {
		return
	}
	time.Sleep(5 * time.Second)
	order := l.lineUp(false)
	action := l.changeOfNodes(1, order[:1])
	l.pass(action)
	time.Sleep(between(l.draw, 0, time.Second))
	if victim := []string{"", action.Nodes.Add[0].Report.Node, order[1], l.leader}[round%4]; victim != "" {
		l.strike("kill", time.Second, victim)
	}
}

// amnesia lets a bare majority save writes, and then wipes all of it but one node, which is cut off.
// The wiped nodes and those that missed the writes are a majority, but must not act as one.
func amnesia(l *local, _ int) { l.forget(l.lineUp(true), func(string) error { return nil }) }

// peersDisk is amnesia in which each emptied folder gets a copy of the disk of a node that missed the writes.
// In every other round the copy goes to one node of a healthy network.
func peersDisk(l *local, round int) {
	order := l.lineUp(true)
	donor := order[len(order)-1]
	saved := l.DataDir(donor) + ".copy"
	defer os.RemoveAll(saved)
	copying := faultKind{name: "backup", strike: func(b blow) {
		b.outage(func(name string) error { return errors.Join(b.Stop(name), os.CopyFS(saved, os.DirFS(b.DataDir(name)))) })
	}}
	l.aim(copying, 0, []string{donor})()
	l.awaitConfirmed(donor)
	copyIn := func(name string) error { return os.CopyFS(l.DataDir(name), os.DirFS(saved)) }
	if round%2 == 0 {
		l.forget(order, copyIn)
		return
	}
	victim := order[l.draw.IntN(len(order)-1)]
	defer l.begin(record.Fault{Kind: "wipe", Nodes: []string{victim}, Down: []string{victim}})()
	l.must(errors.Join(l.Kill(victim), os.RemoveAll(l.DataDir(victim)), copyIn(victim)))
	l.revive(victim)
	l.awaitConfirmed(victim)
}

// forget plays amnesia on voters that are lined up from the leader, and has refill put something in each emptied folder's place.
func (l *local) forget(order []string, refill func(name string) error) {
	keeper, wiped, behind := order[:1], order[1:1+l.minority()], order[len(order)/2+1:]
	rejoin := l.impose("isolate", behind, order[:len(order)/2+1], cut, cut)
	time.Sleep(500 * time.Millisecond)
	found := l.impose("isolate", keeper, order[1:], cut, cut)
	steps := []func(){after(4*time.Second, found)}
	for _, name := range wiped {
		end := l.begin(record.Fault{Kind: "wipe", Nodes: []string{name}, Down: []string{name}})
		l.must(errors.Join(l.Kill(name), os.RemoveAll(l.DataDir(name)), refill(name)))
		steps = append(steps, func() {
			defer end()
			l.revive(name)
			l.awaitConfirmed(name)
		})
	}
	rejoin()
	together(steps...)
}

// blackout cuts the power of every voter at once. Half of the time only a bare majority is back at first.
func blackout(l *local, _ int) {
	order, powerLoss := l.lineUp(l.draw.IntN(2) == 0), kindNamed("power-loss")
	late := time.Duration(l.draw.IntN(2)) * (outlast + time.Second)
	together(l.aim(powerLoss, time.Second+late, order[:l.minority()]), l.aim(powerLoss, time.Second, order[l.minority():]))
}

// newborn strikes a network within its first second, often before it has a leader or any entry but the
// genesis. Half of the time every node loses power, and otherwise each of a minority has a fault of its own.
func newborn(l *local) {
	l.voters = l.Nodes()
	l.leader = l.voters[0] // none is known yet, but it is usually this one
	var steps []func()
	for _, name := range l.voters {
		end := l.begin(record.Fault{Kind: "first-start", Nodes: []string{name}, Down: []string{name}})
		steps = append(steps, func() {
			defer end()
			await(time.Millisecond, func() bool { return l.listening(name) })
		})
	}
	offset := between(l.draw, 0, between(l.draw, 0, time.Second))
	if l.draw.IntN(2) == 0 {
		steps = append(steps, after(offset, func() { blackout(l, 0) }))
	} else {
		for _, name := range l.lineUp(l.draw.IntN(3) > 0)[:l.minority()] {
			steps = append(steps, after(offset, l.aim(catalog[l.draw.IntN(len(catalog))], outlast, []string{name})))
		}
	}
	together(steps...)
}

// starve leaves the leader a majority only with voters whose disks are slow, though they answer at once.
// Two sound voters that it hears late or never make a majority with its other followers.
func starve(l *local, round int) {
	const hold = 2 * outlast
	followers := l.lineUp(true)[1:]
	unheard, slow := followers[:2], followers[len(l.voters)/2+1:]
	late := []proxy.Condition{cut, {Delay: 300 * time.Millisecond}}[round%2]
	slowness := between(l.draw, 700*time.Millisecond, 3*time.Second)
	together(l.aim(slowDiskBy(slowness), hold, slow), func() {
		defer l.impose("mute", unheard, []string{l.leader}, late, clean)()
		time.Sleep(hold)
	})
}
