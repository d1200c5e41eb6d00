package protocol

import "tidewater.example/tidewater/entry"

// At asks a Get, a Scan or a List of the state after exactly Size entries, whatever that call's own Freshness says. Two
// honest nodes give the same bytes for it. A node that has yet to get there waits briefly. One that does not get there, or
// has let go of that state, fails with CodeUnavailable.
type At struct {
	Size uint64
	Kind Kind
	Call Raw
}

// Append appends the call.
func (a *At) Append(b []byte) []byte {
	return a.Call.Append(append(entry.AppendUint(b, a.Size), byte(a.Kind)))
}

// ParseAt parses the body of a KindAt call, but not the call inside it.
func ParseAt(b []byte) (At, error) {
	r := entry.NewReader(b)
	a := At{Size: r.Uint(), Kind: Kind(r.Byte()), Call: r.Rest()}
	if a.Size == 0 || a.Kind != KindGet && a.Kind != KindScan && a.Kind != KindList {
		r.Failf("it needs a size, and a get, a scan or a list")
	}
	return a, r.Finish("read at a size")
}
