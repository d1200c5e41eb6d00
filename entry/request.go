package entry

import (
	"math"
	"slices"

	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// Limits on a request.
const (
	MaxWrites      = 1000
	MaxRequestSize = 1 << 20 // bytes of all bodies together
	// MaxBatchedBodySize bounds each body in a request of several writes, so that any of them fits in
	// one entry beside the hashes of all the others. A larger write travels alone.
	MaxBatchedBodySize = 30000
)

// Request is one or more writes under one signature.
type Request struct {
	Member    string
	Key       uint32 // which of the member's keys signed; numbers are never reused
	Expiry    Time   // the last ledger time at which the writes may be saved
	Signature sig.Signature
	Bodies    [][]byte
	Extras
}

// AppendRequestMessage appends what a member signs. writes is the Merkle root of the bodies.
func AppendRequestMessage(b []byte, id ID, member string, key uint32, expiry Time, extras Extras, writes merkle.Hash) []byte {
	purpose := "tidewater request v1\n"
	if extras = extras.Signed(); extras.HasExtras() {
		purpose = "tidewater request v2\n"
	}
	b = append(append(b, purpose...), id[:]...)
	b = AppendTime(AppendUint(AppendBytes(b, member), uint64(key)), expiry)
	return append(extras.append(b, expiry), writes[:]...)
}

// BodyHashes returns the leaf hash of each body.
func (q *Request) BodyHashes() []merkle.Hash {
	hashes := make([]merkle.Hash, len(q.Bodies))
	for i, body := range q.Bodies {
		hashes[i] = merkle.LeafHash(body)
	}
	return hashes
}

// Sign sets the signature.
func (q *Request) Sign(id ID, key *sig.PrivateKey) {
	q.Signature = key.Sign(q.AppendMessage(make([]byte, 0, 144), id))
}

// SignWith is Sign for a key that may fail.
func (q *Request) SignWith(id ID, key sig.Signer) (err error) {
	q.Signature, err = key.TrySign(q.AppendMessage(nil, id))
	return err
}

// AppendMessage appends what the signature covers.
func (q *Request) AppendMessage(b []byte, id ID) []byte {
	var writes merkle.Hash
	if len(q.Bodies) == 1 {
		writes = merkle.LeafHash(q.Bodies[0])
	} else {
		writes = merkle.RootOf(q.BodyHashes())
	}
	return AppendRequestMessage(b, id, q.Member, q.Key, q.Expiry, q.Extras, writes)
}

// Append appends the request as it travels to a node.
func (q *Request) Append(b []byte) []byte {
	b = AppendTime(AppendUint(AppendBytes(b, q.Member), uint64(q.Key)), q.Expiry)
	b = AppendUint(append(b, q.Signature[:]...), uint64(len(q.Bodies)))
	for _, body := range q.Bodies {
		b = AppendBytes(b, body)
	}
	return q.append(b, q.Expiry)
}

// ParseRequest parses a request and checks its sizes. It does not look inside the bodies, so one
// malformed write does not spoil the others.
func ParseRequest(b []byte) (*Request, error) {
	q := new(Request)
	return q, q.Parse(b)
}

// Parse is ParseRequest into a request whose memory it uses again.
func (q *Request) Parse(b []byte) error {
	r := NewReader(b)
	q.Member, q.Key, q.Expiry, q.Signature = r.Name(), uint32(r.Below(math.MaxUint32)), r.Time(), r.Signature()
	count := r.Uint()
	if count == 0 || count > MaxWrites {
		r.Failf("it holds %d writes; a request holds 1 to %d", count, MaxWrites)
		count = 0
	}
	limit, total := MaxBodySize, 0
	if count > 1 {
		limit = MaxBatchedBodySize
	}
	q.Bodies = slices.Grow(q.Bodies[:0], int(count))[:count]
	for i := range q.Bodies {
		q.Bodies[i] = r.Bytes(math.MaxInt32)
		if size := len(q.Bodies[i]); size > limit {
			r.Failf("write %d has %d bytes; the limit is %d alone and %d in a batch", i, size, MaxBodySize, MaxBatchedBodySize)
		}
		total += len(q.Bodies[i])
	}
	if total > MaxRequestSize {
		r.Failf("its writes have %d bytes; the limit is %d", total, MaxRequestSize)
	}
	if q.Extras = (Extras{}); r.Len() > 0 {
		q.Extras = r.extras(q.Expiry)
	}
	return r.Finish("request")
}

// Header returns that of the first entry which the request makes at a ledger time, if the given writes make none.
func (q *Request) Header(date Time, omitted []Omitted) Header {
	seal := Seal{Entries: len(q.Bodies) - len(omitted), Key: q.Key, Expiry: q.Expiry, Signature: q.Signature, Omitted: omitted, Extras: q.Signed()}
	return Header{Time: date, Member: q.Member, Sealed: true, Seal: seal}
}
