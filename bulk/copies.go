package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/tidewater/document"
)

// copiesAmong finds the files that would be further bills of one document, and says for each which other file has
// its content. No list has every program's name for a copy, but each adds to the original's. So the original is
// the file whose name is part of all the others'. If there is none, nothing tells which number is meant.
func (r *reader) copiesAmong(names []string) map[string]error {
	byContent, copies := map[document.Checksum][]string{}, map[string]error{}
	read, unread := map[string]bool{}, map[string]error{}
	for _, name := range names { // A file at fault is reported in its turn.
		file, err := r.document(filepath.Join(r.Path, name), document.ReadToCheck)
		if _, failed := errors.AsType[*fs.PathError](err); failed {
			unread[name] = err
		} else if err == nil && file.Number == "" {
			byContent[file.Checksum], read[name] = append(byContent[file.Checksum], name), file.JSON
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
