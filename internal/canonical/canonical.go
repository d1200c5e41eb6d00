// Package canonical hashes the RFC 8785 form of a JSON text without building that form.
//
// A library's canonicalizer keeps some hundreds of bytes for each key, so a large text can take gigabytes.
// Here a first pass checks the text and notes the order of each object's keys, in a few offsets a key. A
// second writes the form straight into the hash. Tests hold the result to two libraries'.
package canonical

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// MaxDepth is how deep objects and arrays may nest.
const MaxDepth = 200

// ErrTooDeep means that a text nests deeper than MaxDepth.
var ErrTooDeep = fmt.Errorf("objects and arrays are nested deeper than the limit of %d", MaxDepth)

// Text is a JSON text that has a canonical form.
type Text struct {
	text     []byte
	unsorted []object // the objects whose keys are written out of order, by start
	order    []uint32 // where their keys begin: each object's together, in canonical order
}

type object struct {
	start, end  uint32 // in text
	first, last uint32 // in order
}

// Fault is why a text has no canonical form, or one that another text could share.
type Fault struct {
	Offset int64
	error
}

// Unwrap returns the cause.
func (f *Fault) Unwrap() error { return f.error }

// Read checks a text of valid syntax, and of less than 4 GiB.
func Read(text []byte) (*Text, *Fault) {
	r := reader{Text: &Text{text: text}, decoder: newDecoder(text)}
	if err := r.value(); err != nil {
		if fault, ok := errors.AsType[*Fault](err); ok {
			return nil, fault
		}
		if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
			return nil, &Fault{syntax.ByteOffset, fmt.Errorf("the JSON has no RFC 8785 form: %w", syntax.Err)}
		}
		return nil, &Fault{r.decoder.InputOffset(), err}
	}
	slices.SortFunc(r.unsorted, func(a, b object) int { return cmp.Compare(a.start, b.start) })
	return r.Text, nil
}

// newDecoder lets a key be repeated, since it is the decoder's record of keys that takes the memory.
func newDecoder(text []byte) *jsontext.Decoder {
	return jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
}

// reader is the first pass. keys and names are stacks, for the objects that are open.
type reader struct {
	*Text
	decoder *jsontext.Decoder
	keys    []key
	names   []byte
}

type key struct {
	start    uint32 // in text
	from, to uint32 // in names
}

func (r *reader) value() error {
	kind := r.decoder.PeekKind()
	if kind != '{' && kind != '[' {
		scalar, err := r.decoder.ReadValue()
		if err == nil && kind == '0' && !isPlain(scalar) {
			err = checkNumber(string(scalar))
		}
		return err
	}
	if _, err := r.decoder.ReadToken(); err != nil {
		return err
	}
	if r.decoder.StackDepth() > MaxDepth {
		return ErrTooDeep
	}
	start, keys, names := r.offset()-1, len(r.keys), len(r.names)
	for next := r.decoder.PeekKind(); next != '}' && next != ']'; next = r.decoder.PeekKind() {
		if kind == '{' {
			if err := r.key(); err != nil {
				return err
			}
		}
		if err := r.value(); err != nil {
			return err
		}
	}
	if _, err := r.decoder.ReadToken(); err != nil {
		return err
	}
	err := r.sort(start, r.keys[keys:])
	r.keys, r.names = r.keys[:keys], r.names[:names]
	return err
}

func (r *reader) offset() uint32 { return uint32(r.decoder.InputOffset()) }

// key keeps a name in a form whose bytes sort as RFC 8785 sorts: by UTF-16 code units. That differs from
// UTF-8's order only in that U+E000 to U+FFFF, which begin with 0xEE or 0xEF, come last.
func (r *reader) key() error {
	quoted, err := r.decoder.ReadValue()
	if err != nil {
		return err
	}
	from := len(r.names)
	if r.names, err = jsontext.AppendUnquote(r.names, quoted); err != nil {
		return err
	}
	for i := from; i < len(r.names); i++ {
		if r.names[i]|1 == 0xEF {
			r.names[i] |= 0xF0
		}
	}
	r.keys = append(r.keys, key{r.offset() - uint32(len(quoted)), uint32(from), uint32(len(r.names))})
	return nil
}

// sort notes the order of the object that has just ended, and refuses a repeated key.
func (r *reader) sort(start uint32, keys []key) error {
	byName := func(a, b key) int { return bytes.Compare(r.names[a.from:a.to], r.names[b.from:b.to]) }
	if !slices.IsSortedFunc(keys, byName) {
		slices.SortFunc(keys, byName)
		r.unsorted = append(r.unsorted, object{start, r.offset(), uint32(len(r.order)), uint32(len(r.order) + len(keys))})
		r.order = slices.Grow(r.order, len(keys))
		for _, k := range keys {
			r.order = append(r.order, k.start)
		}
	}
	for i := 1; i < len(keys); i++ {
		if byName(keys[i-1], keys[i]) == 0 {
			at := int(max(keys[i-1].start, keys[i].start))
			name, _ := jsontext.AppendUnquote(nil, r.text[at:r.endOfString(at)]) // key has read it
			return &Fault{int64(at), fmt.Errorf("duplicate key %.80q: readers would differ on which value counts, so keep only one", name)}
		}
	}
	return nil
}
