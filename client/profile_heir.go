package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/tidewater/internal/files"
)

// ReadSaltSecret returns the salt secret in a member's profile. It needs none of the keys, which may be lost.
func ReadSaltSecret(dir, member string) ([]byte, error) {
	p, err := loadSettings(dir)
	switch {
	case err != nil:
		return nil, err
	case p.Name != member:
		return nil, fmt.Errorf("%s is a profile of %s, and not of %s", dir, p.Name, member)
	case len(p.SaltSecret) == 0:
		return nil, fmt.Errorf("%s holds no salt secret", p.path(settingsFile))
	}
	return p.SaltSecret, nil
}

// CopyDirectory tells one profile what another has learnt of the nodes, if anything. Without that a profile
// knows only the addresses in the genesis, which may all be dead. Its clients verify the copy.
func CopyDirectory(from, to string) error {
	body, err := os.ReadFile(filepath.Join(from, cacheFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return files.Replace(filepath.Join(to, cacheFile), body, 0o644)
}
