package disk

import (
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PageBytes is the unit in which a disk loses data, and in which the system reads and writes it.
const PageBytes = 4096

// SetAsideSuffix ends the name of a file that could not be opened, and has made way for a new one.
const SetAsideSuffix = ".unreadable"

// needsCleaning is Linux's EUCLEAN, with which ext4 and XFS report their own damaged structures.
const needsCleaning = syscall.Errno(117)

// Unreadable tells whether an error means that the medium has lost the data, as with a bad sector or
// a checksum of the file system that fails. That is damage, as wrong bytes are. Other errors, such as a
// lack of descriptors or memory, say nothing about the data.
func Unreadable(err error) bool {
	return slices.ContainsFunc([]error{syscall.EIO, syscall.EBADMSG, syscall.EILSEQ, needsCleaning}, func(medium error) bool {
		return errors.Is(err, medium)
	})
}

// ReadAround returns an open file's contents, with zeros for the pages that the medium has lost, and
// the offsets of those pages. It is for files in which a checksum covers every byte that matters.
func ReadAround(file vfs.File) (data []byte, lost []int64, err error) {
	if data, err = ReadAll(file); !Unreadable(err) || len(data) == 0 {
		return data, nil, err
	}
	for offset := 0; offset < len(data); offset += PageBytes {
		page := data[offset:min(offset+PageBytes, len(data))]
		if n, err := file.ReadAt(page, int64(offset)); Unreadable(err) {
			clear(page)
			lost = append(lost, int64(offset))
		} else if n < len(page) {
			return nil, nil, err
		}
	}
	return data, lost, nil
}

// WriteAt writes data at an offset, even into a page that the medium has lost. The system must read a
// page to change part of it, so such a page is written whole, with zeros for the rest.
func WriteAt(file vfs.File, data []byte, offset int64) error {
	_, failure := file.WriteAt(data, offset)
	if !Unreadable(failure) {
		return failure
	}
	before := offset % PageBytes
	pages := make([]byte, (before+int64(len(data))+PageBytes-1)/PageBytes*PageBytes)
	explained := false
	for at := 0; at < len(pages); at += PageBytes {
		page := pages[at : at+PageBytes]
		if _, err := file.ReadAt(page, offset-before+int64(at)); Unreadable(err) {
			clear(page)
			explained = true
		} else if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	if !explained {
		return failure
	}
	copy(pages[before:], data)
	_, err := file.WriteAt(pages, offset-before)
	return err
}

// OpenOrRenew opens or creates a file. One that the medium has lost as a whole is made anew.
func OpenOrRenew(fs vfs.FS, path string) (file vfs.File, err error) {
	if file, err = fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); Unreadable(err) {
		if err = fs.Rename(path, path+SetAsideSuffix); err == nil {
			file, err = fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		}
	}
	return file, err
}

// OpenAround is OpenOrRenew, and returns the file's contents as ReadAround does. They are durable,
// even if the last process died between a write and its sync.
func OpenAround(fs vfs.FS, path string) (file vfs.File, data []byte, lost []int64, err error) {
	if file, err = OpenOrRenew(fs, path); err != nil {
		return nil, nil, nil, err
	}
	data, lost, err = ReadAround(file)
	if err = errors.Join(err, file.SyncData()); err != nil {
		return nil, nil, nil, errors.Join(err, file.Close())
	}
	return file, data, lost, nil
}
