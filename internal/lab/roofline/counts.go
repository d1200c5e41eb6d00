//go:build linux

package roofline

import "math"

// The work that the formats and the protocol demand: see docs/formats.md, wire.md and state.md.
// "Counted" figures are means over the traffic of `tidewater bench`. "Assumed" ones are estimates.
const (
	bodyBytes   = 53             // counted
	headerBytes = 2 + 6 + 8      // kind and version, time, member
	sealBytes   = 1 + 1 + 6 + 65 // entries, key number, expiry, signature, no omitted writes
	frameBytes  = 4 + 1 + 3      // length, kind, call
	signedBytes = 100            // what a member or a voter signs
	rootBytes   = 175            // a root entry
	signerBytes = 3 + 64         // one voter in a certificate
	appendBytes = 50 + 38        // the head of an append and of its certificate
	ackBytes    = 116
	nodeBytes   = 1 + 2*32 // what is hashed for a node of the tree
	readBytes   = 40 + 110 // a read of one bill, and its answer

	recordBytes   = 22   // what TLS adds to a message
	packetBytes   = 52   // what TCP and IP add to a packet
	packetPayload = 1448 // with packets of 1,500 bytes

	rowsPut      = 1.22 // counted, for each write: documents, drawings and references
	rowsReplaced = 0.86 // counted: those that had a value, which must be read and taken out of the digest
	rowsNew      = rowsPut - rowsReplaced
	rowBytes     = 90       // counted: key and value, as hashed
	indexBytes   = 1.4 * 35 // assumed: changes to the lists of held and awaited documents
	restingBytes = 70       // assumed: a row of an old state, where short references are the most
	ltHashBytes  = 1024
	rulesCycles  = 1500 // the product's rules on a bill in the cache; no format says how few would do
	sortCycles   = 300  // assumed: sorting and indexing one row for a file of the store

	// A check adds one point for each 12 bits of S and each 10 of k. Tables twice as large would save 4 of the 48.
	checkAdds    = 22 + 26
	signAdds     = 64 // in constant time, with 4 bits a step
	addProducts  = 7  // field multiplications in adding a table's point
	inversion    = 265
	checkGroup   = 64     // checks that share an inversion when there are many
	wordProducts = 16 + 4 // 64-bit multiplications in one of the field, with its reduction
	addendBytes  = 96
	members      = 12

	treeDepth = 31 // at 2 billion entries; about half of the levels are on the tree's right edge
)

// entryBytes is the mean size of an entry in a request of batch writes.
func entryBytes(batch float64) float64 { return headerBytes + bodyBytes + (sealBytes+batch-1)/batch }

func requestBytes(batch float64) float64 { return 1 + bodyBytes + (frameBytes+8+sealBytes-1)/batch }

// freshHashes is how much of a path a connection has not had from its last one, in a round of that many writes.
func freshHashes(roundWrites float64) float64 { return math.Log2(roundWrites) + 2 }

func replyBytes(batch, roundWrites float64) float64 {
	return 6 + entryBytes(batch) - bodyBytes + (frameBytes+14+32*freshHashes(roundWrites))/batch
}

func (s Scenario) certificateBytes() float64 { return 38 + signerBytes*float64(s.majority()) }

// roundBytes is what an append carries besides its writes.
func (s Scenario) roundBytes() float64 {
	return rootBytes + appendBytes + signerBytes*float64(s.majority()) + recordBytes
}

// busyConnections is how many connections have something in a round of that many requests. Each needs a message.
func (s Scenario) busyConnections(requests float64) float64 {
	return s.Connections * (1 - math.Pow(1-1/s.Connections, requests))
}
