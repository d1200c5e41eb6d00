package feed

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestARotationWhileAFeedStartsIsNoticed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "events")
	out, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	target := Aim(out)
	if runtime.GOOS == "linux" { // Elsewhere only a removal may show.
		err = os.Rename(path, path+".1")
	} else {
		err = os.Remove(path)
	}
	output, unready := new(Reader).Output(target, nil)
	if err := errors.Join(err, unready); err != nil {
		t.Fatal(err)
	}
	if err := output.Settle(); !errors.Is(err, ErrRotated) {
		t.Errorf("got %v", err)
	}
}
