package ledger

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
)

// The time is in every frame and in the base, so the loss of any one file keeps it, with or without the flag for damage.
func TestATimeThatWasHeardOutlivesDamageToAnyFile(t *testing.T) {
	const heard = 1_800_000_000_000
	memory := vfs.NewCrashableMem()
	d := newDriver(t, 5, memory, Tiny())
	d.SetHeard(heard)
	d.grow(70)
	d.reopen()
	d.grow(76)
	damageEachFile(t, memory, harms(1<<20), func(fs vfs.FS, _ string) error {
		for range 2 {
			l, err := Open(fs, folder, Tiny())
			must(t, err)
			if must(t, l.Close()); l.Heard() != heard {
				return fmt.Errorf("the time is %d", l.Heard())
			}
		}
		return nil
	})
}

func TestAHardStateHasOneEncoding(t *testing.T) {
	for tail, want := range map[string]*hardState{
		"\x00": {}, "\x01": {damaged: true}, // as every release has written them
		"\x02\x07": {heard: 7}, "\x03\x07": {heard: 7, damaged: true},
		"\x02": nil, "\x02\x00": nil, "\x04": nil,
	} {
		data := append(make([]byte, 4), tail...)
		r := entry.NewReader(data)
		got, err := readHardState(&r), r.Finish("hard state")
		if (err == nil) != (want != nil) || want != nil && (got != *want || !bytes.Equal(got.append(nil), data)) {
			t.Errorf("%q gives %+v, %v", tail, got, err)
		}
	}
}
