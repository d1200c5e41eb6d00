//go:build linux

package roofline

import (
	"fmt"
	"runtime"
)

// primitives lists what was measured.
func (m machine) primitives(s Scenario) (l figures) {
	l.begin("Processor")
	l.add("clock", 1/m.cycle, gigahertz)
	l.add("64 × 64-bit multiplication", m.multiply/m.cycle, cycles)
	l.add("255-bit field multiplication", m.fieldMultiply, nanoseconds)
	l.add("adding a table's point", m.pointAdd, nanoseconds)
	l.add("Ed25519 signature", m.sign, microseconds)
	l.add("SHA-256 block", m.sha256Block, nanoseconds)
	l.add("SHA-256 call, besides its blocks", m.sha256Call, nanoseconds)
	l.add("SHA-512 block", m.sha512Block, nanoseconds)
	l.add("AES-GCM", 1/m.gcmByte, gigabytesPerSecond)
	l.add("BLAKE3 output", 1/m.blakeByte, gigabytesPerSecond)
	l.add("LtHash row, after its hash", m.ltHash, nanoseconds)
	l.add("a round's work after a sleep", m.roundSlowdown, times)
	l.add("a lone write's work after a rest", m.loneSlowdown, times)
	l.add(fmt.Sprintf("%d cores against one", runtime.NumCPU()), m.coreYield*float64(runtime.NumCPU()), times)

	l.begin("Memory")
	l.add("copy, one core", m.copyRate, gigabytesPerSecond)
	l.add("copy, all cores", m.copyRateAll, gigabytesPerSecond)
	l.add("miss", m.miss, nanoseconds)
	l.add(fmt.Sprintf("miss, with %d in flight", missesAtOnce), m.overlappedMiss, nanoseconds)
	l.add(fmt.Sprintf("the same within %d MiB", tablesBytes>>20), m.tableMiss, nanoseconds)

	l.begin("Loopback TCP")
	l.addSpread("one way, receiver asleep", m.asleep)
	l.add("the same after a rest, p50", m.rested.p50, microseconds)
	l.addSpread("one way, receiver polling", m.polling)
	l.add("CPU to send and receive, with a wake-up", m.wakingMessage, microseconds)
	l.add("CPU to send and receive, with none", m.busyMessage, microseconds)
	l.add("bulk, for each core at each end", 1/m.tcpByte, gigabytesPerSecond)

	for i, cost := range m.syncs {
		l.begin("A durable block: " + syncWays[i].name)
		l.addSpread("alone", cost.alone)
		l.addSpread(fmt.Sprintf("%d writers", s.Voters), cost.crowded)
		if syncWays[i].zeroed {
			l.addSpread(fmt.Sprintf("log and counter, %d of %d", s.majority(), s.Voters), cost.quorum)
			l.addSpread(fmt.Sprintf("the same at %v rounds/s", s.Rounds), cost.pacedQuorum)
			l.add("the same after a rest, p50", cost.restedQuorum.p50, microseconds)
			l.add(fmt.Sprintf("log and counter, %d of %[1]d, p50", s.majority()), cost.bareQuorum.p50, microseconds)
			l.add("alone after a rest, p50", cost.rested.p50, microseconds)
		}
		l.add("CPU", cost.cpu, microseconds)
	}

	l.begin("Disk")
	l.add("sequential write", m.writeRate, megabytesPerSecond)
	l.add("sequential read", m.readRate, megabytesPerSecond)
	l.addReads("1 random read", m.shallow)
	l.addReads(fmt.Sprintf("%d random reads", readDepth), m.deep)
	l.add("read from the page cache", m.cachedRead, microseconds)
	return l
}

func (l *figures) addSpread(name string, s spread) {
	l.add(name+", p50", s.p50, microseconds)
	l.add(name+", p99", s.p99, microseconds)
}

func (l *figures) addReads(name string, r randomReads) {
	l.addSpread(name, r.wait)
	l.add(name+", rate", r.rate, thousands)
	l.add(name+", CPU for each", r.cpu, microseconds)
}
