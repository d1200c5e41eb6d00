// Package files reads, replaces and locks the small files that people handle: settings, keys, cards, receipts and the
// genesis. They may be on a network share, or in the folder of a user whom root is helping.
//
// The node's stores use package disk instead, whose file system the tests can crash.
package files

import (
	"fmt"
	"io"
	"os"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// ReadAtMost reads a file, and refuses one that is too large without reading all of it.
func ReadAtMost(path string, limit int) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	content, err := io.ReadAll(io.LimitReader(f, int64(limit)+1))
	if len(content) > limit {
		return nil, fmt.Errorf("%s is larger than the limit of %d bytes", path, limit)
	}
	return content, err
}

// WriteJSON replaces a file that holds no secret.
func WriteJSON(path string, v any) error { return Replace(path, governance.MarshalFile(v), 0o644) }

// ReadJSON reads such a file, which Windows may have given a byte-order mark or saved as UTF-16. It refuses unknown fields.
func ReadJSON(path string, into any) error {
	text, err := ReadAtMost(path, governance.MaxFileSize)
	if err != nil {
		return err
	}
	if err := governance.UnmarshalFile(entry.FileText(text), into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
