package disk

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// No sync follows a direct write, and no test can cut a real disk's power. So this asks the kernel.
func TestADirectWriteIsDurableByItself(t *testing.T) {
	file, err := vfs.Default.Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	o := NewOverwriter(vfs.Default)
	defer o.Close()
	if err := o.Overwrite(file, make([]byte, PageBytes), 0); err != nil {
		t.Fatal(err)
	}
	if o.direct == nil {
		t.Skip("the file system has no direct writes")
	}
	if flags, err := unix.FcntlInt(o.direct.Fd(), unix.F_GETFL, 0); err != nil || flags&unix.O_DSYNC == 0 {
		t.Fatalf("the file's flags are %#x, without O_DSYNC: %v", flags, err)
	}
}

func TestAFailedDirectWriteNamesTheFile(t *testing.T) {
	file, err := vfs.Default.Create(filepath.Join(t.TempDir(), "1.log"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	o := NewOverwriter(vfs.Default)
	defer o.Close()
	if err := o.Overwrite(file, make([]byte, PageBytes), -PageBytes); err == nil || !strings.Contains(err.Error(), "1.log") {
		t.Fatalf("the error is %v", err)
	}
}
