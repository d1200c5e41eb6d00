package protocol

import (
	"fmt"
	"math"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// Entries asks for committed entries from a position on.
type Entries struct {
	From   uint64
	Limit  int           // 1 to MaxEntries
	Member string        // if set, only the writes that this member made or that mention it
	Wait   time.Duration // how long to wait if From is not committed yet; after that the page is empty
}

// Append appends the call.
func (e *Entries) Append(b []byte) []byte {
	return appendWait(entry.AppendBytes(entry.AppendUint(entry.AppendUint(b, e.From), uint64(e.Limit)), e.Member), e.Wait)
}

// ParseEntries parses the body of a KindEntries call.
func ParseEntries(b []byte) (Entries, error) {
	r := entry.NewReader(b)
	e := Entries{From: r.Uint(), Limit: readLimit(&r, MaxEntries), Member: r.Text(entry.MaxNameLength), Wait: readWait(&r)}
	return e, r.Finish("call for entries")
}

// Events is Entries with a bound on the reply, whose entries come with the keys that signed them.
type Events struct {
	Entries
	MaxBytes int // of entries, from 1 to MaxEntriesBytes; a reply has at least one entry all the same
}

// Append appends the call.
func (e *Events) Append(b []byte) []byte {
	return e.Entries.Append(entry.AppendUint(b, uint64(e.MaxBytes)))
}

// ParseEvents parses the body of a KindEvents call.
func ParseEvents(b []byte) (e Events, err error) {
	r := entry.NewReader(b)
	e.MaxBytes = readLimit(&r, MaxEntriesBytes)
	rest := r.Rest()
	if err = r.Finish("call for events"); err == nil {
		e.Entries, err = ParseEntries(rest)
	}
	return e, err
}

// UnknownKey stands for the key of a write whose request began in an accepted loss. No key has that number.
const UnknownKey uint32 = math.MaxUint32

// EventsReply answers Events.
type EventsReply struct {
	EntriesReply
	Keys []uint32 // for each entry that is a write, the number of its member's key that signed it; otherwise 0
}

// Append appends the reply.
func (e *EventsReply) Append(b []byte) []byte {
	b = entry.AppendUint(b, uint64(len(e.Keys)))
	for _, key := range e.Keys {
		b = entry.AppendUint(b, uint64(key))
	}
	return e.EntriesReply.Append(b)
}

// ParseEventsReply parses the reply to a KindEvents call.
func ParseEventsReply(b []byte) (e EventsReply, err error) {
	r := entry.NewReader(b)
	for range r.Count(MaxEntries) {
		e.Keys = append(e.Keys, uint32(r.Below(math.MaxUint32+1)))
	}
	rest := r.Rest()
	if err = r.Finish("page of events"); err == nil {
		e.EntriesReply, err = ParseEntriesReply(rest)
	}
	if err == nil && len(e.Keys) != len(e.Entries) {
		err = fmt.Errorf("a page of events has %d keys for %d entries", len(e.Keys), len(e.Entries))
	}
	return e, err
}

// EntriesReply holds the entries that match among positions From to Next-1.
type EntriesReply struct {
	Next        uint64 // where the next page begins: at least From, and otherwise at most the certificate's size
	Entries     [][]byte
	Positions   []uint64           // with a filter, one for each entry; otherwise none
	Proof       []merkle.Hash      // without a filter, merkle.ProveRange over the entries, if there are any
	Certificate *entry.Certificate // the node's newest; never nil
}

// Append appends the reply.
func (e *EntriesReply) Append(b []byte) []byte {
	b = entry.AppendUint(appendList(entry.AppendUint(b, e.Next), e.Entries), uint64(len(e.Positions)))
	for _, position := range e.Positions {
		b = entry.AppendUint(b, position)
	}
	return e.Certificate.Append(entry.AppendHashes(b, e.Proof))
}

// ParseEntriesReply parses the reply to a KindEntries call.
func ParseEntriesReply(b []byte) (EntriesReply, error) {
	r := entry.NewReader(b)
	e := EntriesReply{Next: r.Uint(), Entries: readList(&r, MaxEntries, entry.MaxSize)}
	for range r.Count(MaxEntries) {
		e.Positions = append(e.Positions, r.Uint())
	}
	e.Proof, e.Certificate = r.Hashes(maxProofLength), r.Certificate()
	return e, r.Finish("page of entries")
}

// Receipt asks for the proof of one committed entry. The reply is an Inclusion.
type Receipt struct {
	Position uint64 `json:"position"`
	MinSize  uint64 `json:"min_size"`      // as in Freshness
	Key      bool   `json:"key,omitempty"` // asks for Inclusion.Key
	// Document is the key of the row whose history lists the position. It lets a member that has left read that history.
	Document []byte `json:"document,omitempty"`
}

// Inclusion is a receipt without its lineage, which clients keep.
type Inclusion struct {
	Position    uint64             `json:"position"`
	Entry       []byte             `json:"entry"`
	Path        []merkle.Hash      `json:"path"`
	Certificate *entry.Certificate `json:"certificate"`
	Key         uint32             `json:"key,omitempty"` // if asked for, as in EventsReply
}

// Consistency asks for the proof that one size of the tree extends another.
type Consistency struct {
	OldSize uint64 `json:"old_size"`
	NewSize uint64 `json:"new_size"` // 0 for the size of the node's newest certificate
	MinSize uint64 `json:"min_size"` // as in Freshness
}

// ConsistencyReply answers Consistency.
type ConsistencyReply struct {
	Proof       []merkle.Hash      `json:"proof"`
	Certificate *entry.Certificate `json:"certificate"` // the node's newest
}
