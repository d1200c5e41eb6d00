package sealing

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"tidewater.example/tidewater/trade"
)

// Field says what a token hides.
type Field string

// The fields.
const (
	Customer  Field = "customer"
	Drawing   Field = "drawing"
	Reference Field = "reference"
)

// Limits on what a sealed document hides, in bytes. Their tokens fit where the clear texts would be.
const (
	MaxCustomerLength  = 2 * padStep
	MaxDrawingLength   = 2 * padStep
	MaxReferenceLength = 4 * padStep
)

type alphabet interface {
	EncodeToString([]byte) string
	DecodeString(string) ([]byte, error)
}

func (f Field) alphabet() alphabet {
	if f == Drawing {
		return upperCase
	}
	return base64.RawURLEncoding
}

// ErrStandIn is why a StandIn cannot be hidden.
var ErrStandIn = errors.New("only stands for one that could not be read")

// Check says why a text cannot be hidden in a sealed document.
func (f Field) Check(text string) error {
	limit, valid := MaxReferenceLength, !strings.Contains(text, "\x00")
	switch f {
	case Customer:
		_, err := trade.ParseParty("member:" + text)
		limit, valid = MaxCustomerLength, err == nil
	case Drawing:
		normal, err := trade.NormalizeNumber(text)
		limit, valid = MaxDrawingLength, err == nil && normal == text
	}
	switch {
	case len(text) > limit:
		return fmt.Errorf("the %s %.80q has %d bytes, and in a sealed document the limit is %d", f, text, len(text), limit)
	case IsStandIn(text):
		return fmt.Errorf("the %s %s %w", f, text, ErrStandIn)
	case !valid:
		return fmt.Errorf("%q is no valid %s", text, f)
	}
	return nil
}

// Hide returns the token of a text. Equal texts give equal tokens, which voters compare. The empty text stays empty.
func (d *Document) Hide(f Field, text string) (string, error) {
	if text == "" {
		return "", nil
	} else if err := f.Check(text); err != nil {
		return "", err
	}
	return f.alphabet().EncodeToString(d.encrypt(string(f), pad(text))), nil
}

// Show opens a token. It takes only the one token that Hide gives for a text, or one customer could pass for two, and be paid twice.
func (d *Document) Show(f Field, token string) (string, error) {
	if token == "" {
		return "", nil
	}
	box, err := f.alphabet().DecodeString(token)
	if err != nil || f.alphabet().EncodeToString(box) != token {
		return "", ErrUnreadable
	}
	padded, authentic := d.decrypt(string(f), box)
	if text, ok := unpad(padded); authentic && ok && f.Check(text) == nil {
		return text, nil
	}
	return "", ErrUnreadable
}

var standIn = regexp.MustCompile(`^~S[A-Z2-7]{16}$`)

// StandIn returns what a reader is shown for a token that it cannot open. The token itself could be any text that its sender liked.
func StandIn(token string) string {
	hash := sha256.Sum256([]byte(token))
	return "~S" + upperCase.EncodeToString(hash[:10])
}

// IsStandIn tells whether a text has the form that StandIn gives. No token opens to such a text.
func IsStandIn(text string) bool { return strings.HasPrefix(text, "~S") && standIn.MatchString(text) }

// NoteFor returns the commitment of a note that grants the document's key to a member. The key that approves the note can so tell to whom.
func (d *Document) NoteFor(member string) trade.Commitment {
	return derive(d.tagKey[:], "note", member)
}

// UnsealedPrefix begins a reference that stays clear, and so is the same on the ledger whether or not its writer has the document's key.
const UnsealedPrefix = "unsealed:"

// IsUnsealed tells whether a reference stays clear. No token has a colon.
func IsUnsealed(ref string) bool { return strings.HasPrefix(ref, UnsealedPrefix) }

// BlindPayee returns a payee for a sealed bill whose key the writer lacks. Nobody can open it.
func BlindPayee(secret []byte, bill, customer string) string {
	sum := derive(secret, "blind payee", bill, customer)
	return base64.RawURLEncoding.EncodeToString(sum[:tagSize+padStep])
}
