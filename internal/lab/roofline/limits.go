//go:build linux

package roofline

import "fmt"

// limits lists what the formulas give at one list of prices.
func (m model) limits() (l figures) {
	m.addSaturation(&l)
	m.lone().addLoneWait(&l)
	m.steady().addSteadyWaits(&l)
	m.steady().addSteadyCost(&l)
	m.addReads(&l)
	m.addSpace(&l)
	m.addBulk(&l)
	return l
}

func (l *figures) addRoles(r roles) {
	l.add("leader", r.leader, microseconds)
	l.add("follower", r.follower, microseconds)
	l.add("client", r.client, microseconds)
}

func (m model) addSaturation(l *figures) {
	l.begin("CPU for the parts of a write")
	l.add("signature check", m.checks(checkGroup)/checkGroup, microseconds)
	l.add("hashes of request and tree", m.requestHashes(1)+m.treeHashes(1), microseconds)
	l.add("state digest", (rowsPut+rowsReplaced)*m.digestRow(rowBytes), microseconds)
	l.add("storing", m.store(1), microseconds)
	l.add("ordered stage", m.ordered(), microseconds)
	l.add("most writes through the ordered stage", 1/m.ordered(), thousands)
	for _, batch := range []float64{1, 64} {
		cost := m.saturated(batch)
		l.begin(fmt.Sprintf("Saturation, %v to a signature", batch))
		l.addRoles(cost)
		alone := min(m.most(m.NodeCores, cost.leader), 1/m.ordered())
		l.add(fmt.Sprintf("leader with %v cores", m.NodeCores), alone, thousands)
		l.add("what it then sends its followers", alone*m.followers()*entryBytes(batch), megabits)
		l.add(fmt.Sprintf("all on %v cores", m.SharedCores), min(m.most(m.SharedCores, m.nodes(cost)+cost.client), 1/m.ordered()), thousands)
		l.add("all on this disk", m.writeRate/float64(m.Voters)/storedBytes(batch), thousands)
	}
}

func (m model) addLoneWait(l *figures) {
	l.begin("One lone write")
	chain := m.chain(1, m.sync.restedQuorum.p50, median)
	for _, s := range chain {
		l.add(s.name, s.seconds, microseconds)
	}
	l.add("wait, one disk", total(chain), milliseconds)
	// Only the first of the two syncs finds the disk asleep.
	l.add("wait, a disk each", total(m.chain(1, m.sync.rested.p50+m.sync.alone.p50, median)), milliseconds)
}

// addSteadyWaits gives the CPU beside each wait, since one is bought with the other.
func (m model) addSteadyWaits(l *figures) {
	addCase := func(name string, rounds float64, syncs spread) {
		wait := m.steadyWait(rounds, syncs)
		l.add("p50, "+name, wait.p50, milliseconds)
		l.add("p99, "+name, wait.p99, milliseconds)
		l.add("rounds, "+name, rounds, perSecond)
		l.add("CPU of all nodes, "+name, m.nodes(m.cost(1, m.Rate, rounds)), microseconds)
	}
	ownDisks := m.ownDisks(m.sync.alone)
	l.begin(fmt.Sprintf("Steady load, at %v rounds/s", m.Rounds))
	addCase("one disk", min(m.Rounds, m.oneDiskRounds()), m.sync.pacedQuorum)
	addCase("a disk each", min(m.Rounds, m.quickestRounds(ownDisks)), ownDisks)
	l.begin("Steady load, with a round whenever the disk allows")
	addCase("one disk", min(m.quickestRounds(m.sync.quorum), m.oneDiskRounds()), m.sync.quorum)
	addCase("a disk each", m.quickestRounds(ownDisks), ownDisks)
}

func (m model) addSteadyCost(l *figures) {
	l.begin("CPU for one round")
	l.addRoles(m.perRound())
	cost := m.cost(1, m.Rate, m.Rounds)
	l.begin(fmt.Sprintf("CPU for a write under steady load, at %v rounds/s", m.Rounds))
	l.addRoles(cost)
	l.add("all nodes", m.nodes(cost), microseconds)
}

func (m model) addReads(l *figures) {
	l.begin("Linearizable reads for each core, of a node or a client")
	l.add("1 to a message", m.most(1, m.read(1)), thousands)
	l.add("16 to a message", m.most(1, m.read(16)), thousands)

	warm := m.nodes(m.steady().cost(1, m.Rate, m.Rounds)) / float64(m.Voters)
	l.begin("A state far larger than memory, on each node")
	l.add("disk reads for a write", m.coldReads(), plain)
	l.add("disk reads under steady load", m.coldReads()*m.Rate, thousands)
	l.add("most writes that this disk's reads allow", m.deep.rate/m.coldReads(), thousands)
	l.add("added CPU for a write", m.coldReads()*m.deep.cpu, microseconds)
	l.add("CPU against a warm state", 1+m.coldReads()*m.deep.cpu/warm, times)
	l.add("the same from the page cache", 1+m.coldReads()*m.cachedRead/warm, times)
}

func (m model) addSpace(l *figures) {
	l.begin("Bytes for a write under steady load")
	l.add("entry", entryBytes(1), bytesEach)
	l.add("to one follower or region", m.streamBytes(), bytesEach)
	l.add("to its client", m.receiptBytes(), bytesEach)
	l.add("to disk, data alone", storedBytes(1), bytesEach)
	l.add("to disk, with each round's blocks", m.diskBytes(), bytesEach)

	l.begin("Sent under steady load")
	l.add("to one region", m.Rate*m.streamBytes(), megabits)
	l.add("leader, entries alone to every follower", m.Rate*m.followers()*entryBytes(1), megabits)
	l.add("leader, directly", m.Rate*m.directBytes(), megabits)
	l.add("leader, through relays", m.Rate*m.relayedBytes(0), megabits)
	l.add("leader, through relays with a third of parity", m.Rate*m.relayedBytes(1.0/3), megabits)

	needed := m.tableBytes() + m.flightBytes() + m.fenceBytes()
	l.begin(fmt.Sprintf("Memory of a node at %.3g entries", m.Entries))
	l.add("signature tables", m.tableBytes(), megabytes)
	l.add("writes in flight", m.flightBytes(), megabytes)
	l.add("index of blocks", m.fenceBytes(), megabytes)
	l.add("total, with a disk read for each new key", needed, megabytes)
	l.add("total, with a perfect filter", needed+m.filterBytes(1), megabytes)
	l.add("total, with Bloom filters", needed+m.filterBytes(1.44), megabytes)
	l.add("for each key, with Bloom filters", (needed+m.filterBytes(1.44))/m.keys(), bitsEach)
}

func (m model) addBulk(l *figures) {
	const batch = 64 // as in a generated ledger
	bytes, cost := rowsNew*restingBytes+entryBytes(batch), rowsNew*m.joinRow()+m.joinEntry(batch)
	l.begin("Joining and auditing")
	l.add("snapshot, for each core", m.most(1, m.joinRow())*restingBytes, megabytesPerSecond)
	l.add("history, for each core", m.most(1, m.joinEntry(batch))*entryBytes(batch), megabytesPerSecond)
	l.add(fmt.Sprintf("join with %v cores", m.NodeCores), m.most(m.NodeCores, cost)*bytes, megabytesPerSecond)
	l.add("join onto this disk", m.writeRate, megabytesPerSecond)
	l.add("audit for each core, 1 to a signature", m.most(1, m.audit(1)), thousands)
	l.add("audit for each core, 64 to a signature", m.most(1, m.audit(batch)), thousands)
}
