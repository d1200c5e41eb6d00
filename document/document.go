// Package document ties a file to the ledger without putting any of it there.
//
//	checksum   = SHA-256(the RFC 8785 form of a JSON object or array, or else the file's bytes)
//	salt       = HMAC-SHA-256(the member's salt secret, id || 0x00 || checksum)
//	commitment = SHA-256(salt || checksum)
//
// The ledger holds the commitment. The salt travels with the document, in its receipt, so those who
// have neither cannot test a guess at the content. As the salt is derived and not drawn, every client
// of a member turns the same document into the same write.
package document

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/canonical"
	"tidewater.example/tidewater/trade"
)

// Limits on a document.
const (
	MaxSize  = 64 << 20           // bytes
	MaxDepth = canonical.MaxDepth // of nested JSON objects and arrays
)

// Checksum identifies a document's content. For JSON it is DCSA's document checksum.
type Checksum [sha256.Size]byte

func (c Checksum) String() string { return hex.EncodeToString(c[:]) }

// MarshalText returns the checksum in hex.
func (c Checksum) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, c[:]), nil }

// Document is what the ledger's clients need to know of a file.
type Document struct {
	Checksum Checksum
	JSON     bool // the checksum is of the canonical form, not of the bytes
	// DCSA means that it has all that DCSA's schema requires of a transport document, or is an issuance request that holds
	// such a document. No other file supplies a bill's number or title: what is read of it can only refuse a caller's terms.
	DCSA bool
	// Lacks, in JSON that has a Number, are the required fields that keep it from being a DCSA transport document.
	Lacks   []string
	Number  string // its transportDocumentReference as written, which a booking that cites the bill has too
	ToOrder *bool
	Waybill bool // it is a sea waybill, which is no document of title

	// References, in JSON that has no Number, are up to two different transportDocumentReferences that lie deeper in it.
	// They give no number, but the one that is given must agree with them.
	References []string

	// Replacements are the bills that it says it replaces, and those that replace them.
	Replacements Replacements

	// Parties are those whom it names as the holder, consignee or endorsee.
	Parties []Party
	// Doubt is a field of any JSON file that is not read, and may say something of its consignee or its order.
	Doubt string
	// Unfit, if not nil, is why it cannot be issued as a bill.
	Unfit error
	// Transport is the transport document in its field "document", as in an issuance request.
	Transport *Document
	// Request means that nothing stands around its Transport but the fields of an issuance request, and terms such as the
	// holder. Only then does an issue commit to the Transport, which is what travels on, and only then does Verify take the file for it.
	Request bool

	// Credit is what it says if it is a SWIFT MT700 or MT707.
	Credit *CreditMessage
	// Parts are the files for which it stands, if it comes from Together. Its Checksum is then on no ledger and in no receipt.
	Parts []*Document

	slip error // why a file that is named as JSON is not
}

// Read reads a file. One that is named *.json must hold JSON: a slip in it is then reported, where it
// would otherwise be hashed as plain bytes. The name never changes a checksum.
func Read(path string) (*Document, error) {
	d, err := ReadToCheck(path)
	if err == nil && d.slip != nil {
		return nil, d.slip
	}
	return d, err
}

// ReadToCheck reads a file for Verify. It takes any name, since the writer may have known the file by another.
func ReadToCheck(path string) (*Document, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, MaxSize+1))
	if err != nil {
		return nil, err
	}
	d, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !d.JSON && IsNamedJSON(path) {
		_, err = ParseJSON(content)
		d.slip = fmt.Errorf("%s: %w", path, err)
	}
	return d, nil
}

// IsNamedJSON tells whether a file's name demands that it holds JSON, if it is to be written.
func IsNamedJSON(name string) bool { return strings.EqualFold(filepath.Ext(name), ".json") }

// Parse takes any content. It fails if that is empty or too large, or is JSON with no canonical form.
func Parse(content []byte) (*Document, error) {
	d, err := ParseJSON(content)
	if errors.Is(err, ErrNotJSON) {
		return &Document{Checksum: sha256.Sum256(content), Credit: readCredit(content)}, nil
	}
	return d, err
}

// Commit returns the commitment to the document as the one with the given id, and its salt.
func (d *Document) Commit(secret []byte, id string) (c trade.Commitment, salt []byte) {
	if d.Parts != nil {
		return d.commitParts(secret, id)
	}
	mac := hmac.New(sha256.New, secret)
	mac.Write(append(append([]byte(id), 0), d.Checksum[:]...))
	salt = mac.Sum(nil)
	return d.commitment(salt), salt
}

func (d *Document) commitment(salt []byte) trade.Commitment {
	hash := sha256.New()
	hash.Write(salt)
	hash.Write(d.Checksum[:])
	return trade.Commitment(hash.Sum(nil))
}

var (
	// ErrMismatch means that a write commits to another document than the one at hand.
	ErrMismatch = errors.New("the file is not the document that the entry commits to")
	// ErrWrapped is the ErrMismatch of a file that holds the true document, and more.
	ErrWrapped = fmt.Errorf(`%w: it holds that document, as its "document", inside other fields, which nothing proves`, ErrMismatch)
	// ErrNotLive means that a file was a bill's document, but gives no claim to the goods any more.
	ErrNotLive = errors.New("the document is no longer live")
	// ErrNotCompared means that a receipt offers nothing to compare a file with. The file may be the true one.
	ErrNotCompared = errors.New("the file was not compared")
	// ErrSaltInIssue is the ErrNotCompared of a bill's certification, which can be compared under the salt of the bill's issue.
	ErrSaltInIssue = fmt.Errorf("%w, since a certification has the document's commitment, and its salt is in the receipt of the bill's issue", ErrNotCompared)
)

// Verify checks that a write commits to this document, given the salt from the write's receipt. Of a Request, that may
// prove only the Transport: Match tells. A presentation may commit to other files besides: FilesIn tells.
func (d *Document) Verify(w entry.Write, salt []byte) error {
	_, err := d.Match(w, salt)
	return err
}

// Match is Verify, and returns what the write commits to: the document itself, or its Transport, which also comes with
// ErrWrapped. No file matches the certification of a bill that has ended.
func (d *Document) Match(w entry.Write, salt []byte) (*Document, error) {
	event, err := trade.ParseEvent(w)
	certifies := err == nil && event.Op == trade.OpCertify
	if certifies {
		event.Commitment = event.Claim.Commitment
	}
	switch {
	case err == nil && event.Op == trade.OpReplace:
		_, matched, err := d.MatchIssue(w, salt)
		return matched, err
	case certifies && event.Claim.Version == 0:
		return nil, fmt.Errorf("%w, since the entry certifies that there was no such bill", ErrNotCompared)
	case certifies && len(salt) != sha256.Size:
		return nil, ErrSaltInIssue
	case err != nil || event.Commitment == (trade.Commitment{}):
		return nil, fmt.Errorf("%w, since the entry commits to no document: use the receipt of the document's issue", ErrNotCompared)
	case event.Op == trade.OpPresent && FilesIn(salt) > 1:
		if err := d.matchAmong(event.Commitment, salt); err != nil {
			return nil, err
		}
		return d, nil
	case len(salt) != sha256.Size:
		return nil, fmt.Errorf("%w, since the receipt holds no salt: use the one that its writer got for the document, not one fetched by position", ErrNotCompared)
	case certifies && event.Claim.State.Ended():
		return nil, fmt.Errorf("%w: the entry certifies that bill %s was %v", ErrNotLive, event.Document, event.Claim.State)
	case d.Parts != nil:
		return nil, fmt.Errorf("%w, since the receipt is for one file, and %d were given", ErrNotCompared, len(d.Parts))
	case d.commitment(salt) == event.Commitment:
		return d, nil
	case d.Transport != nil && (event.Op == trade.OpIssueBill || certifies) && d.Transport.commitment(salt) == event.Commitment:
		if !d.Request {
			return d.Transport, ErrWrapped
		}
		return d.Transport, nil
	case d.slip != nil:
		return nil, fmt.Errorf("%w: %w", ErrMismatch, d.slip)
	case !d.JSON:
		return nil, fmt.Errorf("%w: its bytes, which include its line ends, or the receipt's salt, have changed (its checksum is %v)", ErrMismatch, d.Checksum)
	}
	return nil, fmt.Errorf("%w: its content, or the receipt's salt, has changed (its checksum is %v)", ErrMismatch, d.Checksum)
}
