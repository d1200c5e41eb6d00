package canonical

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// Sum returns the SHA-256 of the canonical form of the value that begins at an offset of the text.
func (t *Text) Sum(offset int) [sha256.Size]byte {
	hash := sha256.New()
	w := writer{Text: t, out: bufio.NewWriterSize(hash, 1024)}
	w.value(offset)
	_ = w.out.Flush() // a hash takes every write
	return [sha256.Size]byte(hash.Sum(nil))
}

// writer is the second pass. The first has checked the text, so nothing here can fail.
type writer struct {
	*Text
	out     *bufio.Writer
	scratch jsontext.Value
}

// value writes the value that comes next after an offset, and returns where it ends.
func (w *writer) value(at int) int {
	at = w.skipSpace(at)
	switch w.text[at] {
	case '{':
		if i, found := slices.BinarySearchFunc(w.unsorted, uint32(at), func(o object, at uint32) int { return cmp.Compare(o.start, at) }); found {
			return w.reordered(w.unsorted[i])
		}
		return w.inOrder(at)
	case '[':
		return w.inOrder(at)
	case '"':
		end := w.endOfString(at)
		w.scalar(w.text[at:end], bytes.IndexByte(w.text[at:end], '\\') < 0)
		return end
	}
	end := at
	for end < len(w.text) && w.text[end] > ' ' && w.text[end] != ',' && w.text[end] != ']' && w.text[end] != '}' {
		end++
	}
	w.scalar(w.text[at:end], w.text[at] > '9' || isPlain(w.text[at:end])) // a letter begins true, false or null
	return end
}

func (w *writer) scalar(text []byte, isCanonical bool) {
	if !isCanonical {
		w.scratch = append(w.scratch[:0], text...)
		if err := w.scratch.Canonicalize(); err != nil {
			panic(err)
		}
		text = w.scratch
	}
	_, _ = w.out.Write(text)
}

func (w *writer) mark(c byte) { _ = w.out.WriteByte(c) }

func (w *writer) inOrder(at int) int {
	w.mark(w.text[at])
	for at++; ; {
		switch at = w.skipSpace(at); w.text[at] {
		case ']', '}':
			w.mark(w.text[at])
			return at + 1
		case ',', ':':
			w.mark(w.text[at])
			at++
		default:
			at = w.value(at)
		}
	}
}

func (w *writer) reordered(o object) int {
	before := byte('{')
	for _, key := range w.order[o.first:o.last] {
		w.mark(before)
		colon := w.skipSpace(w.value(int(key)))
		w.mark(':')
		w.value(colon + 1)
		before = ','
	}
	w.mark('}')
	return int(o.end)
}

func (t *Text) skipSpace(at int) int {
	for t.text[at] <= ' ' {
		at++
	}
	return at
}

func (t *Text) endOfString(at int) int {
	for at++; t.text[at] != '"'; at++ {
		if t.text[at] == '\\' {
			at++
		}
	}
	return at + 1
}
