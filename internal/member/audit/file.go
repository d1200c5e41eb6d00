package audit

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/receipt"
)

// SizeLimit returns how large the file of a T may be. Whatever is no receipt or proof may hold a whole lineage.
func SizeLimit[T any]() int {
	switch any((*T)(nil)).(type) {
	case *receipt.Receipt, *receipt.Consistency:
		return receipt.MaxFileSize
	case *dossier.Dossier:
		return dossier.MaxFileSize
	}
	return receipt.MaxAnchorSize
}

// ReadFile reads a receipt, anchor or proof with the given parser.
func ReadFile[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	file, err := readFile(path, SizeLimit[T]())
	if err != nil {
		return nil, err
	}
	parsed, err := parse(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// readFile reads a file that someone else made, and that should hold at most limit bytes.
func readFile(path string, limit int) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() || info.Size() > int64(limit) {
		return nil, fmt.Errorf("%s is not a file of at most %d bytes", path, limit)
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	content := make([]byte, info.Size())
	_, err = io.ReadFull(f, content)
	return content, err
}

// JSONFilesUnder returns the paths of what may be receipts in a folder, and in those below it.
func JSONFilesUnder(dir string) ([]string, error) { return jsonFilesUnder(dir, map[string]bool{}) }

// jsonFilesUnder follows links, and goes into each folder once. A link that leads nowhere is an error, since it may
// stand for a folder of receipts.
func jsonFilesUnder(dir string, seen map[string]bool) (paths []string, err error) {
	place, err := filepath.Abs(dir)
	if err == nil {
		place, err = filepath.EvalSymlinks(place)
	}
	if err != nil || seen[place] {
		return nil, err
	}
	seen[place] = true
	all, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, file := range all {
		path, isDir := filepath.Join(dir, file.Name()), file.IsDir()
		if file.Type() == fs.ModeSymlink {
			target, err := os.Stat(path)
			if err != nil {
				return nil, err
			}
			isDir = target.IsDir()
		}
		if isDir {
			more, err := jsonFilesUnder(path, seen)
			if err != nil {
				return nil, err
			}
			paths = append(paths, more...)
		} else if strings.EqualFold(filepath.Ext(path), ".json") && !isAppleDouble(path) {
			paths = append(paths, path)
		}
	}
	return paths, nil
}

// isAppleDouble tells whether a file is the ._NAME in which macOS keeps another's attributes on a foreign volume.
// The name is not enough, since a bill's number may begin so.
func isAppleDouble(path string) bool {
	if !strings.HasPrefix(filepath.Base(path), "._") {
		return false
	}
	is, err := ReadFile(path, func(content []byte) (*bool, error) {
		return new(bytes.HasPrefix(content, []byte("\x00\x05\x16\x07"))), nil // RFC 1740
	})
	return err == nil && *is
}
