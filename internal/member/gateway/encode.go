package gateway

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"strconv"
	"sync/atomic"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/receipt"
)

// encoder writes answers. Left to encoding/json, a saved write's receipt takes a quarter of the gateway's
// time, although most of its text is the same for all that were committed together. So that text is kept,
// and the rest is appended by hand. A test holds the result to encoding/json's.
type encoder struct {
	// A few certificates are in use at once, as the answers of one commit overlap those of the next.
	recent [8]atomic.Pointer[sharedText]
	turn   atomic.Uint32
}

// sharedText is a certificate, and a lineage that reaches it, as a receipt holds them.
type sharedText struct {
	certificate *entry.Certificate
	text        []byte
}

func (e *encoder) encode(body *bytes.Buffer, answer any) {
	saved, ok := answer.(*Saved)
	if ok {
		head := *saved
		head.Receipt, answer = nil, &head
	}
	if err := json.NewEncoder(body).Encode(answer); err != nil {
		panic(err) // every answer's type can be encoded
	}
	if ok {
		body.Truncate(body.Len() - len("null}\n")) // the receipt is the last field
		body.Write(append(e.appendReceipt(body.AvailableBuffer(), saved.Receipt), "}\n"...))
	}
}

func (e *encoder) appendReceipt(b []byte, r *receipt.Receipt) []byte {
	b = strconv.AppendUint(append(b, `{"format":"tidewater receipt v1","position":`...), r.Position, 10)
	b = append(appendBase64(append(b, `,"entry":`...), r.Entry), `,"path":[`...)
	for i := range r.Path {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendBase64(b, r.Path[i][:])
	}
	if b = append(b, e.shared(r)...); len(r.Salt) > 0 {
		b = appendBase64(append(b, `,"salt":`...), r.Salt)
	}
	return append(b, '}')
}

func appendBase64(b, value []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(b, '"'), value), '"')
}

// shared may return an earlier lineage than r's, if that has grown since. The earlier one was part of a
// valid receipt with the same certificate, so it serves as well.
func (e *encoder) shared(r *receipt.Receipt) []byte {
	for i := range e.recent {
		if known := e.recent[i].Load(); known != nil && known.certificate == r.Certificate {
			return known.text
		}
	}
	text := append([]byte(`],"certificate":`), mustEncode(json.Marshal(r.Certificate))...)
	text = append(append(text, `,"lineage":`...), mustEncode(json.Marshal(r.Lineage.ForReceipt()))...)
	e.recent[e.turn.Add(1)%uint32(len(e.recent))].Store(&sharedText{r.Certificate, text})
	return text
}

func mustEncode(text []byte, err error) []byte {
	if err != nil {
		panic(err) // every type that the gateway writes can be encoded
	}
	return text
}
