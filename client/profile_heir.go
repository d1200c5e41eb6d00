package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/installed"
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

// CopyDirectory tells one profile what another has learnt of the nodes, and gives it any recovery order and seeds. Without that a profile
// knows only the addresses in the genesis, which may all be dead. Its clients verify the copy.
func CopyDirectory(from, to string) error {
	return errors.Join(inherit(from, to, installed.File), inherit(from, to, cacheFile), inheritSeeds(from, to))
}

// inherit copies a file from one profile to another, if the first has it.
func inherit(from, to, name string) error {
	if from == "" {
		return nil
	}
	body, err := os.ReadFile(filepath.Join(from, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return files.Replace(filepath.Join(to, name), body, 0o644)
}
