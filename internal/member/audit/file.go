package audit

import (
	"fmt"
	"io"
	"os"

	"tidewater.example/tidewater/receipt"
)

// SizeLimit returns how large the file of a T may be. Whatever is no receipt or proof may hold a whole lineage.
func SizeLimit[T any]() int {
	switch any((*T)(nil)).(type) {
	case *receipt.Receipt, *receipt.Consistency:
		return receipt.MaxFileSize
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
