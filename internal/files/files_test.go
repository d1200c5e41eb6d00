package files

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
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
	if err := errors.Join(os.Remove(file), Replace(link, []byte("new"), 0o600)); !errors.Is(err, ErrNotPlain) {
		t.Errorf("a link whose file is away gave %v", err)
	}
}

func readName(t *testing.T, content string) (string, error) {
	path := filepath.Join(t.TempDir(), "edited.json")
	var got struct{ Name string }
	err := errors.Join(os.WriteFile(path, []byte(content), 0o600), ReadJSON(path, &got))
	return got.Name, err
}

func TestReadJSONTakesAFileSavedOnWindows(t *testing.T) {
	const text = "{\r\n\"Name\": \"n1\"}\r\n"
	utf16 := "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00" // as Windows PowerShell redirects output
	for _, content := range []string{"\ufeff" + text, utf16} {
		if name, err := readName(t, content); err != nil || name != "n1" {
			t.Errorf("%q gave %q, %v", content, name, err)
		}
	}
}

func TestReadJSONNamesTheLineOfASlip(t *testing.T) {
	for _, content := range []string{"{\n\n\"Name\": 1\n}", "{\n\n\"name\": \"n1\"\n}", "{\n\n// note\n}", "{\n\n"} {
		if _, err := readName(t, content); err == nil || !strings.Contains(err.Error(), "edited.json: line 3: ") {
			t.Errorf("%q gave %v", content, err)
		}
	}
}

func TestAFileThatReadsBackOtherwiseIsAnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tile")
	if err := WriteChecked(path, []byte("entries")); err != nil {
		t.Fatal(err)
	}
	f, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	for _, written := range []string{"entrie", "entries!", "Entries"} {
		if err := readBack(f, []byte(written)); !errors.Is(err, syscall.EIO) {
			t.Errorf("for %q it gave %v", written, err)
		}
	}
}
