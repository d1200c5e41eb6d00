// Package entry defines what the ledger stores and what is signed. docs/formats.md specifies
// the same bytes for other languages.
//
// Every entry begins with its kind and its format version. Versions 1 and 2 mean SHA-256 and Ed25519.
// Each value has exactly one encoding, and parsers refuse any other.
//
// Parsed values share memory with the bytes that they came from.
package entry

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"tidewater.example/tidewater/merkle"
)

// MaxSize is the size limit of an entry in bytes, which C2SP tlog-tiles sets.
const MaxSize = 65535

// Format is the version of every format in this package.
const Format = 1

// FormatWithExtras takes its place in a write entry whose seal has Extras.
const FormatWithExtras = 2

// Kind is an entry's first byte.
type Kind byte

// The kinds of entry. Members sign the genesis, writes and recovery orders; the leader appends the rest.
const (
	KindGenesis Kind = 1 + iota
	KindWrite
	KindRoot
	KindTransition
	KindHandover
	KindElection
	KindOrder
	KindEnlistments
	KindClocks
)

func (k Kind) String() string {
	names := [...]string{"genesis", "write", "root", "transition", "handover", "election", "recovery order", "enlistments", "clock"}
	if k < KindGenesis || k > KindClocks {
		return fmt.Sprintf("unknown kind %d", byte(k))
	}
	return names[k-KindGenesis]
}

// KindOf returns the kind that an entry claims, or 0 if it is empty.
func KindOf(entry []byte) Kind {
	if len(entry) == 0 {
		return 0
	}
	return Kind(entry[0])
}

func begin(b []byte, kind Kind) []byte { return append(b, byte(kind), Format) }

// open returns a Reader for what follows an entry's kind and version.
func open(entry []byte, want Kind) Reader {
	r := NewReader(entry)
	kind, format := Kind(r.Byte()), r.Byte()
	switch {
	case len(entry) > MaxSize:
		r.Failf("the entry has %d bytes; the limit is %d", len(entry), MaxSize)
	case kind != want:
		r.Failf("not a %v entry, but %v", want, kind)
	case format != Format && (kind != KindWrite || format != FormatWithExtras):
		r.Failf("format version %d is unknown to this release", format)
	}
	return r
}

// Genesis returns the entry at position 0, which holds the founding document.
func Genesis(document []byte) []byte { return append(begin(nil, KindGenesis), document...) }

// ParseGenesis returns the founding document in a genesis entry.
func ParseGenesis(entry []byte) ([]byte, error) {
	r := open(entry, KindGenesis)
	document := r.Rest()
	return document, r.Finish("genesis entry")
}

// ID names a ledger. Every signature covers it, so none counts on another ledger.
type ID [32]byte

// LedgerID derives the id from the leaf hash of the genesis entry and the first node set. A receipt
// can then prove who the first nodes were without carrying the whole genesis.
func LedgerID(genesis merkle.Hash, first NodeSet) ID {
	return sha256.Sum256(first.Append(append([]byte("tidewater ledger v1\n"), genesis[:]...)))
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns the id in hex.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText reads an id in hex.
func (id *ID) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	if err != nil || len(b) != len(id) {
		return fmt.Errorf("a ledger id is %d hex digits", 2*len(id))
	}
	*id = ID(b)
	return nil
}

// Time is ledger time, in milliseconds since the Unix epoch.
type Time int64

// TimeOf converts a clock reading.
func TimeOf(t time.Time) Time { return Time(t.UnixMilli()) }

// Add returns the time d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Milliseconds()) }

// UTC converts to the standard library's time.
func (t Time) UTC() time.Time { return time.UnixMilli(int64(t)).UTC() }

func (t Time) String() string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

// MaxNameLength bounds the names of members, auditors and nodes.
const MaxNameLength = 32

// CheckName accepts a lower-case ASCII letter followed by such letters, digits and hyphens.
func CheckName(name string) error {
	ok := name != "" && len(name) <= MaxNameLength
	for i := 0; ok && i < len(name); i++ {
		c := name[i]
		ok = 'a' <= c && c <= 'z' || i > 0 && ('0' <= c && c <= '9' || c == '-')
	}
	if !ok {
		return fmt.Errorf("%.40q is not a name: use 1 to %d of a-z, 0-9 and -, starting with a letter", name, MaxNameLength)
	}
	return nil
}
