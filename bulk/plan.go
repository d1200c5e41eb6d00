package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/files"
)

// Plan is how to make a manifest of a folder.
type Plan struct {
	Folder string
	// Pattern, such as *.pdf, picks the files. Each that is no DCSA transport document takes its name, less the extension, as
	// its number. With no pattern, only DCSA transport documents are picked.
	Pattern  string
	Defaults Terms
	Progress Progress
}

// ErrPattern means that a pattern does not pick one kind of file. Checksums, signatures and half-done uploads lie beside
// documents under the same name, with endings that no list holds, so the caller names the ending of the documents.
var ErrPattern = errors.New("a pattern is for the names in one folder, and spells out their ending, as in *.pdf")

// Write writes a new manifest, and returns the folder's files in order. Each that is not Skipped has a line, also if it
// is at fault: its note then says why, and an issue refuses the line until that is mended. Write asks no node.
func (p Plan) Write(manifest string) ([]*Item, error) {
	if err := checkPattern(p.Pattern); err != nil {
		return nil, err
	}
	if _, err := os.Lstat(manifest); err == nil { // It may hold somebody's edits, or be a document.
		return nil, &fs.PathError{Op: "create", Path: manifest, Err: fs.ErrExist}
	}
	way, err := wayFrom(filepath.Dir(manifest), p.Folder)
	if err != nil {
		return nil, err
	}
	r := newReader(Source{Path: p.Folder, Progress: p.Progress})
	places, err := r.filesOfFolder(p.Pattern, func(item *Item, path string) error { return p.read(r, item, path) })
	if err != nil {
		return nil, err
	}
	read, err := r.readAll(places)
	if err != nil {
		return nil, err
	}
	items := slices.Collect(read)
	var rows []row
	for _, item := range items {
		if !item.Skipped {
			rows = append(rows, p.rowOf(item, filepath.ToSlash(filepath.Join(way, item.Place))))
		}
	}
	switch text := formatTable(rows); {
	case len(rows) == 0:
		return items, fmt.Errorf("%s: %w", p.Folder, ErrNoDocuments)
	case len(rows) > MaxManifestLines || len(text) > MaxManifestSize:
		return nil, fmt.Errorf("%s has more than a manifest's limit of %d bills or %d MiB: split it", p.Folder, MaxManifestLines, MaxManifestSize>>20)
	default:
		return items, files.Replace(manifest, text, 0o600)
	}
}

// ErrNoDocuments means that every file was skipped.
var ErrNoDocuments = errors.New("it holds no DCSA transport document, and no file that a pattern picks")

func checkPattern(pattern string) error {
	_, err := filepath.Match(pattern, "")
	ending := filepath.Ext(pattern)
	if pattern != "" && (err != nil || len(ending) < 2 || strings.ContainsAny(ending, `*?[]\`) || strings.Contains(pattern, "/")) {
		return fmt.Errorf("%.80q: %w", pattern, ErrPattern)
	}
	return nil
}

// wayFrom returns the relative path from one folder to another.
func wayFrom(from, to string) (string, error) {
	from, err := realPath(from)
	if err != nil {
		return "", err
	}
	if to, err = realPath(to); err != nil {
		return "", err
	}
	if way, err := filepath.Rel(from, to); err == nil {
		return way, nil
	}
	return to, nil // on another drive
}

// plainName is a name that is a number and nothing else. What programs add to the name of a copy nearly always has a space,
// a bracket or a dot. Any other number can be typed into the manifest.
var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]*$`)

func (p Plan) read(r *reader, item *Item, path string) (err error) {
	terms, name := p.Defaults, item.Place
	if p.Pattern == "" {
		if item.Bill.File, err = r.offered(item, path); item.Skipped || err == nil && !item.Bill.File.DCSA && !mayBeMended(item.Bill.File) {
			item.seen = nil
			return skip(item)
		}
	} else {
		item.Bill.File, item.seen, err = r.document(path)
	}
	file := item.Bill.File
	if p.Pattern != "" && (file == nil || !file.DCSA) && plainName.MatchString(stem(name)) {
		terms.Number, item.Bill.Number = stem(name), stem(name)
	}
	if err != nil {
		return err
	}
	item.checksum = file.Checksum
	terms.Blank = terms.Blank && againstBlank(file) == nil
	switch err = item.complete(file, terms, byDefault); { // Even a line that fails needs its number, to stop a rival.
	case !fitsManifest(name):
		return fmt.Errorf("a manifest cannot hold the name %q: rename the file", name)
	case p.Pattern != "" && errors.Is(err, client.ErrNoNumber):
		return errors.New("the name holds more than letters, digits, - and _, as a copy's does: delete the line, or type its number")
	}
	return err
}

func fitsManifest(name string) bool {
	return utf8.ValidString(name) && name == strings.TrimSpace(name) && !strings.ContainsFunc(name, unicode.IsControl)
}

// mayBeMended tells whether JSON that is no DCSA transport document may be meant as one, and must not be left out unnoticed.
func mayBeMended(file *document.Document) bool {
	return file.Number != "" && !errors.Is(file.Unfit, document.ErrOtherMessage)
}

// rowOf spells out an item's terms, as far as they are known, so that the issue needs no flag.
func (p Plan) rowOf(item *Item, path string) (cells row) {
	bill := item.Bill
	if !item.mayBeSaved() { // The title is then the caller's, or nobody's.
		title := p.Defaults
		bill.Holder, bill.Endorsee, bill.Straight = cmp.Or(bill.Holder, title.Holder), cmp.Or(title.Consignee, title.Endorsee), !title.Consignee.IsZero()
		bill.Blank = title.Blank && bill.File != nil && againstBlank(bill.File) == nil
	}
	cells[numberColumn], cells[holderColumn] = bill.Number, bill.Holder.String()
	if fitsManifest(item.Place) {
		cells[fileColumn] = strings.ToValidUTF8(path, "\ufffd")
	}
	switch {
	case bill.Blank:
		cells[blankColumn] = yes
	case bill.Straight:
		cells[consigneeColumn] = bill.Endorsee.String()
	default:
		cells[endorseeColumn] = bill.Endorsee.String()
	}
	if item.checksum != noChecksum {
		cells[checksumColumn] = item.checksum.String()
	}
	if item.Err != nil {
		cells[noteColumn] = strings.ToValidUTF8(item.Err.Error(), "\ufffd")
	}
	return cells
}
