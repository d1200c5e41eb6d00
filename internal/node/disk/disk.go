// Package disk has the few durable file operations that the node's stores share.
package disk

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of data, mixed with a number that says where the data belongs. So
// bytes that are intact but misplaced fail too. It is never 0, so zeroed space never passes.
func Checksum(place uint64, data []byte) uint32 {
	const spread = 0x9e3779b97f4a7c15
	return max(1, crc32.Update(uint32((place+1)*spread>>32), castagnoli, data))
}

// WrongBit returns the one bit of so many bytes, or of their Checksum, that would explain why the stored checksum is not the
// computed one. It counts from the lowest bit of the checksum, which it takes to precede the bytes. Any other damage passes for such a
// bit once in some 100,000 times for each page, so the caller must check the result in another way.
func WrongBit(stored, computed uint32, length int) (bit int, found bool) {
	// A CRC is linear, so a bit changes it in a way that depends only on the bit's distance from the end.
	difference := stored ^ computed
	if bits.OnesCount32(difference) == 1 {
		return bits.TrailingZeros32(difference), true
	}
	for bit, change := 8*(ChecksumBytes+length)-1, uint32(crc32.Castagnoli); bit >= 8*ChecksumBytes; bit-- {
		if change == difference {
			return bit, true
		}
		change = change>>1 ^ (change&1)*crc32.Castagnoli
	}
	return 0, false
}

// ChecksumBytes is what Seal adds.
const ChecksumBytes = 4

// Seal appends the checksum of b[from:].
func Seal(b []byte, from int, place uint64) []byte {
	return binary.LittleEndian.AppendUint32(b, Checksum(place, b[from:]))
}

// Unseal returns what precedes the checksum, and whether it is intact.
func Unseal(b []byte, place uint64) ([]byte, bool) {
	end := len(b) - ChecksumBytes
	if end < 0 || binary.LittleEndian.Uint32(b[end:]) != Checksum(place, b[:end]) {
		return nil, false
	}
	return b[:end:end], true
}

// SyncDir makes the names in a folder durable.
func SyncDir(fs vfs.FS, dir string) error {
	folder, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// MakeDir durably creates a folder and its parents.
func MakeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if parent == dir {
		return nil
	}
	if _, err := fs.Stat(parent); errors.Is(err, os.ErrNotExist) {
		if err := MakeDir(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// ReadFile returns a file's contents.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadAll(file)
}

// ReadAll returns an open file's contents.
func ReadAll(file vfs.File) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(io.NewSectionReader(file, 0, info.Size()), data)
	return data, err
}

// Overwrite writes data at an offset and syncs it. On space that has been written before, that costs
// no change of the file system's metadata.
func Overwrite(file vfs.File, data []byte, offset int64) error {
	if err := WriteAt(file, data, offset); err != nil {
		return err
	}
	return file.SyncData()
}

// ReplaceFile durably gives a file new contents. A crash leaves either the old or the new.
func ReplaceFile(fs vfs.FS, path string, data []byte) error {
	temp := path + ".new"
	file, err := fs.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(Overwrite(file, data, 0), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temp, path); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}
