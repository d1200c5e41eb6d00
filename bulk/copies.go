package bulk

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/tidewater/document"
)

// copiesAmong finds the files that would be further bills of one document, and gives for each another file with
// its content. No list has every program's name for a copy, but each adds to the original's. So the original is
// the file whose name is part of all the others'. If there is none, nothing tells which number is meant.
func (r *reader) copiesAmong(names []string) map[string]string {
	bySize := map[int64][]string{}
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(r.Path, name)); err == nil {
			bySize[info.Size()] = append(bySize[info.Size()], name)
		}
	}
	byContent, copies := map[document.Checksum][]string{}, map[string]string{}
	for _, names := range bySize {
		if len(names) == 1 {
			continue
		}
		var unread, read []string
		for _, name := range names {
			if file, err := r.document(filepath.Join(r.Path, name)); err != nil {
				unread = append(unread, name) // it is reported in its turn, and may be the original of any other
			} else if file.Number == "" {
				byContent[file.Checksum], read = append(byContent[file.Checksum], name), append(read, name)
			}
		}
		for _, name := range read {
			if i := slices.IndexFunc(unread, func(original string) bool { return strings.Contains(stem(name), stem(original)) }); i >= 0 {
				copies[name] = unread[i]
			}
		}
	}
	for _, same := range byContent {
		original := slices.MinFunc(same, func(a, b string) int { return cmp.Compare(len(stem(a)), len(stem(b))) })
		stranger := slices.IndexFunc(same, func(name string) bool { return !strings.Contains(stem(name), stem(original)) })
		for _, name := range same {
			if stem(name) != stem(original) {
				copies[name] = original
			} else if stranger >= 0 {
				copies[name] = same[stranger]
			}
		}
	}
	return copies
}

// stem is a file's name less its extension.
func stem(path string) string { return strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)) }
