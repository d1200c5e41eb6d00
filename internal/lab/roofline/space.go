//go:build linux

package roofline

import "math"

// The formulas in this file give bytes, for writes with a signature each under the steady load.

func (s Scenario) roundWrites() float64 { return math.Max(1, s.Rate/s.Rounds) }

func onWire(message float64) float64 { return message + packetBytes*math.Ceil(message/packetPayload) }

// streamBytes is what one follower's stream carries for each write.
func (s Scenario) streamBytes() float64 {
	return onWire(s.roundWrites()*(entryBytes(1)+2)+s.roundBytes()) / s.roundWrites()
}

// receiptBytes is what a node sends its clients for each of their writes.
func (s Scenario) receiptBytes() float64 {
	messages := s.busyConnections(s.roundWrites()) / s.roundWrites()
	return replyBytes(1, s.roundWrites()) + messages*(s.certificateBytes()+recordBytes+packetBytes)
}

// directBytes is what a leader sends if it feeds every follower and answers every client.
func (s Scenario) directBytes() float64 {
	return float64(s.Voters-1)*s.streamBytes() + s.receiptBytes()
}

// relayedBytes is what it sends if it feeds its own region and one relay in each other, with that much parity on
// the long links, and answers only its own region's clients.
func (s Scenario) relayedBytes(parity float64) float64 {
	regions := float64(s.Regions)
	streams := math.Ceil(float64(s.Voters)/regions) - 1 + (regions-1)*(1+parity)
	return streams*s.streamBytes() + s.receiptBytes()/regions
}

// diskBytes adds what each round wastes: half of the log's last block, and the counter's block.
func (s Scenario) diskBytes() float64 {
	return storedBytes(1) + (rootBytes+s.certificateBytes()+blockBytes/2+blockBytes)/s.roundWrites()
}

// tableBytes is the signature tables: the base point's, and one for each member and voter.
func (s Scenario) tableBytes() float64 {
	return addendBytes * (22<<11 + float64(members+s.Voters)*(26<<9))
}

// flightBytes holds the entries and rows of the 2 s within which a write must commit.
func (s Scenario) flightBytes() float64 { return 2 * s.Rate * storedBytes(1) }

func (s Scenario) keys() float64 { return s.Entries * rowsNew }

// fenceBytes finds the one block that may hold a key, at 8 bytes a block.
func (s Scenario) fenceBytes() float64 { return s.keys() * restingBytes / blockBytes * 8 }

// filterBytes tells new keys from old, wrongly once in 100. No filter does that in under log2(100) bits a key, and
// Bloom's takes 1.44 times as many.
func (s Scenario) filterBytes(overhead float64) float64 {
	return s.keys() * overhead * math.Log2(100) / 8
}
