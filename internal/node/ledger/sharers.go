package ledger

import (
	"errors"
	"io/fs"

	"tidewater.example/tidewater/internal/node/disk"
)

// sharersName is the file beside the base in which package offload notes the accounts of the other nodes' buckets.
const sharersName = "sharers"

func (a *archive) sharersPath() string { return a.fs.PathJoin(a.fs.PathDir(a.dir), sharersName) }

// Sharers returns what SaveSharers has last stored, if anything.
func (l *Ledger) Sharers() ([]byte, error) {
	sealed, err := disk.ReadFile(l.archive.fs, l.archive.sharersPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	note, sound := disk.Unseal(sealed, 0)
	if !sound {
		return nil, errDamaged
	}
	return note, nil
}

// SaveSharers stores a note durably. Only one goroutine at a time may call it.
func (l *Ledger) SaveSharers(note []byte) error {
	return disk.ReplaceFile(l.archive.fs, l.archive.sharersPath(), disk.Seal(note, 0, 0))
}
