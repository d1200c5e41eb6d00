//go:build linux

package roofline

import "math"

// model holds the formulas. Those in this file give seconds of CPU on an undisturbed core.
type model struct {
	Scenario
	prices
}

// steady and lone return the model under a steady load, and for a write that finds everything idle.
func (m model) steady() model { return model{m.Scenario, m.woken(m.asleep, m.roundSlowdown)} }

func (m model) lone() model { return model{m.Scenario, m.woken(m.rested, m.loneSlowdown)} }

// roles is a cost for each kind of process. A spare is a follower that takes no part in the rounds. The client
// stands for all clients, which share checked certificates.
type roles struct{ leader, follower, spare, client float64 }

func (m model) followers() float64 { return float64(m.Voters - 1) }

// fed is how many followers take part in each round.
func (m model) fed() float64 {
	if m.ideal {
		return float64(m.majority() - 1)
	}
	return m.followers()
}

func (m model) nodes(r roles) float64 {
	return r.leader + m.fed()*r.follower + (m.followers()-m.fed())*r.spare
}

// requestHashes is a write's share of the tree of bodies that its member signs.
func (m model) requestHashes(batch float64) float64 {
	return m.hash(1+bodyBytes) + m.hash(nodeBytes)*(batch-1)/batch
}

// treeHashes is an entry's leaf, and the one inner node that it adds.
func (m model) treeHashes(batch float64) float64 {
	return m.hash(1+entryBytes(batch)) + m.hash(nodeBytes)
}

// authenticate is a write's share of its request's check, when that many requests are checked together.
func (m model) authenticate(batch, together float64) float64 {
	together = min(together, checkGroup)
	return m.checks(together)/together/batch + m.requestHashes(batch)
}

// ordered is the part of a write that only one core can do: the rules, and for each row its slot and its two
// lines, which other cores have fetched. Hashing, the tree's included, can be shared out.
func (m model) ordered() float64 { return m.rules + 3*rowsPut*m.overlappedMiss }

// execute is what every node and auditor does to an authenticated write before it can vouch for a root.
func (m model) execute(batch float64) float64 {
	return m.ordered() + m.treeHashes(batch) + (rowsPut+rowsReplaced)*m.digestRow(rowBytes)
}

// storedBytes has each entry and each changed row written once, with no compaction.
func storedBytes(batch float64) float64 { return entryBytes(batch) + rowsPut*rowBytes + indexBytes }

func (m model) store(batch float64) float64 {
	return 2*rowsPut*m.sort + storedBytes(batch)*(m.writeByte+1/m.copyRate)
}

// perWrite is the cost that grows with the writes, in rounds of the given size.
func (m model) perWrite(batch, roundWrites float64) roles {
	requests := roundWrites / batch
	messages := m.busyConnections(requests) / roundWrites
	together, message := requests, m.busyMessage
	if m.sleeps { // a request is checked as it comes, and its reply wakes the client
		together, message = 1, (m.busyMessage+m.message)/2
	}
	talk := m.carry(requestBytes(batch)+replyBytes(batch, roundWrites)+messages*m.certificateBytes()) + messages*message
	node, entry := m.execute(batch)+m.store(batch), m.carry(entryBytes(batch))
	return roles{
		leader:   m.authenticate(batch, together) + node + m.followers()*entry + talk,
		follower: m.authenticate(batch, requests) + node + entry,
		spare:    node + entry,
		client: m.signing/batch + m.requestHashes(batch) + m.treeHashes(batch) + talk +
			freshHashes(roundWrites)*m.hash(nodeBytes)/batch,
	}
}

// rootHashes is the tree's root before and after a root entry, its leaf, and the state digest.
func (m model) rootHashes() float64 {
	return treeDepth*m.hash(nodeBytes) + m.hash(rootBytes) + m.hash(ltHashBytes)
}

// perRound is the cost of one root entry. A node signs the checkpoint, and syncs its log and its counter. The leader
// also signs the root entry. A follower checks that, and the others' signatures in the certificate, though at the
// bound one certificate serves for many rounds.
func (m model) perRound() roles {
	majority := float64(m.majority())
	leaderChecks, followerChecks := (majority-1)*m.checks(1), m.checks(1)+m.checks(majority-(majority-1)/m.fed())
	if m.ideal {
		leaderChecks, followerChecks = m.checks(majority-1), m.checks(1)
	}
	node := m.rootHashes() + m.signing + 2*m.sync.cpu
	link := m.message + m.carry(m.roundBytes()+ackBytes)
	return roles{
		leader:   node + m.signing + leaderChecks + m.fed()*link,
		follower: node + followerChecks + link,
		spare:    m.rootHashes(),
		client:   m.checks(majority) + treeDepth/2*m.hash(nodeBytes),
	}
}

// cost is the CPU for each write, at a rate and with that many rounds a second.
func (m model) cost(batch, rate, rounds float64) roles {
	roundWrites := math.Max(batch, rate/rounds)
	write, round := m.perWrite(batch, roundWrites), m.perRound()
	return roles{
		leader:   write.leader + round.leader/roundWrites,
		follower: write.follower + round.follower/roundWrites,
		spare:    write.spare + round.spare/roundWrites,
		client:   write.client + round.client/roundWrites,
	}
}

// saturated is the CPU for each write in rounds so large that their own cost is small, though short enough for a
// p99 of 100 ms at the rates in question.
func (m model) saturated(batch float64) roles {
	const rate, rounds = 200_000, 50
	return m.cost(batch, rate, rounds)
}

// most is how many operations of that cost the cores do in a second.
func (m model) most(cores, cost float64) float64 { return cores * m.coreYield / cost }

// read is a linearizable read at a node or its client, with that many to a message. One round confirms any number.
func (m model) read(together float64) float64 {
	return 3*m.overlappedMiss + m.carry(readBytes) + m.busyMessage/together
}

// coldReads is the disk reads for each write. A filter spares a new key its read 99 times in 100.
func (m model) coldReads() float64 { return rowsReplaced*m.ColdShare + rowsNew/100 }

// joinRow and joinEntry are a joiner's work on a snapshot and on the history.
func (m model) joinRow() float64 {
	return m.carry(restingBytes) + m.digestRow(restingBytes) + m.sort + restingBytes*m.writeByte
}

func (m model) joinEntry(batch float64) float64 {
	return m.carry(entryBytes(batch)) + m.treeHashes(batch) + entryBytes(batch)*m.writeByte
}

func (m model) audit(batch float64) float64 {
	return m.authenticate(batch, checkGroup) + m.execute(batch) + m.store(batch)
}
