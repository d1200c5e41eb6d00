package rowcache

import (
	"fmt"
	"os"
	"regexp"
	"testing"
	"unsafe"
)

// In huge pages a doubling would lock its shard for milliseconds, and a small store would take all the memory.
func TestTheCacheRefusesHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has none")
	}
	c := newCache(t, 8<<20)
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	at := uintptr(unsafe.Pointer(&c.memory[0]))
	for _, m := range regexp.MustCompile(`(?ms)^([0-9a-f]+-[0-9a-f]+) .*?^VmFlags:(.*?)$`).FindAllSubmatch(mappings, -1) {
		var from, to uintptr
		if _, err := fmt.Sscanf(string(m[1]), "%x-%x", &from, &to); err == nil && from <= at && at < to && regexp.MustCompile(`\bnh\b`).Match(m[2]) {
			return
		}
	}
	t.Error("its memory is not marked so")
}
