package protocol

import "tidewater.example/tidewater/entry"

// Review asks a node which writes of a request its own committed state refuses, once that has MinSize entries. The node
// saves and forwards nothing, so the request needs no signature. The reply calls every other write Unknown.
type Review struct {
	MinSize uint64
	Request Raw
}

// Append appends the call.
func (r *Review) Append(b []byte) []byte { return r.Request.Append(entry.AppendUint(b, r.MinSize)) }

// ParseReview parses the body of a KindReview call, but not the request inside it.
func ParseReview(b []byte) (Review, error) {
	r := entry.NewReader(b)
	call := Review{MinSize: r.Uint(), Request: r.Rest()}
	return call, r.Finish("review")
}
