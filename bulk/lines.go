package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"strings"

	"github.com/go-json-experiment/json"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/canonical"
)

const wantsLines = "a bulk issue takes JSON Lines: one whole object on each line"

// lines are those of a file that are not empty.
type lines struct {
	*bufio.Scanner
	number int
}

func (l *lines) next() bool {
	for l.number++; l.Scan(); l.number++ {
		if len(bytes.TrimSpace(l.Bytes())) > 0 {
			return true
		}
	}
	return false
}

// MaxUnreadable is how many lines of JSON in a row may fail before the rest are left unread. So many mean
// that the file, or the call, is not what was meant.
const MaxUnreadable = 1000

func (r *reader) readLines(from io.Reader, isUTF16 bool) (iter.Seq[*Item], error) {
	l := lines{Scanner: bufio.NewScanner(from)}
	l.Buffer(nil, document.MaxSize)
	more := l.next()
	// An array, or an object that is laid out over many lines, is one mistake and not one a line.
	if first := bytes.TrimSpace(l.Bytes()); more && (first[0] != '{' || len(first) == 1) {
		return nil, fmt.Errorf("%s: line %d is %.40q, but %s", r.Path, l.number, first, wantsLines)
	}
	r.giveUpAfter = MaxUnreadable
	return r.readAll(func(yield func(origin) bool) {
		for ; more; more = l.next() {
			text := bytes.Clone(l.Bytes())
			read := func(item *Item) error {
				if isUTF16 && bytes.ContainsRune(text, '\ufffd') { // which the decoder puts for what it cannot read
					return errors.New("the UTF-16 text holds a lone surrogate, or U+FFFD: save the file as UTF-8")
				}
				return r.readLine(item, text)
			}
			if !yield(origin{fmt.Sprint("line ", l.number), read, func() []string { return r.numbersOfLine(text) }, int64(len(text))}) {
				return
			}
		}
		if err := l.Err(); err != nil {
			if errors.Is(err, bufio.ErrTooLong) {
				err = fmt.Errorf("the line is longer than the limit of %d MiB", document.MaxSize>>20)
			}
			yield(origin{name: fmt.Sprint("line ", l.number), read: func(*Item) error { return fmt.Errorf("nothing from here on could be read: %w", err) }})
		}
	})
}

// line is what a line says about its bill.
type line struct {
	Terms
	title    titleSource
	version  uint64
	file     string
	document canonical.Span
	isDCSA   bool   // the line is the document itself
	unknown  string // the first key that is none of these
}

// readLine takes a DCSA document, or a line that says where a document is. Either may say who gets the bill.
func (r *reader) readLine(item *Item, text []byte) error {
	text = bytes.TrimPrefix(text, []byte("\ufeff")) // where two files were joined
	file, err := document.ParseJSON(text)
	if errors.Is(err, document.ErrNotJSON) {
		err = fmt.Errorf("%w (%s)", err, wantsLines)
	}
	if err != nil {
		return errors.New(strings.Replace(err.Error(), "line 1: ", "", 1))
	}
	l, err := parseLine(text, r.Defaults)
	switch item.Version = l.version; {
	case err != nil:
		return err
	case l.isDCSA && (l.file != "" || l.document.Value != nil && file.Transport == nil):
		return errors.New(`the line is a DCSA document or request, and also has a "file" or "document": keep one, and give a bill's number as "number"`)
	case l.isDCSA:
		return l.complete(item, file)
	case l.file == "" && l.document.Value == nil:
		return errors.New(`the line has no "transportDocumentReference", "document" or "file"`)
	case l.unknown != "":
		return fmt.Errorf("the line has the unknown field %.80q", l.unknown)
	case l.file != "" && l.document.Value != nil:
		return errors.New(`a line has either a "file" or a "document"`)
	case l.file != "":
		if file, item.seen, err = r.document(r.beside(l.file)); err != nil {
			return err
		}
		if r.NumberFromName && file.Number == "" {
			l.Number = cmp.Or(l.Number, stem(l.file))
		}
		return l.complete(item, file)
	}
	if file, err = document.ParseJSON(l.document.Value); err != nil {
		return fmt.Errorf(`"document": %w`, err)
	}
	return l.complete(item, file)
}

// complete takes the number that any JSON cites. Unlike a file that lies in a folder, a line was written to be a bill.
func (l line) complete(item *Item, file *document.Document) error {
	l.Number = cmp.Or(l.Number, file.Number)
	return item.complete(file, l.Terms, l.title)
}

func (r *reader) beside(file string) string { return relativeTo(filepath.Dir(r.Path), file) }

// parseLine takes its keys in any case, since a "Holder" that was passed over would send the bill to the default.
func parseLine(text []byte, defaults Terms) (l line, err error) {
	l.Terms = defaults
	targets := map[string]any{
		"number": &l.Number, "holder": &l.Holder, "version": &l.version, "file": &l.file,
		"endorsee": &l.Endorsee, "consignee": &l.Consignee, "straight": &l.Straight, "blank": &l.Blank,
	}
	given := map[string]canonical.Span{}
	var names []string
	for name, value := range (canonical.Span{Value: text}).Members() {
		switch key := strings.ToLower(strings.TrimSpace(name)); {
		case name == "transportDocumentReference" || name == "issueTo":
			l.isDCSA = true
		case targets[key] == nil && key != "document":
			l.unknown = cmp.Or(l.unknown, name)
		case given[key].Value != nil:
			return l, fmt.Errorf("the line has %q twice", key)
		default:
			given[key], names = value, append(names, key)
		}
	}
	for _, key := range [...]string{"endorsee", "consignee", "straight", "blank"} {
		if given[key].Value != nil {
			l.Terms, l.title = defaults.withoutTitle(), byItsLine
		}
	}
	l.document = given["document"]
	for _, key := range names {
		if value := given[key].Value; key != "document" {
			err = cmp.Or(err, setField(key, value, targets[key]))
		}
	}
	return l, err
}

func setField(key string, value []byte, target any) error {
	if value[0] == '{' || value[0] == '[' {
		return fmt.Errorf("%q has the wrong JSON type", key)
	}
	meaning, failed := errors.AsType[*json.SemanticError](json.Unmarshal(value, target))
	switch {
	case !failed:
		return nil
	case meaning.Err == nil:
		return fmt.Errorf("%q is %.80s, which has the wrong JSON type", key, value)
	}
	return fmt.Errorf("%q is %.80s: %w", key, value, meaning.Err)
}
