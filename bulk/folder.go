package bulk

import (
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
)

// readFolder reads the DCSA transport documents of a folder. It refuses other JSON, and skips other files.
func (r *reader) readFolder() (iter.Seq[*Item], error) {
	if r.NumberFromName {
		return nil, ErrNeedsManifest
	}
	places, err := r.filesOfFolder("", func(item *Item, path string) error {
		file, err := r.offered(item, path)
		if file == nil {
			return err
		}
		if file.DCSA {
			return item.complete(file, r.Defaults, byDefault)
		}
		// An earlier release took any JSON that cites a number for that bill, so it may have a receipt.
		terms := r.Defaults
		terms.Number = file.Number
		if item.Err = item.complete(file, terms, byDefault); item.mayBeSaved() {
			item.object(notTransportDocument(file))
			return item.Err
		}
		return notTransportDocument(file)
	})
	if err != nil {
		return nil, err
	}
	return r.readAll(places)
}

// filesOfFolder returns a place for each file. As in a shell, one that is hidden is skipped, and so is one that does not match a pattern.
func (r *reader) filesOfFolder(pattern string, read func(item *Item, path string) error) (iter.Seq[origin], error) {
	entries, err := os.ReadDir(r.Path)
	return func(yield func(origin) bool) {
		for _, entry := range entries {
			name := entry.Name()
			path := filepath.Join(r.Path, name)
			p := origin{name, func(item *Item) error { return read(item, path) }, func() []string { return r.numbersOfFile(path, pattern != "") }, 0}
			if strings.HasPrefix(name, ".") || pattern != "" && !matches(pattern, name) {
				p.read = skip
			}
			if !entry.IsDir() && !yield(p) {
				return
			}
		}
	}, err
}

func skip(item *Item) error {
	item.Skipped = true
	return nil
}

// matches ignores case, since scanners write both A1.pdf and A2.PDF.
func matches(pattern, name string) bool {
	matched, _ := filepath.Match(strings.ToLower(pattern), strings.ToLower(name)) // the pattern has been checked
	return matched
}

// offered reads a file that may be a DCSA transport document. If it is not JSON at all, it skips the item and returns nil.
func (r *reader) offered(item *Item, path string) (file *document.Document, err error) {
	file, item.seen, err = r.document(path)
	_, unread := errors.AsType[*fs.PathError](err)
	if isOther := err == nil && !file.JSON || err != nil && !unread && !isNamedJSON(path) && len(r.numbersOfFile(path, false)) == 0; isOther {
		item.seen = nil
		return nil, skip(item)
	}
	return file, err
}

func isNamedJSON(path string) bool { return strings.EqualFold(filepath.Ext(path), ".json") }

// notTransportDocument says why a file supplies no number.
func notTransportDocument(file *document.Document) error {
	_, err := client.NewBill{File: file}.Complete()
	return err
}

// stem is a file's name less its extension.
func stem(path string) string { return strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)) }
