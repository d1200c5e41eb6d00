package main

import (
	"archive/tar"
	"bytes"
	"cmp"
	"encoding/pem"
	"errors"
	"io/fs"
	"path"
	"time"

	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// layer is a tar archive in the making. It keeps the first error.
type layer struct {
	*tar.Writer
	made    time.Time
	folders map[string]bool
	err     error
}

// pack returns the image's only layer.
func pack(build fs.FS, made time.Time) ([]byte, error) {
	var archive bytes.Buffer
	l := layer{Writer: tar.NewWriter(&archive), made: made, folders: map[string]bool{".": true}}
	l.folder("tmp", 0o1777)
	l.file(authorities, 0o644, roots())
	l.copy(build, "tidewater", program, 0o755)
	l.copy(build, "LICENSE", path.Join(licences, "LICENSE"), 0o644)
	err := fs.WalkDir(build, "licences", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			l.copy(build, name, path.Join(licences, name), 0o644)
		}
		return err
	})
	err = errors.Join(err, l.err, l.Close())
	return archive.Bytes(), err
}

// roots returns Mozilla's certificate authorities, less those that are trusted only under conditions which a PEM file cannot state.
func roots() (file []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			file = append(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return file
}

func (l *layer) copy(from fs.FS, source, name string, mode int64) {
	content, err := fs.ReadFile(from, source)
	l.err = cmp.Or(l.err, err)
	l.file(name, mode, content)
}

func (l *layer) file(name string, mode int64, content []byte) {
	l.folder(path.Dir(name), 0o755)
	l.err = cmp.Or(l.err, l.WriteHeader(&tar.Header{Name: name, Mode: mode, Size: int64(len(content)), ModTime: l.made}))
	_, err := l.Write(content)
	l.err = cmp.Or(l.err, err)
}

func (l *layer) folder(name string, mode int64) {
	if !l.folders[name] {
		l.folder(path.Dir(name), 0o755)
		l.folders[name], l.err = true, cmp.Or(l.err, l.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: name + "/", Mode: mode, ModTime: l.made}))
	}
}
