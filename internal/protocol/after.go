package protocol

import (
	"crypto/sha256"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/sig"
)

// MaxAfter is how many requests one request may follow.
const MaxAfter = 16

// RequestID names a request, and all that it follows.
type RequestID [16]byte

// IDOf returns the id of a request. For one that follows none it is the start of its signature, which no other valid signature has.
// A repeat can have the very signature of the first request, though it comes behind other writes, so the id covers those too.
func IDOf(signature *sig.Signature, earlier RequestIDs) RequestID {
	if len(earlier) == 0 {
		return RequestID(signature[:])
	}
	sum := sha256.Sum256(earlier.Append(append(make([]byte, 0, 384), signature[:]...)))
	return RequestID(sum[:])
}

// RequestIDs are the requests that one follows.
type RequestIDs []RequestID

// Append appends the list.
func (ids RequestIDs) Append(b []byte) []byte {
	b = entry.AppendUint(b, uint64(len(ids)))
	for i := range ids {
		b = entry.AppendBytes(b, ids[i][:])
	}
	return b
}

// ReadRequestIDs reads a list, and returns nil for an empty one.
func ReadRequestIDs(r *entry.Reader) (ids RequestIDs) {
	for range r.Count(MaxAfter) {
		var id RequestID
		if size := copy(id[:], r.Bytes(len(id))); size != len(id) {
			r.Failf("the id of a request has %d bytes, not %d", len(id), size)
		}
		ids = append(ids, id)
	}
	return ids
}

// After is a write call that follows earlier requests. The leader judges it only if it has itself left no write of those
// open, and otherwise cuts it short. So a client can keep its writes on one key in order without waiting for each result.
type After struct {
	Earlier RequestIDs
	Kind    Kind // KindWrite or KindOldWrite
	Request Raw
}

// Append appends the call.
func (a *After) Append(b []byte) []byte {
	return a.Request.Append(append(a.Earlier.Append(b), byte(a.Kind)))
}

// ParseAfter parses the body of a KindAfter call, but not the request inside it.
func ParseAfter(b []byte) (After, error) {
	r := entry.NewReader(b)
	a := After{Earlier: ReadRequestIDs(&r), Kind: Kind(r.Byte()), Request: r.Rest()}
	if len(a.Earlier) == 0 || a.Kind != KindWrite && a.Kind != KindOldWrite {
		r.Failf("it needs 1 to %d earlier requests, and a write", MaxAfter)
	}
	return a, r.Finish("write that follows others")
}
