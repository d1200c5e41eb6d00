// Package protocol is what clients and nodes say to each other. docs/wire.md specifies the same
// bytes for other languages.
//
// A frame is a kind, a call number and a body. The client numbers its calls from 1 on each connection,
// and the node answers each once, in any order, with a KindReply or a KindFailure frame. Calls that
// are frequent or bulky are binary; the others are JSON, and may gain fields.
//
// Parsed values share memory with the frame that they came from.
package protocol

import (
	"encoding/json"
	"fmt"
	"time"

	"tidewater.example/tidewater/entry"
)

// Limits. A node refuses a call past one of them, and cuts a page short rather than pass one.
const (
	MaxCallSize  = entry.MaxRequestSize + 8<<10 // bytes of a frame to a node
	MaxReplySize = 8 << 20                      // bytes of a frame from a node
	MaxPageSize  = 4 << 20                      // bytes of the rows, entries or results in one reply
	MaxKeys      = 1000                         // in one Get
	MaxKeyLength = 1024
	MaxRows      = 1000 // in one ScanReply
	MaxEntries   = 8192 // in one EntriesReply
	MaxWait      = 30 * time.Second
	// MaxEntriesBytes is read in about a millisecond, so other bulk calls soon get their turn.
	MaxEntriesBytes = 1 << 20

	maxProofLength = 2 * entry.MaxPathLength // a range has two sides
	maxTextLength  = 4096                    // longer reasons are cut
)

// Kind is a frame's first byte.
type Kind byte

// The calls, each with its body and the body of its reply.
const (
	KindWrite       Kind = 1 + iota // entry.Request, WriteReply
	KindGet                         // Get, GetReply
	KindScan                        // Scan, ScanReply
	KindEntries                     // Entries, EntriesReply
	KindWatch                       // Watch, Pulse
	KindReceipt                     // JSON: Receipt, Inclusion
	KindConsistency                 // JSON: Consistency, ConsistencyReply
	KindDirectory                   // DirectoryCall, or no body; JSON: DirectoryReply
	KindStatus                      // no body; JSON: Status
	_                               // this number and the next are not used again
	_
	KindAbridge   // no bodies; asks for the answers to writes on this connection to be abridged
	KindEvents    // Events, EventsReply
	KindClearance // no bodies; is answered once the next write on this connection no longer waits at the node
	KindList      // List, ListReply
	KindHello     // JSON: Hello, no body
	KindAt        // At, and the reply to the call inside it
	KindOldWrite  // as KindWrite, for writes out of a backlog, which get only the room that new ones leave
	KindAfter     // After, WriteReply
	KindDate      // JSON: Date, no body
	KindReview    // Review, WriteReply
	KindPick      // Pick, PickReply
)

// What a node sends.
const (
	KindReply   Kind = 0x80 + iota
	KindFailure      // Failure
	// KindCertificate has call number 0 and an entry.Certificate. The proofs in every later WriteReply
	// on the connection lead to it, until the next one.
	KindCertificate
	_
	_
	// KindAbridgedReply stands for a KindReply to a write. See Abridger.
	KindAbridgedReply
)

// Body is anything that can follow a frame's kind and call number.
type Body interface{ Append(b []byte) []byte }

// Frame is a frame whose body has not been parsed yet.
type Frame struct {
	Kind Kind
	Call uint64
	Body []byte
}

// Begin appends a frame's kind and call number. Its body follows directly.
func Begin(b []byte, kind Kind, call uint64) []byte {
	return entry.AppendUint(append(b, byte(kind)), call)
}

// ParseFrame splits a frame.
func ParseFrame(b []byte) (Frame, error) {
	r := entry.NewReader(b)
	f := Frame{Kind: Kind(r.Byte()), Call: r.Uint(), Body: r.Rest()}
	return f, r.Finish("frame")
}

// ParseCertificate parses the body of a KindCertificate frame.
func ParseCertificate(b []byte) (*entry.Certificate, error) {
	r := entry.NewReader(b)
	c := r.Certificate()
	return c, r.Finish("certificate")
}

// Raw is a body that is encoded already.
type Raw []byte

// Append appends the bytes.
func (r Raw) Append(b []byte) []byte { return append(b, r...) }

// JSON encodes the body of a JSON call or reply.
func JSON(v any) Raw { return entry.MarshalCanonical(v) }

// ParseJSON parses the body of a JSON call or reply.
func ParseJSON[T any](b []byte) (*T, error) {
	v := new(T)
	if err := json.Unmarshal(b, v); err != nil {
		return nil, fmt.Errorf("malformed %T: %w", *v, err)
	}
	return v, nil
}

func appendText(b []byte, text string) []byte {
	return entry.AppendBytes(b, text[:min(len(text), maxTextLength)])
}

func appendWait(b []byte, wait time.Duration) []byte {
	return entry.AppendUint(b, uint64(max(0, min(wait, MaxWait)).Milliseconds()))
}

func readWait(r *entry.Reader) time.Duration {
	return time.Duration(r.Below(uint64(MaxWait.Milliseconds())+1)) * time.Millisecond
}
