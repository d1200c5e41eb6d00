package protocol

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/sig"
)

// AskSignature asks a voter for its signature on its checkpoint of this size. The reply is the signature.
type AskSignature uint64

// Append appends the call.
func (a AskSignature) Append(b []byte) []byte { return entry.AppendUint(b, uint64(a)) }

// ParseAskSignature parses the body of a KindSignature call.
func ParseAskSignature(b []byte) (AskSignature, error) {
	r := entry.NewReader(b)
	size := r.Uint()
	return AskSignature(size), r.Finish("call for a signature")
}

// ParseSignature parses the reply to a KindSignature call.
func ParseSignature(b []byte) (sig.Signature, error) {
	r := entry.NewReader(b)
	signature := r.Signature()
	return signature, r.Finish("signature")
}
