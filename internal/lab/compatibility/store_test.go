package compatibility

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"flag"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/version"
)

var store = flag.Bool("store", false, "add this release's ledger to testdata")

func TestStore(t *testing.T) {
	if !*store {
		t.Skip("only with -store")
	}
	path := filepath.Join("testdata", version.Code+".tar.gz")
	if _, err := os.Stat(path); err == nil {
		t.Fatalf("%s exists, and what a release has written stays as it is", path)
	}
	folder := t.TempDir()
	check(t, os.CopyFS(filepath.Join(folder, "samples"), os.DirFS("../../../samples")))
	story := exec.Command("bash", must(filepath.Abs("testdata/story.sh")))
	story.Dir, story.Stdout, story.Stderr = folder, t.Output(), t.Output()
	story.Env = append(os.Environ(), "PATH="+filepath.Dir(localnettest.Binary(t))+":"+os.Getenv("PATH"))
	check(t, story.Run())
	check(t, os.WriteFile(path, pack(t, os.DirFS(filepath.Join(folder, "stored"))), 0o644))
}

// pack keeps only names and contents.
func pack(t *testing.T, folder fs.FS) []byte {
	var packed bytes.Buffer
	zipped := must(gzip.NewWriterLevel(&packed, gzip.BestCompression))
	archive := tar.NewWriter(zipped)
	check(t, fs.WalkDir(folder, ".", func(name string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		content := must(fs.ReadFile(folder, name))
		check(t, archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(content)), Mode: 0o600}))
		_, err = archive.Write(content)
		return err
	}))
	check(t, errors.Join(archive.Close(), zipped.Close()))
	return packed.Bytes()
}

// unpack returns a new folder, since opening a node's data changes it.
func unpack(t *testing.T, path string) string {
	folder := must(os.OpenRoot(t.TempDir()))
	defer folder.Close()
	archive := tar.NewReader(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(path))))))
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return folder.Name()
		}
		check(t, err)
		check(t, folder.MkdirAll(filepath.Dir(header.Name), 0o700))
		check(t, folder.WriteFile(header.Name, must(io.ReadAll(archive)), 0o600))
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
