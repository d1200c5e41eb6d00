package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/sig"
)

func readKey(path string) (sig.Signer, error) {
	key, err := sig.ReadKeyFile(path)
	if err != nil {
		return nil, err
	}
	return key, nil
}

// keepKey stores a key, unless it is the program's own signer, which the program passes in each time.
func keepKey(path string, key sig.Signer) error {
	private, ok := key.(*sig.PrivateKey)
	if !ok {
		return nil
	}
	stored, err := ensureKey(path, private)
	if err == nil && stored.Public() != key.Public() {
		return fmt.Errorf("%s holds another key", path)
	}
	return err
}

// ensureKey returns the key that a file holds, after storing this one there if it holds none. An empty file
// is what a crash leaves of a key that was never used.
func ensureKey(path string, key *sig.PrivateKey) (sig.Signer, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	if stored, err := readKey(path); !errors.Is(err, fs.ErrNotExist) {
		return stored, err
	}
	if err := files.WriteKey(path, key); err != nil {
		return nil, err
	}
	return key, files.SyncDir(filepath.Dir(path))
}
