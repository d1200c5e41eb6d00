package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
)

// Supplements is a folder of small objects that have what packs cannot hold. Each is named by a position and its own hash,
// so that none of one history writes over that of another.
type Supplements string

const (
	// Tails have the last entries under a snapshot's certificate, and go by the snapshot's size.
	Tails Supplements = "tails"
	// Sequels have the entries that follow a pack, at least to the end of its last request, and go by the pack's end.
	Sequels Supplements = "sequels"
	// Outlines have the hashes of a lost range, and go by the start of its segment.
	Outlines Supplements = "outlines"

	supplementVersion  = 1
	maxSupplementBytes = 64 << 20
)

// ErrDamaged means that a supplement is not what its name says, or is of an unknown version.
var ErrDamaged = errors.New("it is damaged, or of a later release")

// Supplement is one of those objects.
type Supplement struct {
	Position uint64
	folder   Supplements
	hash     [sha256.Size]byte
	size     int64
}

// String returns its key.
func (s Supplement) String() string { return fmt.Sprintf("%s/%015d-%x", s.folder, s.Position, s.hash) }

// List returns the objects that have the names of supplements.
func (folder Supplements) List(ctx context.Context, from Source) (found []Supplement, err error) {
	objects, err := from.List(ctx, string(folder))
	for _, o := range objects {
		s, hash := Supplement{folder: folder, size: o.Size}, []byte(nil)
		if _, err := fmt.Sscanf(o.Name, "%d-%x", &s.Position, &hash); err != nil {
			continue
		} else if copy(s.hash[:], hash); s.String() == string(folder)+"/"+o.Name {
			found = append(found, s)
		}
	}
	return found, err
}

// Keep stores a supplement, unless the bucket has it sound.
func (folder Supplements) Keep(ctx context.Context, in *Bucket, position uint64, contents []byte) error {
	data := append([]byte{supplementVersion}, contents...)
	key, back := Supplement{Position: position, folder: folder, hash: sha256.Sum256(data)}.String(), make([]byte, len(data))
	if in.Read(ctx, key, back, 0) == nil && bytes.Equal(back, data) {
		return nil
	} else if err := in.Write(ctx, key, bytes.NewReader(data), int64(len(data))); err != nil {
		return err
	} else if err := in.Read(ctx, key, back, 0); err != nil || !bytes.Equal(back, data) {
		return fmt.Errorf("%s does not read back: %w", key, cmp.Or(err, ErrDamaged))
	}
	return nil
}

// Read returns the contents that Keep was given.
func (s Supplement) Read(ctx context.Context, from Source) ([]byte, error) {
	if 0 < s.size && s.size <= maxSupplementBytes {
		data := make([]byte, s.size)
		if err := Insist(ctx, from, s.String(), data, 0); err != nil {
			return nil, err
		} else if sha256.Sum256(data) == s.hash && data[0] == supplementVersion {
			return data[1:], nil
		}
	}
	return nil, fmt.Errorf("%v: %w", s, ErrDamaged)
}
