package receipt

import (
	"encoding/json"
	"errors"
	"fmt"

	"tidewater.example/tidewater/entry"
)

const (
	// MaxFileSize bounds the file of a receipt or a proof. It holds some thousands of changes of node set.
	MaxFileSize = 16 << 20
	// MaxAnchorSize bounds the file of an anchor, which always holds the whole lineage.
	MaxAnchorSize = 256 << 20

	// lineageRoom leaves space in a receipt for the largest entry, path and certificate.
	lineageRoom = MaxFileSize - 256<<10
	// keptLinks fit that room with the largest sets. An anchor serves for that many changes after it.
	keptLinks = 256
)

// ErrMalformed means that a file does not have the form of a receipt, an anchor or a proof, or
// that a receipt's entry does not have the form of its kind.
var ErrMalformed = errors.New("malformed file")

// ErrOtherKind is the ErrMalformed of a file that does not claim to be what was asked for. It may be sound, so this is no verdict on it.
var ErrOtherKind = fmt.Errorf("%w", ErrMalformed)

const (
	receiptFormat     = "tidewater receipt v1"
	anchorFormat      = "tidewater anchor v1"
	consistencyFormat = "tidewater consistency v1"
	orderFormat       = "tidewater recovery order v1"
	genesisFormat     = "a genesis" // which names no format
)

// The fields of each file, without the methods that would make the JSON encoder recurse.
type (
	receiptFields     Receipt
	anchorFields      Anchor
	consistencyFields Consistency
)

type receiptFile struct {
	Format string `json:"format"`
	*receiptFields
}

type anchorFile struct {
	Format string `json:"format"`
	*anchorFields
}

type consistencyFile struct {
	Format string `json:"format"`
	*consistencyFields
}

// MarshalJSON encodes the receipt as its file holds it, so that it can be cut out of a larger reply.
func (r Receipt) MarshalJSON() ([]byte, error) { return json.Marshal(r.file()) }

func (r Receipt) file() receiptFile {
	r.Lineage = r.Lineage.ForReceipt()
	return receiptFile{receiptFormat, (*receiptFields)(&r)}
}

// ForReceipt returns the lineage as a receipt's file holds it: whole if that fits, and otherwise its last links.
func (l Lineage) ForReceipt() Lineage {
	if len(l.Links) <= keptLinks {
		return l
	}
	if len(marshal([]Lineage{l})) <= lineageRoom { // indented as deeply as in a receipt
		return l
	}
	cut := len(l.Links) - keptLinks
	l.Omitted, l.Links = l.Omitted+uint64(cut), l.Links[cut:]
	return l
}

// MarshalJSON encodes the anchor as its file holds it.
func (a Anchor) MarshalJSON() ([]byte, error) {
	return json.Marshal(anchorFile{anchorFormat, (*anchorFields)(&a)})
}

// MarshalJSON encodes the proof as its file holds it.
func (c Consistency) MarshalJSON() ([]byte, error) {
	return json.Marshal(consistencyFile{consistencyFormat, (*consistencyFields)(&c)})
}

// Marshal returns the receipt's file.
func (r *Receipt) Marshal() []byte { return marshal(r.file()) }

// Marshal returns the anchor's file.
func (a *Anchor) Marshal() []byte { return marshal(a) }

// Marshal returns the proof's file.
func (c *Consistency) Marshal() []byte { return marshal(c) }

func marshal(v any) []byte {
	b, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		panic(fmt.Sprintf("encoding %T: %v", v, err))
	}
	return append(b, '\n')
}

// Parse reads a receipt's file. It verifies nothing.
func Parse(file []byte) (*Receipt, error) {
	r := new(Receipt)
	if err := decode(file, receiptFormat, &receiptFile{receiptFields: (*receiptFields)(r)}); err != nil {
		return nil, err
	}
	return r, nil
}

// ParseAnchor reads an anchor's file, or takes the anchor from a receipt's. It verifies nothing.
func ParseAnchor(file []byte) (*Anchor, error) {
	if formatOf(file) == receiptFormat {
		r, err := Parse(file)
		if err != nil {
			return nil, err
		}
		return r.Anchor(), nil
	}
	a := new(Anchor)
	if err := decode(file, anchorFormat, &anchorFile{anchorFields: (*anchorFields)(a)}); err != nil {
		return nil, err
	}
	return a, nil
}

// ParseConsistency reads a consistency proof's file. It verifies nothing.
func ParseConsistency(file []byte) (*Consistency, error) {
	c := new(Consistency)
	if err := decode(file, consistencyFormat, &consistencyFile{consistencyFields: (*consistencyFields)(c)}); err != nil {
		return nil, err
	}
	return c, nil
}

// formatOf returns the format that a file names, or "" if it names none or is not JSON.
func formatOf(file []byte) string {
	var head struct {
		Format  string
		Charter *struct{}
	}
	if len(file) <= MaxAnchorSize {
		_ = json.Unmarshal(entry.FileText(file), &head) // decode says what is wrong
	}
	if head.Format == "" && head.Charter != nil {
		return genesisFormat
	}
	return head.Format
}

func decode(file []byte, want string, into any) error {
	limit := MaxFileSize
	if want == anchorFormat || want == orderFormat {
		limit = MaxAnchorSize
	}
	return DecodeFile(file, want, limit, into)
}

// DecodeFile reads a file of evidence strictly. It looks at the format first, so that a file of another kind or release is named as such.
func DecodeFile(file []byte, want string, limit int, into any) error {
	if len(file) > limit {
		return fmt.Errorf("%w: it is larger than %d MiB", ErrMalformed, limit>>20)
	}
	format := formatOf(file)
	if format == genesisFormat {
		return fmt.Errorf("%w: it is a genesis, not a %q: are two files swapped?", ErrOtherKind, want)
	}
	if format == "" || format == want {
		if err := entry.UnmarshalStrict(entry.FileText(file), into); err != nil && format == "" && json.Valid(entry.FileText(file)) {
			return fmt.Errorf("%w: %w", ErrOtherKind, err)
		} else if err != nil {
			return fmt.Errorf("%w: %w", ErrMalformed, err)
		}
	}
	if format != want {
		return fmt.Errorf("%w: its format is %.40q, not %q", ErrOtherKind, format, want)
	}
	return nil
}
