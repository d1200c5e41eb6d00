package client

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

// DraftLifetime is how long a draft has for its way to an offline key and back.
const DraftLifetime = 7 * 24 * time.Hour

// DraftFormat names the form of a draft's file.
const DraftFormat = "tidewater draft v1"

// Draft is one act of governance, or one approval, as a file, which is signed where its key is and submitted from elsewhere.
// The machine that prepares it need not be honest: the file holds no description, and Describe derives one from the very
// bytes that are signed.
type Draft struct {
	Format    string        `json:"format"`
	Ledger    entry.ID      `json:"ledger"`
	Member    string        `json:"member"`
	KeyNumber uint32        `json:"key_number"`
	Key       sig.PublicKey `json:"key,omitzero"` // Sign fills it in, if the draft was prepared without the ledger
	Expiry    entry.Time    `json:"expiry"`
	// Resets counts the votes that have taken ledger time back. A draft that is prepared without the ledger has none.
	Resets uint64 `json:"resets,omitempty"`
	// Writes ends with the act. Before a proposal come the proofs of its cards. Each is a request of its own.
	Writes []DraftWrite `json:"writes"`
	// Subject is the proposal that a vote or a withdrawal names by its hash.
	Subject *governance.Subject `json:"subject,omitempty"`
	// Keys open the sealed documents of an approval, for good.
	Keys []DraftKey `json:"keys,omitempty"`
	// Readers has, by member, the reading keys to which an approval grants its documents' keys.
	Readers map[string][]byte `json:"readers,omitempty"`
}

// DraftWrite is a write's body, and its signature once it has one.
type DraftWrite struct {
	Body      []byte        `json:"body"`
	Signature sig.Signature `json:"signature,omitzero"`
}

// ParseDraft reads a draft's file, and refuses one that Describe cannot account for.
func ParseDraft(file []byte) (*Draft, error) {
	d := new(Draft)
	if err := governance.UnmarshalFile(entry.FileText(file), d); err != nil {
		return nil, fmt.Errorf("it is not a draft that --prepare has written: %w", err)
	}
	if _, err := d.Describe(); err != nil {
		return nil, err
	}
	return d, nil
}

// Describe says all that the draft does, one line for each step.
func (d *Draft) Describe() (lines []string, err error) {
	if d.Format != DraftFormat || len(d.Writes) == 0 || entry.CheckName(d.Member) != nil {
		return nil, fmt.Errorf("a draft has the format %q, a member's name, and at least one write", DraftFormat)
	}
	for i, drafted := range d.Writes {
		w, err := entry.ParseWrite(drafted.Body)
		if err != nil {
			return nil, err
		}
		if i < len(d.Writes)-1 && w.Op != governance.OpProveCard {
			return nil, errors.New("the draft holds more than one act")
		}
		more, err := d.describe(w)
		if err != nil {
			return nil, err
		}
		lines = append(lines, more...)
	}
	if text := strings.Join(lines, " "); !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return nil, errors.New("the draft holds control characters, which could hide what it does")
	}
	return lines, nil
}

func (d *Draft) describe(w entry.Write) ([]string, error) {
	e, err := trade.ParseEvent(w)
	if err != nil || e.Approval == nil {
		return governance.DescribeDrafted(d.Ledger, w, d.Subject)
	}
	lines := []string{fmt.Sprintf("approve instruction %s: %s", trade.InstructionID(d.Member, e.FiledBody()), d.describeEvent(e))}
	if e.Commitment != (trade.Commitment{}) {
		lines = append(lines, "its document has the commitment "+e.Commitment.String())
	}
	if e.Op == trade.OpPutRecord {
		lines = append(lines, fmt.Sprintf("its value is %q", e.Value))
	}
	return lines, nil
}

// IsApproval tells whether a draft that Describe accepts is for a writer key to sign, and not the governance key.
func (d *Draft) IsApproval() bool { return entry.Op(d.Writes[0].Body[0]) < entry.FirstGovernanceOp }

// addsKey tells whether a draft that Describe accepts is a governance.AddKey.
func (d *Draft) addsKey() bool {
	w, _ := entry.ParseWrite(d.Writes[0].Body)
	return w.Op == governance.OpChangeKeys && strings.HasPrefix(w.Ref, "add-key/")
}

// Request returns the request of one write.
func (d *Draft) Request(index int) *entry.Request {
	w := d.Writes[index]
	return &entry.Request{Member: d.Member, Key: d.KeyNumber, Expiry: d.Expiry, Signature: w.Signature, Bodies: [][]byte{w.Body}, Extras: entry.Extras{Resets: d.Resets}}
}

// Sign signs every write, if the draft is for this ledger, member and key. now is by the signer's clock, and keeps
// the preparer from getting a signature that it could hold back for years.
func (d *Draft) Sign(ledger entry.ID, member string, key sig.Signer, now entry.Time) error {
	switch _, err := d.Describe(); {
	case err != nil:
		return err
	case d.Ledger != ledger:
		return fmt.Errorf("the draft is for another ledger, %v", d.Ledger)
	case d.Member != member || d.Key != key.Public() && (d.Key != sig.PublicKey{} || !d.addsKey()):
		return fmt.Errorf("the draft is for key %s of %s, and this is key %s of %s", governance.KeyText(d.Key), d.Member, governance.KeyText(key.Public()), member)
	case now > d.Expiry || d.Expiry > now.Add(DraftLifetime+24*time.Hour):
		return fmt.Errorf("a draft lasts for 7 days, but this one ends at %v and this machine's clock says %v: prepare it again, or set the clock", d.Expiry, now)
	}
	d.Key = key.Public()
	for i := range d.Writes {
		request := d.Request(i)
		if err := request.SignWith(ledger, key); err != nil {
			return err
		}
		d.Writes[i].Signature = request.Signature
	}
	return nil
}

// Signed tells whether the draft's key has signed every write as it now is.
func (d *Draft) Signed() bool {
	for i, w := range d.Writes {
		if !sig.Verify(d.Key, d.Request(i).AppendMessage(nil, d.Ledger), w.Signature) {
			return false
		}
	}
	return true
}
