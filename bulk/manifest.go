package bulk

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

// readManifest reads the files that a manifest lists, and takes only those that still have their checksums.
func (r *reader) readManifest(from io.Reader) (iter.Seq[*Item], error) {
	text, err := io.ReadAll(io.LimitReader(from, MaxManifestSize+1))
	if err != nil {
		return nil, err
	}
	if len(text) > MaxManifestSize {
		return nil, fmt.Errorf("%s is larger than a manifest's limit of %d MiB: split it", r.Path, MaxManifestSize>>20)
	}
	lines, err := parseTable(text)
	if errors.Is(err, errNoHeader) {
		first, _, _ := bytes.Cut(text, []byte("\n"))
		return nil, fmt.Errorf("%s: line 1 is %.40q, and %w: a bulk issue takes JSON Lines, a folder, or a manifest in CSV", r.Path, first, err)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", r.Path, err)
	}
	folder, err := realPath(filepath.Dir(r.Path))
	if err != nil {
		return nil, err
	}
	return r.readAll(func(yield func(origin) bool) {
		for _, line := range lines {
			path := relativeTo(folder, line.row[fileColumn])
			read := func(item *Item) error { return r.readListed(item, line, path) }
			numbers := func() []string { return append(r.numbersOfFile(path, false), line.row[numberColumn]) }
			if !yield(origin{fmt.Sprint("line ", line.number), read, numbers, 0}) {
				return
			}
		}
	})
}

// realPath resolves links, so that ".." in a manifest means the same wherever it is read from.
func realPath(folder string) (string, error) {
	folder, err := filepath.Abs(folder)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(folder)
}

// relativeTo returns the path of a file that a line names.
func relativeTo(folder, file string) string {
	if filepath.IsAbs(file) {
		return file
	}
	return filepath.Join(folder, file)
}

func (r *reader) readListed(item *Item, line tableLine, path string) error {
	terms, title, err := line.terms(r.Defaults)
	item.Bill.Number, _ = trade.NormalizeNumber(terms.Number)
	name, listed := line.row[fileColumn], line.row[checksumColumn]
	var badChecksum, badVersion error
	item.checksum, badChecksum = parseChecksum(listed)
	if version := line.row[versionColumn]; version != "" {
		if item.Version, badVersion = strconv.ParseUint(version, 10, 64); badVersion != nil {
			badVersion = fmt.Errorf("the version %.80q is not a whole number", version)
		}
	}
	if name == "" {
		err = errors.New("the line names no file")
	}
	if err := cmp.Or(line.fault, err, badChecksum, badVersion); err != nil {
		return err
	}
	file, _, err := r.document(inItsSpelling(path))
	if err != nil {
		return err
	}
	if file.Checksum != item.checksum {
		return fmt.Errorf("%s has changed since it was listed, and its checksum is now %v: if it is whole and right, plan it again", name, file.Checksum)
	}
	return item.complete(file, terms, title)
}

// inItsSpelling finds a file whose name writes "é" in the other of Unicode's two ways, as it may after a stay on macOS.
// The checksum shows whether it is the one.
func inItsSpelling(path string) string {
	if composed, decomposed := norm.NFC.String(path), norm.NFD.String(path); composed != decomposed {
		for _, spelling := range [...]string{path, composed, decomposed} {
			if _, err := os.Stat(spelling); err == nil {
				return spelling
			}
		}
	}
	return path
}

func parseChecksum(text string) (document.Checksum, error) {
	switch sum, err := hex.DecodeString(text); {
	case text == "":
		return noChecksum, errors.New("the line has no checksum: once its file is whole and can be read, plan it again")
	case err != nil || len(sum) != len(noChecksum):
		return noChecksum, fmt.Errorf("the checksum %.80q is not 64 hexadecimal digits", text)
	default:
		return document.Checksum(sum), nil
	}
}

// terms returns a row's terms. An empty cell leaves its term to the defaults.
func (cells row) terms(defaults Terms) (t Terms, title titleSource, err error) {
	t = defaults
	if cells[consigneeColumn]+cells[endorseeColumn]+cells[blankColumn]+cells[straightColumn] != "" {
		t, title = defaults.withoutTitle(), byItsLine
	}
	t.Number = cells[numberColumn]
	return t, title, cmp.Or(
		cells.party(holderColumn, &t.Holder), cells.party(consigneeColumn, &t.Consignee), cells.party(endorseeColumn, &t.Endorsee),
		cells.flag(blankColumn, &t.Blank), cells.flag(straightColumn, &t.Straight))
}

func (cells row) party(column int, into *trade.Party) (err error) {
	if cells[column] == "" {
		return nil
	}
	if *into, err = trade.ParseParty(cells[column]); err != nil {
		return fmt.Errorf("the %s: %w", columnNames[column], err)
	}
	return nil
}

const yes = "yes"

func (cells row) flag(column int, into *bool) error {
	switch strings.ToLower(cells[column]) {
	case yes, "true":
		*into = true
	case "", "no", "false":
	default:
		return fmt.Errorf("%s is %.80q: write yes, or leave it empty", columnNames[column], cells[column])
	}
	return nil
}
