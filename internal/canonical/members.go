package canonical

import (
	"iter"

	"github.com/go-json-experiment/json/jsontext"
)

// Span is a JSON value, and where it begins in a larger text. The zero Span is a value that is absent.
type Span struct {
	Offset int
	Value  jsontext.Value
}

// Members yields the names and values of an object, and copies no value. It yields nothing for any
// other value, and stops at a slip in the syntax.
func (s Span) Members() iter.Seq2[string, Span] {
	return func(yield func(string, Span) bool) {
		if s.Value.Kind() != '{' {
			return
		}
		decoder := newDecoder(s.Value)
		_, err := decoder.ReadToken()
		for err == nil && decoder.PeekKind() == '"' {
			token, err := decoder.ReadToken()
			if err != nil {
				return
			}
			name := token.String()
			value, err := decoder.ReadValue()
			end := int(decoder.InputOffset())
			if start := end - len(value); err != nil || !yield(name, Span{s.Offset + start, s.Value[start:end:end]}) {
				return
			}
		}
	}
}

// Member returns an object's first value of a name.
func (s Span) Member(name string) Span {
	for each, value := range s.Members() {
		if each == name {
			return value
		}
	}
	return Span{}
}

// Items yields the values of an array, as Members does those of an object.
func (s Span) Items() iter.Seq[Span] {
	return func(yield func(Span) bool) {
		if s.Value.Kind() != '[' {
			return
		}
		decoder := newDecoder(s.Value)
		_, err := decoder.ReadToken()
		for err == nil && decoder.PeekKind() != ']' {
			value, err := decoder.ReadValue()
			end := int(decoder.InputOffset())
			if start := end - len(value); err != nil || !yield(Span{s.Offset + start, s.Value[start:end:end]}) {
				return
			}
		}
	}
}
