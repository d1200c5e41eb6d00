package ledger

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/platform"
)

// withTail makes a log of committed frames, and then some that no base can stand in for.
func (d *driver) withTail() {
	d.grow(d.Size() + 30)
	for range 4 {
		d.add(2)
		must(d.t, d.write())
	}
}

func eachFile(t *testing.T, pattern string, harm func(path string) error) {
	t.Helper()
	paths, err := filepath.Glob(folder + "/" + pattern)
	must(t, err)
	for _, path := range paths {
		must(t, harm(path))
	}
}

func TestAReplacedLogOrBaseIsPutBack(t *testing.T) {
	effort.Medium(t)
	for _, stranger := range []string{"", "something else"} {
		for _, pattern := range []string{"*.log", "*.base", "[0-9].*"} {
			for _, writes := range []bool{false, true} {
				d, _, _ := twins(t, 0)
				d.withTail()
				eachFile(t, pattern, func(path string) error {
					return errors.Join(os.Remove(path), os.WriteFile(path, []byte(stranger), 0o600))
				})
				if writes { // a truncation, which erases frames before the loss is noticed
					d.truncate(d.Size() - 4)
					_ = d.write()
					d.synced = d.writing
				}
				if err := d.Inspect(); !errors.Is(err, disk.ErrRemoved) {
					t.Fatalf("%s: the inspection gives %v", pattern, err)
				}
				_ = d.Close()
				d.open()
				if err := differs(d.Ledger, d.synced); err != nil {
					t.Fatalf("%s replaced by %q, with a write %t: %v", pattern, stranger, writes, err)
				}
				if kept, _ := filepath.Glob(folder + "/*.replaced"); len(kept) > 0 != (stranger != "") {
					t.Fatalf("of %q, %v are kept", stranger, kept)
				}
				d.withTail()
				d.reopen()
				must(t, errors.Join(differs(d.Ledger, d.synced), d.Close()))
			}
		}
	}
}

func TestALogThatIsCutShortInPlaceIsWrittenAgain(t *testing.T) {
	for _, left := range []int64{0, 300} {
		for _, stopped := range []bool{false, true} {
			d, _, _ := twins(t, 0)
			d.withTail()
			eachFile(t, "[0-9].*", func(path string) error { return os.Truncate(path, left) })
			d.add(1)
			if must(t, d.write()); stopped {
				must(t, d.Close())
			} else {
				must(t, errors.Join(d.Inspect(), d.closeFiles()))
			}
			d.open()
			if err := differs(d.Ledger, d.synced); err != nil {
				t.Fatalf("with %d bytes left, stopped %t: %v", left, stopped, err)
			}
			must(t, d.Close())
		}
	}
}

func TestDecayOfTheLogAndTheBaseIsMendedWhileTheyAreOpen(t *testing.T) {
	for i := 0; ; i++ {
		d, fs := onCache(t, 1)
		if d.withTail(); i == len(d.log.frames) {
			return
		}
		place := d.log.frames[i].run
		fs.Rot(folder+"/"+place.file.name, place.offset+20)
		fs.Rot(folder+"/1.base", 20)
		fs.Rot(folder+"/2.base", 20)
		must(t, d.Inspect())
		d.cutPower(fs)
		if err := differs(d.Ledger, d.synced); err != nil {
			t.Fatalf("frame %d: %v", i, err)
		}
	}
}

// A frame that a truncation erases looks damaged to a check that runs beside it.
func TestACheckBesideWritesBringsNoDiscardedFrameBack(t *testing.T) {
	d, fs := onCache(t, 1)
	l, stop, stopped := d.Ledger, make(chan struct{}), make(chan error)
	go func() {
		for err := error(nil); ; err = errors.Join(err, l.Inspect()) {
			select {
			case <-stop:
				stopped <- err
				return
			default:
			}
		}
	}()
	for range 1500 {
		must(t, d.step())
	}
	close(stop)
	must(t, <-stopped)
	d.cutPower(fs)
	must(t, differs(d.Ledger, d.synced))
}

// logsAndBases returns what the logs and bases hold, by path.
func logsAndBases(t *testing.T) map[string]string {
	all := map[string]string{}
	for _, pattern := range []string{"*.log", "*.base"} {
		eachFile(t, pattern, func(path string) error {
			data, err := os.ReadFile(path)
			all[path] = string(data)
			return err
		})
	}
	return all
}

func TestFilesThatAreMissingAtOneStartCanBePutBack(t *testing.T) {
	for _, pattern := range []string{"*.log", "*.base"} {
		d, _, _ := twins(t, 0)
		d.withTail()
		must(t, d.Close())
		eachFile(t, pattern, func(path string) error { return os.Rename(path, path+".1") })
		l, err := Open(vfs.Default, folder, Tiny())
		if must(t, err); !l.Damaged() {
			t.Fatalf("without %s it is not damaged", pattern)
		}
		found := logsAndBases(t)
		if must(t, errors.Join(l.Inspect(), l.CheckLog())); !maps.Equal(found, logsAndBases(t)) {
			t.Errorf("without %s, a check has changed its files", pattern)
		}
		eachFile(t, pattern+".1", func(path string) error { return os.Rename(path, strings.TrimSuffix(path, ".1")) })
		_ = l.Inspect() // It may find its own files replaced.
		_ = l.Close()
		d.open()
		if err := differs(d.Ledger, d.synced); err != nil || d.Damaged() {
			t.Errorf("with %s back, damaged is %t: %v", pattern, d.Damaged(), err)
		}
		must(t, d.Close())
	}
}

// The old files hold frames that the base has never heard of, and that the ledger has since gone past.
func TestALogThatIsPutBackTooLateIsNotTakenForThePresentOne(t *testing.T) {
	for _, lost := range []string{"*.log", "*.base"} {
		d, _, _ := twins(t, 0)
		for range 8 {
			d.add(1)
			must(t, d.write())
		}
		must(t, d.Close())
		eachFile(t, "*.log", func(path string) error { return os.Rename(path, path+".1") })
		eachFile(t, lost, os.Remove)
		d.synced = picture{}
		d.open()
		grown := map[string]int{"*.log": 3, "*.base": 12}[lost] // An emptied folder numbers its frames from 1 again.
		d.add(grown)
		d.commit(d.Size())
		must(t, errors.Join(d.write(), d.Close()))
		eachFile(t, "*.log", os.Remove)
		eachFile(t, "*.log.1", func(path string) error { return os.Rename(path, strings.TrimSuffix(path, ".1")) })

		if d.open(); d.Size() != uint64(grown) {
			t.Fatalf("after the loss of %s it has %d entries, not %d", lost, d.Size(), grown)
		}
		d.grow(d.Size() + 5)
		d.reopen()
		must(t, errors.Join(differs(d.Ledger, d.synced), d.Close()))
	}
}

// After a clean stop the base needs no frame, so nothing shows that the missing log had any.
func TestALogThatIsPutBackWhileTheLedgerIsOpenStays(t *testing.T) {
	for name, standIn := range map[string]func(){
		"nothing":         func() {},
		"an empty file":   func() { must(t, os.WriteFile(folder+"/1.log", nil, 0o600)) },
		"a spare file":    func() { must(t, os.WriteFile(folder+"/1.log", make([]byte, Tiny().LogBytes), 0o600)) },
		"not even a base": func() { eachFile(t, "*.base", func(path string) error { return os.Rename(path, path+".1") }) },
	} {
		d, _, _ := twins(t, 30)
		d.reopen()
		d.add(2)
		must(t, errors.Join(d.write(), d.closeFiles()))
		eachFile(t, "*.log", func(path string) error { return os.Rename(path, path+".1") })
		standIn()
		l, err := Open(vfs.Default, folder, Tiny())
		must(t, err)
		eachFile(t, "*.1", func(path string) error { return os.Rename(path, strings.TrimSuffix(path, ".1")) })
		_ = l.Close() // It may have noticed.
		d.open()
		if err := errors.Join(differs(d.Ledger, d.synced), d.Close()); err != nil {
			t.Errorf("with %s in its place: %v", name, err)
		}
	}
}

func TestAVoteSpoilsNoLogThatCanBePutBack(t *testing.T) {
	for _, putBack := range []bool{true, false} {
		d, _, _ := twins(t, 0)
		d.withTail()
		must(t, d.Close())
		eachFile(t, "*.log", func(path string) error { return os.Rename(path, path+".1") })
		l, err := Open(vfs.Default, folder, Tiny())
		must(t, err)
		l.SetVote(7, "n3")
		must(t, l.Write(l.Cut(platform.Stamp{})))
		if !putBack {
			must(t, l.Write(l.Cut(platform.Stamp{Start: 2, Sync: 1})))
		}
		must(t, l.Close())
		if putBack {
			eachFile(t, "*.log.1", func(path string) error { return os.Rename(path, strings.TrimSuffix(path, ".1")) })
		}
		d.open()
		if term, votedFor := d.Vote(); putBack {
			must(t, differs(d.Ledger, d.synced))
		} else if term != 7 || votedFor != "n3" {
			t.Errorf("the stamp covers a vote for %q in term %d", votedFor, term)
		}
		must(t, d.Close())
	}
}
