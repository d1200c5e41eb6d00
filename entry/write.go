package entry

import (
	"math"

	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// Limits on a write, in bytes.
const (
	MaxDocumentLength = 200
	MaxRefLength      = 128
	MaxBodySize       = 65000 // leaves room for a header with a seal
)

// Op says what a write does. Package trade defines those below FirstGovernanceOp, and package
// governance the rest.
type Op byte

// FirstGovernanceOp is the lowest op that needs a member's governance key, not a writer key.
const FirstGovernanceOp Op = 0x80

// Write is one thing that a member asks the ledger to record. Its encoding is its body.
type Write struct {
	Op       Op
	Document string
	// A write names a reference that is unique to its member or, if Ref is empty, the version of the
	// document that it builds on. Either makes it safe to send again.
	Ref     string
	Version uint64
	Payload []byte
}

// Append appends the write's body.
func (w Write) Append(b []byte) []byte {
	b = AppendBytes(AppendBytes(append(b, byte(w.Op)), w.Document), w.Ref)
	if w.Ref == "" {
		b = AppendUint(b, w.Version)
	}
	return append(b, w.Payload...)
}

// Body returns the write's body.
func (w Write) Body() []byte {
	return w.Append(make([]byte, 0, 16+len(w.Document)+len(w.Ref)+len(w.Payload)))
}

// ParseWrite parses a body.
func ParseWrite(body []byte) (Write, error) {
	r := NewReader(body)
	if len(body) > MaxBodySize {
		r.Failf("it has %d bytes; the limit is %d", len(body), MaxBodySize)
	}
	w := Write{Op: Op(r.Byte()), Document: r.Text(MaxDocumentLength), Ref: r.Text(MaxRefLength)}
	if w.Ref == "" {
		w.Version = r.Uint()
	}
	w.Payload = r.Rest()
	return w, r.Finish("write")
}

// Header is what the leader puts before a body to make a write entry.
type Header struct {
	Time   Time
	Member string
	// Only the first entry of a request is sealed.
	Sealed bool
	Seal   Seal
}

// Seal stores a request's signature once, with what an audit needs to check it.
type Seal struct {
	Entries   int // how many entries the request made, this one included
	Key       uint32
	Expiry    Time
	Signature sig.Signature
	Omitted   []Omitted // in ascending order
	Extras              // only those that are signed
}

// Omitted stands for a write of the request that made no entry.
type Omitted struct {
	Index int         // its place in the request
	Hash  merkle.Hash // the leaf hash of its body
}

// Append appends the header. The body follows it directly.
func (h *Header) Append(b []byte) []byte {
	s, format := &h.Seal, byte(Format)
	if h.Sealed && s.HasExtras() {
		format = FormatWithExtras
	}
	b = AppendBytes(AppendTime(append(b, byte(KindWrite), format), h.Time), h.Member)
	if !h.Sealed {
		return append(b, 0)
	}
	b = AppendTime(AppendUint(AppendUint(b, uint64(s.Entries)), uint64(s.Key)), s.Expiry)
	b = AppendUint(append(b, s.Signature[:]...), uint64(len(s.Omitted)))
	for _, o := range s.Omitted {
		b = append(AppendUint(b, uint64(o.Index)), o.Hash[:]...)
	}
	return s.append(b, s.Expiry)
}

// ParseHeader splits a write entry into its header and its body.
func ParseHeader(entry []byte) (h Header, body []byte, err error) {
	r := open(entry, KindWrite)
	h.Time, h.Member = r.Time(), r.Name()
	s := &h.Seal
	s.Entries = int(r.Below(MaxWrites + 1))
	if h.Sealed = s.Entries > 0; h.Sealed {
		s.Key, s.Expiry, s.Signature = uint32(r.Below(math.MaxUint32)), r.Time(), r.Signature()
		omitted := r.Count(MaxWrites - s.Entries)
		for i := range omitted {
			o := Omitted{Index: int(r.Below(uint64(s.Entries + omitted))), Hash: r.Hash()}
			if i > 0 && o.Index <= s.Omitted[i-1].Index {
				r.Failf("omitted writes are out of order")
			}
			s.Omitted = append(s.Omitted, o)
		}
	}
	if r.Err() == nil && entry[1] == FormatWithExtras {
		if s.Extras = r.extras(s.Expiry); !h.Sealed || s.Extras != s.Signed() {
			r.Failf("it has extras that nobody has signed")
		}
	}
	body = r.Rest()
	return h, body, r.Finish("write entry")
}

// WritesRoot returns the Merkle root that the member signed, given the leaf hashes of the bodies of
// the request's entries.
func (s *Seal) WritesRoot(saved []merkle.Hash) merkle.Hash { return merkle.RootOf(s.BodyHashes(saved)) }

// BodyHashes returns the leaves of that root, which are those of the entries and of the omitted writes. It may return saved itself.
func (s *Seal) BodyHashes(saved []merkle.Hash) []merkle.Hash {
	if len(s.Omitted) == 0 {
		return saved
	}
	all := make([]merkle.Hash, 0, len(saved)+len(s.Omitted))
	for _, o := range s.Omitted {
		before := o.Index - len(all)
		all, saved = append(append(all, saved[:before]...), o.Hash), saved[before:]
	}
	return append(all, saved...)
}

// UnitLength returns how many entries, starting with first, are replicated, adopted and truncated
// together. It is 0 for an entry in the middle of a request, and for a malformed write.
func UnitLength(first []byte) int {
	if kind := KindOf(first); kind == KindElection {
		return 2 // with its term's first root entry
	} else if kind != KindWrite {
		return 1
	}
	r := open(first, KindWrite)
	r.Time()
	r.Bytes(MaxNameLength)
	return int(r.Below(MaxWrites + 1))
}
