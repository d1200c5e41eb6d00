package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/trade"
)

// slowReads is a disk whose reads of the state, once slowed, wait a while for company.
type slowReads struct {
	vfs.FS
	slowed, overlapped atomic.Bool
	reading            atomic.Int32
}

type slowFile struct {
	vfs.File
	fs *slowReads
}

func (fs *slowReads) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, ".table") {
		return file, err
	}
	return slowFile{file, fs}, nil
}

func (slowFile) Fd() uintptr { return vfs.InvalidFd }

func (f slowFile) ReadAt(b []byte, offset int64) (int, error) {
	if isLookUp := len(b) <= 8<<10; isLookUp && f.fs.slowed.Load() && !f.fs.overlapped.Load() {
		if f.fs.reading.Add(1) > 1 {
			f.fs.overlapped.Store(true)
		}
		time.Sleep(100 * time.Millisecond)
		f.fs.reading.Add(-1)
	}
	return f.File.ReadAt(b, offset)
}

// Each write is saved before the next is sent, so no append brings n3 more than one of them.
func TestAFollowerReadsForSeveralAppendsAtOnce(t *testing.T) {
	const records = 40
	w := newWard(t)
	update := func(i, round int) {
		_, err := w.writer.Write(patient(t), trade.AppendRecord(fmt.Sprint("cold", i), fmt.Sprint(round, "-", i), []byte("value"), false))
		w.must(err)
	}
	for i := range records {
		update(i, 0)
	}
	w.checkWhole()
	localnettest.StopStored(t, w.Network, "n3")
	w.write(1, 0)
	fs := &slowReads{FS: vfs.Default}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() {
		if err := node.Run(ctx, w.NodeDir("n3"), node.Options{FS: fs, Log: slog.New(slog.DiscardHandler)}); err != nil {
			t.Errorf("n3 stopped: %v", err)
		}
	})
	w.checkWhole()
	fs.slowed.Store(true)
	for i := range records {
		update(i, 1)
	}
	if w.checkWhole(); !fs.overlapped.Load() {
		t.Error("it waited for one read after another")
	}
}
