package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestReadbackGivesAnyPartOfAFile(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{0, 100, 3 * PageBytes, 5*PageBytes + 7} {
		data := make([]byte, size)
		for i := range data {
			data[i] = byte(random.Uint32())
		}
		file, err := vfs.Default.Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if err := WriteAt(file, data, 0); err != nil { // and not synced
			t.Fatal(err)
		}
		r := Readback{FS: vfs.Default, Ahead: 6000}
		for range 200 {
			offset, b := random.IntN(size+2*PageBytes), make([]byte, 1+random.IntN(1<<random.IntN(15)))
			err := r.Read("file", file, b, int64(offset))
			if end := offset + len(b); end > size && !errors.Is(err, io.EOF) || end <= size && (err != nil || !bytes.Equal(b, data[offset:end])) {
				t.Fatalf("%d bytes at %d of %d: %v", len(b), offset, size, err)
			}
		}
	}
}
