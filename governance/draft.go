package governance

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// DraftLifetime is how long a draft has for its way to an offline key and back.
const DraftLifetime = 7 * 24 * time.Hour

// DraftFormat names the form of a draft's file.
const DraftFormat = "tidewater draft v1"

// Draft is one act of governance as a file, which is signed where the governance key is and submitted from elsewhere.
// The machine that prepares it need not be honest: the file holds no description, and Describe derives one from the very
// bytes that are signed.
type Draft struct {
	Format    string        `json:"format"`
	Ledger    entry.ID      `json:"ledger"`
	Member    string        `json:"member"`
	KeyNumber uint32        `json:"key_number"`
	Key       sig.PublicKey `json:"key"`
	Expiry    entry.Time    `json:"expiry"`
	// Writes ends with the act. Before a proposal come the proofs of its cards. Each is a request of its own.
	Writes []DraftWrite `json:"writes"`
	// Subject is the proposal that a vote or a withdrawal names by its hash.
	Subject *Subject `json:"subject,omitempty"`
}

// DraftWrite is a write's body, and its signature once it has one.
type DraftWrite struct {
	Body      []byte        `json:"body"`
	Signature sig.Signature `json:"signature,omitzero"`
}

// Subject is all that a proposal's hash covers, but for the ledger.
type Subject struct {
	Proposer string `json:"proposer"`
	Ref      string `json:"ref"`
	Motion   Motion `json:"motion"`
}

// ParseDraft reads a draft's file, and refuses one that Describe cannot account for.
func ParseDraft(file []byte) (*Draft, error) {
	d := new(Draft)
	if err := UnmarshalFile(entry.FileText(file), d); err != nil {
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
		if i < len(d.Writes)-1 && w.Op != OpProveCard {
			return nil, errors.New("the draft holds more than one act")
		}
		more, err := d.describe(w)
		if err != nil {
			return nil, err
		}
		lines = append(lines, more...)
	}
	if slices.ContainsFunc(lines, func(line string) bool { return !isPlainText(line) }) {
		return nil, errors.New("the draft holds control characters, which could hide what it does")
	}
	return lines, nil
}

func (d *Draft) describe(w entry.Write) ([]string, error) {
	payload, err := parsePayload(w)
	if err != nil {
		return nil, err
	}
	say := sentences{Describe(w)}
	var named merkle.Hash
	switch payload := payload.(type) {
	case *ballot:
		named = payload.Proposal
	case *withdrawal:
		named = payload.Proposal
	case *Motion:
		return append(say, payload.describeNote()...), nil
	default:
		return say, nil
	}
	s := d.Subject
	if s == nil || named != ProposalHash(d.Ledger, s.Proposer, s.Ref, s.Motion) || w.Document != ProposalID(named) {
		return nil, errors.New("the draft has been altered: the proposal that it shows is not the one that its signature would be for")
	}
	for _, step := range s.Motion.Action.Describe() {
		say.add("that proposal, by %s, is to %s", s.Proposer, step)
	}
	return append(say, s.Motion.describeNote()...), nil
}

func (m Motion) describeNote() []string {
	if m.Note == "" {
		return nil
	}
	return []string{fmt.Sprintf("the proposer's note, which binds nobody, is %q", m.Note)}
}

// Request returns the request of one write.
func (d *Draft) Request(index int) *entry.Request {
	w := d.Writes[index]
	return &entry.Request{Member: d.Member, Key: d.KeyNumber, Expiry: d.Expiry, Signature: w.Signature, Bodies: [][]byte{w.Body}}
}

// Sign signs every write, if the draft is for this ledger, member and key. now is by the signer's clock, and keeps
// the preparer from getting a signature that it could hold back for years.
func (d *Draft) Sign(ledger entry.ID, member string, key sig.Signer, now entry.Time) error {
	switch _, err := d.Describe(); {
	case err != nil:
		return err
	case d.Ledger != ledger:
		return fmt.Errorf("the draft is for another ledger, %v", d.Ledger)
	case d.Member != member || d.Key != key.Public():
		return fmt.Errorf("the draft is for governance key %s of %s, and this is key %s of %s", KeyText(d.Key), d.Member, KeyText(key.Public()), member)
	case now > d.Expiry || d.Expiry > now.Add(DraftLifetime+24*time.Hour):
		return fmt.Errorf("a draft lasts for 7 days, but this one ends at %v and this machine's clock says %v: prepare it again, or set the clock", d.Expiry, now)
	}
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
