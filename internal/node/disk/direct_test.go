package disk

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Direct writes and those through the page cache alternate, and a reader must see the last of either.
func TestOverwriterAgreesWithPlainWrites(t *testing.T) {
	file, err := vfs.Default.Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	o := NewOverwriter(vfs.Default)
	defer o.Close()
	random, want := rand.New(rand.NewPCG(1, 2)), make([]byte, 4*maxDirectBytes)
	if err := Overwrite(file, want, 0); err != nil {
		t.Fatal(err)
	}
	for i := range 100 {
		offset, size := random.IntN(8)*PageBytes, []int{PageBytes, 3 * PageBytes, 100, maxDirectBytes, 2 * maxDirectBytes}[random.IntN(5)]
		data := bytes.Repeat([]byte{byte(i + 1)}, size)
		copy(want[offset:], data)
		if err := o.Overwrite(file, data, int64(offset)); err != nil {
			t.Fatal(err)
		}
		if got, err := ReadAll(file); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("after %d bytes at %d the file differs: %v", size, offset, err)
		}
	}
}
