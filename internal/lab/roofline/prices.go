//go:build linux

package roofline

import "math"

// prices says what each kind of work costs, in seconds. The same formulas run on two lists:
//
//   - The bound counts only the execution unit that limits each kind of work, and never lets a core or the disk
//     fall asleep. Only a majority takes part in each round: the other followers get their entries later, and
//     their checks of signatures are not counted. It is a lower bound for these algorithms in scalar code with the
//     standard library's SHA and AES. Vector code could pass it. Its syncs, messages and reads are the cheapest that
//     were measured.
//   - The best known is what library calls took on threads that sleep when idle, with every follower in every round.
//     It is no bound, and no whole program has reached it: nothing is spent between the calls, on Go's scheduler or
//     on its collector, and the cost of storing is assumed.
type prices struct {
	machine
	product, add, signing float64 // a field multiplication, a table's point, a signature
	fetch                 float64 // that point's two lines
	hashCall, expand      float64 // beginning a SHA-256; expanding a row's hash for the digest
	rules, sort           float64
	sync                  syncCost

	ideal   bool    // this is the bound
	sleeps  bool    // threads sleep between messages, and take each as it comes
	hop     spread  // the wait for a message
	message float64 // the CPU of both its ends
}

func boundPrices(m machine) prices {
	p := prices{
		machine: m, product: wordProducts * m.multiply, expand: ltHashBytes * m.blakeByte,
		sync: m.cheapest(), ideal: true, hop: m.polling, message: m.busyMessage,
	}
	p.add = addProducts * p.product
	p.signing = signAdds*p.add + inversion*p.product + 4*m.sha512Block

	s := &p.sync
	s.quorum = quicker(s.quorum, s.bareQuorum)
	s.rested, s.pacedQuorum, s.restedQuorum = s.alone, s.quorum, s.quorum
	return p
}

// bestKnownPrices are those of a machine that is never idle. See model.steady and model.lone for the others.
func bestKnownPrices(m machine) prices {
	return prices{
		machine: m, product: m.fieldMultiply, add: m.pointAdd, signing: m.sign, fetch: 2 * m.tableMiss,
		hashCall: m.sha256Call, expand: m.ltHash, rules: rulesCycles * m.cycle, sort: sortCycles * m.cycle,
		sync: m.cheapest(), hop: m.polling, message: m.busyMessage,
	}
}

// woken returns the prices on threads that have slept, which hear later and find their caches cold.
func (p prices) woken(hop spread, slowdown float64) prices {
	if p.ideal {
		return p
	}
	p.sleeps, p.hop, p.message = true, hop, p.wakingMessage
	for _, price := range []*float64{
		&p.product, &p.add, &p.signing, &p.fetch, &p.hashCall, &p.expand, &p.rules, &p.sort, &p.sha256Block, &p.sha512Block, &p.gcmByte,
	} {
		*price *= slowdown
	}
	return p
}

func (p prices) hash(bytes float64) float64 {
	return p.hashCall + math.Ceil((bytes+9)/64)*p.sha256Block
}

// checks is the cost of count signature checks that share one inversion.
func (p prices) checks(count float64) float64 {
	return count*(checkAdds*(p.add+p.fetch)+5*p.product+2*p.sha512Block) + inversion*p.product
}

// carry is the cost of bytes at one end of a TLS connection.
func (p prices) carry(bytes float64) float64 { return bytes * (p.gcmByte + p.tcpByte) }

func (p prices) digestRow(bytes float64) float64 { return p.hash(bytes) + p.expand }
