package node_test

import (
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/trade"
)

// hungReads is a disk whose reads of the state, once it hangs, wait until it is released.
type hungReads struct {
	vfs.FS
	hangs    atomic.Bool
	met      atomic.Bool // a read of rows has hung
	tried    atomic.Bool // so has a try of the volume
	released chan struct{}
}

type hungFile struct {
	slowFile
	fs *hungReads
}

func (fs *hungReads) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, ".table") {
		return file, err
	}
	return hungFile{slowFile{File: file}, fs}, nil
}

func (f hungFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.fs.hangs.Load() {
		if len(b) > 1 { // not the byte with which the node tries its volumes
			f.fs.met.Store(true)
		} else {
			f.fs.tried.Store(true)
		}
		<-f.fs.released
	}
	return f.File.ReadAt(b, offset)
}

func (w *ward) updateCold(reference string) {
	_, err := w.writer.Write(patient(w.t), trade.AppendRecord("cold", reference, []byte("value"), false))
	w.must(err)
}

// newWardWithHungReads has n3 run on such a disk, with the row of updateCold in its tables.
func newWardWithHungReads(t *testing.T) (*ward, *hungReads) {
	w := newWard(t)
	w.updateCold("first")
	w.checkWhole()
	localnettest.StopStored(t, w.Network, "n3")
	fs := &hungReads{FS: vfs.Default, released: make(chan struct{})}
	var running sync.WaitGroup
	t.Cleanup(func() {
		close(fs.released)
		running.Wait()
	})
	running.Go(func() {
		if err := node.Run(t.Context(), w.NodeDir("n3"), node.Options{FS: fs, Log: slog.New(slog.NewTextHandler(t.Output(), nil))}); err != nil {
			t.Errorf("n3 stopped: %v", err)
		}
	})
	w.checkWhole()
	return w, fs
}

func TestAnIdleNodeShowsThatTheVolumeOfItsStateHangs(t *testing.T) {
	w, fs := newWardWithHungReads(t)
	fs.hangs.Store(true)
	for began := time.Now(); !fs.tried.Load(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 4*time.Second {
			t.Fatal("n3 has not tried the volume")
		}
	}
	time.Sleep(2 * time.Second) // That read is now overdue, however late it began.
	eventually(t, func() error {
		_, body := get(t, w.Network, "n3", "/readyz")
		switch {
		case strings.Contains(body, "a read is"):
		case strings.Contains(body, "it has handled no message"), strings.Contains(body, "a sync has taken"):
			return fmt.Errorf("a stall of the machine hides the read: %s", body)
		default:
			t.Errorf("n3 says %q", body)
		}
		return nil
	})
}

func TestALeaderWhoseReadsHangLosesTheLeadAndSaysWhy(t *testing.T) {
	w, fs := newWardWithHungReads(t)
	eventually(t, func() error {
		leader, err := w.Leader(patient(t))
		if err == nil && leader != "n3" {
			w.must(syscall.Kill(w.PID(leader), syscall.SIGUSR1))
			return fmt.Errorf("%s leads", leader)
		}
		return err
	})

	fs.hangs.Store(true)
	if w.updateCold("second"); !fs.met.Load() {
		t.Fatal("the write has made the leader read nothing")
	}
	eventually(t, func() error {
		if _, body := get(t, w.Network, "n3", "/readyz"); strings.HasPrefix(body, "ok") {
			return fmt.Errorf("n3 is %s", body)
		}
		return nil
	})
}
