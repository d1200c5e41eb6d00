package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

// seen is a file of a folder, as it was when the folder was opened.
type seen struct {
	name     string
	err      error
	number   string // its own, if it has one
	checksum document.Checksum
	isJSON   bool
}

// objectionsAmong compares the files of a folder, and says which must not take a number from their names, and why.
func (r *reader) objectionsAmong(names []string) map[string]error {
	files := make([]seen, len(names))
	for i, name := range names { // A file at fault is reported in its turn.
		file, err := r.document(filepath.Join(r.Path, name), document.ReadToCheck)
		if files[i] = (seen{name: name, err: err}); err == nil {
			files[i].number, files[i].checksum, files[i].isJSON = file.Number, file.Checksum, file.JSON
		}
	}
	objections := r.rivalsAmong(files)
	maps.Copy(objections, r.copiesAmong(files))
	return objections
}

// rivalsAmong finds the files whose names give a number that other content has too, as A1.md5 and A1.pdf do. No list has
// every ending of a by-product, so nothing tells which is the bill. A file at fault counts, since it may be the one.
func (r *reader) rivalsAmong(files []seen) map[string]error {
	byNumber, rivals := map[string][]seen{}, map[string]error{}
	for _, file := range files {
		number, err := trade.NormalizeNumber(cmp.Or(file.number, stem(file.name)))
		if err == nil && (file.number != "" || r.numbersByName(file.name)) {
			byNumber[number] = append(byNumber[number], file)
		}
	}
	for number, group := range byNumber {
		for _, file := range group {
			if file.number != "" {
				continue
			}
			if i := slices.IndexFunc(group, func(other seen) bool { return other.checksum != file.checksum }); i >= 0 {
				rivals[file.name] = fmt.Errorf("%q and %q would both be bill %s: move away the one that is not the bill", file.name, group[i].name, number)
			}
		}
	}
	return rivals
}

// copiesAmong finds the files that would be further bills of one document, and says for each which other file has
// its content. No list has every program's name for a copy, but each adds to the original's. So the original is
// the file whose name is part of all the others'. If there is none, nothing tells which number is meant.
func (r *reader) copiesAmong(files []seen) map[string]error {
	byContent, copies := map[document.Checksum][]string{}, map[string]error{}
	read, unread := map[string]bool{}, map[string]error{}
	for _, file := range files {
		if _, failed := errors.AsType[*fs.PathError](file.err); failed {
			unread[file.name] = file.err
		} else if file.err == nil && file.number == "" {
			byContent[file.checksum], read[file.name] = append(byContent[file.checksum], file.name), file.isJSON
		}
	}
	for original, err := range unread {
		for name, isJSON := range read {
			// JSON of any size can be the same document.
			if strings.Contains(stem(name), stem(original)) && (isJSON || r.sameSize(name, original)) {
				copies[name] = fmt.Errorf("%q may be a copy of a file that cannot be read: %w", name, err)
			}
		}
	}
	for _, same := range byContent {
		original := slices.MinFunc(same, func(a, b string) int { return cmp.Compare(len(stem(a)), len(stem(b))) })
		stranger := slices.IndexFunc(same, func(name string) bool { return !strings.Contains(stem(name), stem(original)) })
		for _, name := range same {
			if stem(name) != stem(original) {
				copies[name] = isCopy(name, original)
			} else if stranger >= 0 {
				copies[name] = isCopy(name, same[stranger])
			}
		}
	}
	return copies
}

func (r *reader) sameSize(name, other string) bool {
	a, errA := os.Stat(filepath.Join(r.Path, name))
	b, errB := os.Stat(filepath.Join(r.Path, other))
	return errA == nil && errB == nil && a.Size() == b.Size()
}

func isCopy(name, other string) error {
	return fmt.Errorf("%q has the same content as %q, and one document is one bill: move the copy away", name, other)
}

// stem is a file's name less its extension.
func stem(path string) string { return strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)) }
