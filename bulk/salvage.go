package bulk

import (
	"bytes"
	"io"
	"os"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tidewater.example/tidewater/document"
)

// This file finds the numbers that a document at fault may have once it is mended, so that no other takes them.

// numbersOfLine returns those in a line, and in the files that it names.
func (r *reader) numbersOfLine(text []byte) []string {
	found := salvage(bytes.NewReader(text))
	numbers := append(found.own, found.given...)
	for _, file := range found.files {
		numbers = append(numbers, r.numbersOfFile(r.beside(file), r.NumberFromName && len(found.given) == 0)...)
	}
	return numbers
}

// numbersOfFile returns those in a file, or else its name if that may count.
func (r *reader) numbersOfFile(path string, byName bool) (numbers []string) {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		defer r.files.take(info.Size())()
		if file, err := os.Open(path); err == nil {
			defer file.Close()
			numbers = salvage(io.LimitReader(file, document.MaxSize)).own
		}
	}
	if len(numbers) == 0 && byName {
		return []string{stem(path)}
	}
	return numbers
}

// salvaged is what a JSON object says of its number. A key may be there twice.
type salvaged struct {
	own          []string // as a DCSA document or issuance request
	given, files []string // as a line
}

// salvage reads as far as the text is JSON, in whatever encoding, and whether or not it has a canonical form.
func salvage(text io.Reader) (s salvaged) {
	decoder := jsontext.NewDecoder(transform.NewReader(text, unicode.BOMOverride(transform.Nop)),
		jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	for {
		token, err := decoder.ReadToken()
		depth := decoder.StackDepth()
		if err != nil || depth == 0 {
			return s
		}
		if _, length := decoder.StackIndex(depth); depth > 2 || token.Kind() != '"' && token.Kind() != '0' || length%2 == 1 {
			continue
		}
		value := token.String()
		switch strings.ToLower(strings.Join(strings.Fields(string(decoder.StackPointer())), "")) {
		case "/transportdocumentreference", "/document/transportdocumentreference":
			s.own = append(s.own, value)
		case "/number":
			s.given = append(s.given, value)
		case "/file":
			s.files = append(s.files, value)
		}
	}
}
