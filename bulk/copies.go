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
	bySize := map[int64][]string{}
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(r.Path, name)); err == nil {
			bySize[info.Size()] = append(bySize[info.Size()], name)
		}
	}
	byContent, copies := map[document.Checksum][]string{}, map[string]error{}
	for _, names := range bySize {
		if len(names) == 1 {
			continue
		}
		var read []string
		unread := map[string]error{}
		for _, name := range names { // A file at fault is reported in its turn.
			file, err := r.document(filepath.Join(r.Path, name), document.ReadToCheck)
			if _, failed := errors.AsType[*fs.PathError](err); failed {
				unread[name] = err
			} else if err == nil && file.Number == "" {
				byContent[file.Checksum], read = append(byContent[file.Checksum], name), append(read, name)
			}
		}
		for original, err := range unread {
			for _, name := range read {
				if strings.Contains(stem(name), stem(original)) {
					copies[name] = fmt.Errorf("%q may be a copy of a file that cannot be read: %w", name, err)
				}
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

func isCopy(name, other string) error {
	return fmt.Errorf("%q has the same content as %q, and one document is one bill: move the copy away", name, other)
}

// stem is a file's name less its extension.
func stem(path string) string { return strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)) }
