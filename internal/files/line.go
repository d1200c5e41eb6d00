package files

import (
	"bytes"
	"os"
)

// maxUnended is the most that UnendedLine reads.
const maxUnended = 64 << 10

// UnendedLine returns what follows the last line break of a file, as a kill or a full disk leaves it, but at most the last 64 KiB.
// The file may be open only for writing. A pipe or a terminal has no such line.
func UnendedLine(f *os.File) ([]byte, error) {
	info, err := f.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil, err
	}
	readable, err := os.Open(f.Name())
	if err != nil {
		return nil, err
	}
	defer readable.Close()
	var last [1]byte
	if _, err := readable.ReadAt(last[:], info.Size()-1); err != nil || last[0] == '\n' {
		return nil, err
	}
	end := make([]byte, min(info.Size(), maxUnended))
	_, err = readable.ReadAt(end, info.Size()-int64(len(end)))
	return end[bytes.LastIndexByte(end, '\n')+1:], err
}
