package platform

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/nodedir"
)

// Every node's files have the same names, so "cp -r" of another's ledger folder changes no folder at all.
func TestAReleasedLedgerThatWasOverwrittenInPlaceIsNotTrusted(t *testing.T) {
	stamp := Stamp{Start: 2, Sync: 7}
	record := []byte{counterFormat}
	for _, field := range []uint64{9, stamp.Start, stamp.Start, stamp.Sync} {
		record = binary.LittleEndian.AppendUint64(record, field)
	}
	for name, c := range map[string]struct {
		later   []string // the files that are written after the counter's last move, in order; 4.log is a new spare
		pause   time.Duration
		dated   bool // they get the dates of their originals
		swapped bool // another folder takes the ledger's place while the node runs
		trusted bool
	}{
		"killed while idle":        {trusted: true},
		"killed during a write":    {later: []string{"2.log"}, trusted: true},
		"stopped":                  {later: []string{"1.base", "2.base"}, trusted: true},
		"overwritten":              {later: []string{"1.base", "2.base", "2.log"}},
		"stopped under load":       {later: []string{"2.log", "1.base", "2.base"}, trusted: true},
		"stopped with a new spare": {later: []string{"2.log", "4.log", "1.base", "2.base"}, trusted: true},
		"a spare after the bases":  {later: []string{"1.base", "2.base", "4.log"}, trusted: true},
		"overwritten by name":      {later: []string{"1.base", "2.log", "2.base"}},
		"overwritten, logs first":  {later: []string{"2.log", "1.base", "2.base"}, pause: releasedLag},
		"overwritten with dates":   {later: []string{"2.log", "1.base", "2.base"}, dated: true},
		"swapped after the start":  {swapped: true},
	} {
		t.Run(name, func(t *testing.T) {
			home := &nodedir.Node{DataDir: t.TempDir(), Settings: nodedir.Settings{Name: owner.Node, Platform: t.TempDir()}}
			write := func(dir string, content []byte, names ...string) {
				if err := os.MkdirAll(dir, 0o700); err != nil {
					t.Fatal(err)
				}
				time.Sleep(20 * time.Millisecond) // file times are coarse
				for _, name := range names {
					if err := os.WriteFile(filepath.Join(dir, name), content, 0o600); err != nil {
						t.Fatal(err)
					}
				}
			}
			ledger := filepath.Join(home.DataDir, "ledger")
			write(home.DataDir, nil, "ledger-id")
			write(ledger, []byte("own"), "1.base", "2.base", "2.log", "3.log")
			ahead := time.Now().Add(time.Hour) // so that a pause of the test cannot make the folder look unused
			if err := os.Chtimes(filepath.Join(ledger, "3.log"), ahead, ahead); err != nil {
				t.Fatal(err)
			}
			write(home.Settings.Platform, disk.Seal(record, 0, 0), "n1.counter")
			time.Sleep(c.pause)
			for _, name := range c.later {
				content := []byte("later")
				if name == "4.log" {
					clear(content)
				}
				if write(ledger, content, name); c.dated {
					if err := os.Chtimes(filepath.Join(ledger, name), ahead, ahead); err != nil {
						t.Fatal(err)
					}
				}
			}

			counter, err := OpenNodeCounter(vfs.Default, owner.Ledger, home)
			if err != nil {
				t.Fatal(err)
			}
			defer counter.Close()
			if c.swapped {
				if err := os.Rename(ledger, ledger+".aside"); err != nil {
					t.Fatal(err)
				}
				write(ledger, []byte("another's"), "1.base", "2.base", "2.log")
			}
			if _, err := counter.Begin(); err != nil {
				t.Fatal(err)
			}
			if trusted := counter.Trusts(stamp); trusted != c.trusted || !counter.MayOwn(stamp) {
				t.Errorf("trusted: %v, may be its own: %v", trusted, counter.MayOwn(stamp))
			}
		})
	}
}
