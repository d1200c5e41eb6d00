package protocol

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// MaxPicks is the most positions in one Pick.
const MaxPicks = 512

// Pick asks for committed entries that lie apart, such as the pasts of a page's documents. It is many Receipts in one
// binary call, under one certificate.
type Pick struct{ Positions []uint64 }

// Append appends the call.
func (p *Pick) Append(b []byte) []byte {
	b = entry.AppendUint(b, uint64(len(p.Positions)))
	for _, position := range p.Positions {
		b = entry.AppendUint(b, position)
	}
	return b
}

// ParsePick parses the body of a KindPick call.
func ParsePick(b []byte) (p Pick, _ error) {
	r := entry.NewReader(b)
	for range r.Count(MaxPicks) {
		p.Positions = append(p.Positions, r.Uint())
	}
	return p, r.Finish("pick")
}

// PickReply answers Pick.
type PickReply struct {
	Picked      []Picked           // one for each position
	Certificate *entry.Certificate // the node's newest; never nil
}

// Picked is an entry with its path to the certificate's root. Both are empty if the node does not have it at hand, or the reply has no room.
type Picked struct {
	Entry []byte
	Path  []merkle.Hash
}

// Append appends the reply.
func (p *PickReply) Append(b []byte) []byte {
	b = entry.AppendUint(b, uint64(len(p.Picked)))
	for _, picked := range p.Picked {
		b = entry.AppendHashes(entry.AppendBytes(b, picked.Entry), picked.Path)
	}
	return p.Certificate.Append(b)
}

// ParsePickReply parses the reply to a KindPick call.
func ParsePickReply(b []byte) (p PickReply, _ error) {
	r := entry.NewReader(b)
	for range r.Count(MaxPicks) {
		p.Picked = append(p.Picked, Picked{r.Bytes(entry.MaxSize), r.Hashes(entry.MaxPathLength)})
	}
	p.Certificate = r.Certificate()
	return p, r.Finish("picked entries")
}
