package store

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Callers share one queue, with more reads than it holds, and some that the kernel refuses or cuts short.
func TestEachCallerGetsItsOwnPages(t *testing.T) {
	const pages = 200
	path, content := filepath.Join(t.TempDir(), "file"), make([]byte, pages*pageBytes)
	for i := range content {
		content[i] = byte(i / pageBytes)
	}
	must(t, os.WriteFile(path, content, 0o600))
	file, err := vfs.Default.Open(path)
	must(t, err)
	sound, refused := &tableFile{file: file, native: openNative(path, file.Fd())}, &tableFile{native: nativeFile{-1, -1}}
	defer sound.close()
	if theQueue() == nil || sound.native.readDirect(aligned(pageBytes), 0) != nil {
		t.Skip("this system has no direct, asynchronous reads")
	}
	var callers sync.WaitGroup
	for caller := range 8 {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(caller), 0))
			for range 10 {
				requests := make([]*request, 1+random.IntN(1<<random.IntN(10)))
				for i := range requests {
					if requests[i] = (&request{file: sound, page: random.IntN(pages + 5), into: aligned(pageBytes)}); random.IntN(20) == 0 {
						requests[i].file = refused
					}
				}
				readAsynchronously(requests)
				for _, r := range requests {
					if r.done != (r.file == sound && r.page < pages) || r.done && !bytes.Equal(r.into, content[r.page*pageBytes:][:pageBytes]) {
						t.Errorf("the read of page %d is done: %v, and begins with %d", r.page, r.done, r.into[0])
					}
				}
			}
		})
	}
	callers.Wait()
}
