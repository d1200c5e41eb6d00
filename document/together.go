package document

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/trade"
)

// A presentation may commit to several files. Each has its usual salt and commitment, and the entry commits to the list of those:
//
//	commitment = SHA-256("tidewater files v1" || 0x00 || the files' commitments, in ascending order)
//
// In place of one salt, the receipt holds each file's salt and commitment, in that order. So any one file can be checked without the
// others. A salt of zeros opens nothing, which lets a receipt be passed on for some files while the rest stay hidden.
// No list can pass for a single file, whose commitment is the hash of exactly 64 bytes.

// MaxFiles is how many files a presentation can commit to.
const MaxFiles = 100

const (
	filesTag = "tidewater files v1\x00"
	pairSize = 2 * sha256.Size // of a salt and a commitment
)

// ErrSeveral means that several files were given to an event that commits to one. A bill with two documents could be sold twice.
var ErrSeveral = errors.New("only a presentation or a replacement takes several files")

// Together returns the one document that stands for a presentation's files, in whatever order they come. That of one file is the file itself,
// and that of none is nil.
func Together(files ...*Document) (*Document, error) {
	switch {
	case len(files) == 0:
		return nil, nil
	case len(files) > MaxFiles:
		return nil, fmt.Errorf("a presentation has at most %d files, not %d", MaxFiles, len(files))
	}
	for i, file := range files {
		if file == nil || file.Parts != nil {
			return nil, fmt.Errorf("file %d is missing, or stands for several", i+1)
		}
		if first := slices.IndexFunc(files, func(f *Document) bool { return f.Checksum == file.Checksum }); first < i {
			return nil, fmt.Errorf("files %d and %d are the same document", first+1, i+1)
		}
	}
	if len(files) == 1 {
		return files[0], nil
	}
	var checksums [][]byte
	for _, file := range files {
		checksums = append(checksums, file.Checksum[:])
	}
	slices.SortFunc(checksums, bytes.Compare)
	return &Document{Checksum: sha256.Sum256(append([]byte(filesTag), slices.Concat(checksums...)...)), Parts: slices.Clone(files)}, nil
}

func (d *Document) commitParts(secret []byte, id string) (trade.Commitment, []byte) {
	var pairs [][]byte
	for _, part := range d.Parts {
		commitment, salt := part.Commit(secret, id)
		pairs = append(pairs, append(salt, commitment[:]...))
	}
	slices.SortFunc(pairs, func(a, b []byte) int { return bytes.Compare(a[sha256.Size:], b[sha256.Size:]) })
	salts := slices.Concat(pairs...)
	return commitmentToList(salts), salts
}

func commitmentToList(salts []byte) trade.Commitment {
	list := []byte(filesTag)
	for pair := range slices.Chunk(salts, pairSize) {
		list = append(list, pair[sha256.Size:]...)
	}
	return sha256.Sum256(list)
}

// FilesIn returns the number of files that a receipt's salt is for, or 0 if it is no salt. That is proved once a file matches.
func FilesIn(salt []byte) int {
	if len(salt) == sha256.Size {
		return 1
	}
	if count := len(salt) / pairSize; len(salt)%pairSize == 0 && count > 1 && count <= MaxFiles {
		return count
	}
	return 0
}

// Files returns the Parts, or else the document alone.
func (d *Document) Files() []*Document {
	if d.Parts != nil {
		return d.Parts
	}
	return []*Document{d}
}

func (d *Document) isOpenedBy(pair []byte) bool {
	return d.commitment(pair[:sha256.Size]) == trade.Commitment(pair[sha256.Size:])
}

// matchAmong requires that each of the document's files is among those of a presentation.
func (d *Document) matchAmong(commitment trade.Commitment, salts []byte) error {
	if commitmentToList(salts) != commitment {
		return fmt.Errorf("%w: the receipt's salt has changed", ErrMismatch)
	}
	pairs := slices.Collect(slices.Chunk(salts, pairSize))
	for i, file := range d.Files() {
		if slices.ContainsFunc(pairs, file.isOpenedBy) {
			continue
		}
		which := "it"
		if d.Parts != nil {
			which = fmt.Sprint("file ", i+1)
		}
		if slices.ContainsFunc(pairs, func(pair []byte) bool { return bytes.Equal(pair[:sha256.Size], noSalt[:]) }) {
			return fmt.Errorf("%w, since this receipt opens only some of the presentation's %d files, and %s is none of those: ask for the whole receipt", ErrNotCompared, len(pairs), which)
		}
		return fmt.Errorf("%w: %s is none of the presentation's %d files, or has changed (its checksum is %v)", ErrMismatch, which, len(pairs), file.Checksum)
	}
	return nil
}

var noSalt [sha256.Size]byte

// OwnSalt returns a receipt's salt with only what opens this document, so that whoever gets it can test no guess at a presentation's other files.
func (d *Document) OwnSalt(salt []byte) []byte {
	if salt = slices.Clone(salt); FilesIn(salt) > 1 {
		for pair := range slices.Chunk(salt, pairSize) {
			if !slices.ContainsFunc(d.Files(), func(file *Document) bool { return file.isOpenedBy(pair) }) {
				copy(pair, noSalt[:])
			}
		}
	}
	return salt
}
