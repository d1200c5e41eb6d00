package files

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestReplaceKeepsLinksAndPipes(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "folder")
	file, link, pipe := filepath.Join(dir, "file"), filepath.Join(dir, "link"), filepath.Join(dir, "pipe")
	err := errors.Join(
		MakeDir(dir), Replace(file, []byte("old"), 0o600), os.Symlink("file", link), syscall.Mkfifo(pipe, 0o600),
		Replace(link, []byte("new"), 0o600),
	)
	if err != nil {
		t.Fatal(err)
	}
	if content, err := ReadAtMost(file, 3); string(content) != "new" {
		t.Errorf("the link's target holds %q (%v)", content, err)
	}
	if Replace(pipe, []byte("new"), 0o600) == nil {
		t.Error("a pipe was replaced by a file")
	}
	if MakeDir(file) == nil {
		t.Error("a file passed for a folder")
	}
}

func TestReadJSONTakesAFileSavedOnWindows(t *testing.T) {
	path := filepath.Join(t.TempDir(), "edited.json")
	var got struct{ Name string }
	err := errors.Join(os.WriteFile(path, []byte("\ufeff{\r\n\"Name\": \"n1\"}\r\n"), 0o600), ReadJSON(path, &got))
	if err != nil || got.Name != "n1" {
		t.Fatal(got, err)
	}
}
