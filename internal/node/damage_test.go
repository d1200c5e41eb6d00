package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/node/pack/packtest"
	"tidewater.example/tidewater/trade"
)

// ward is three real nodes whose disks a test harms, and what they have said is saved.
type ward struct {
	*localnet.Network
	t      *testing.T
	writer *client.Client
	made   int
	saved  map[uint64][]byte // bodies by position
}

func newWard(t *testing.T) *ward {
	network := localnettest.Start(t, localnet.Options{Nodes: 3})
	return &ward{Network: network, t: t, writer: localnettest.Client(t, network, "bank1"), saved: map[uint64][]byte{}}
}

func (w *ward) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *ward) nextWrite(bytes int) entry.Write {
	w.made++
	return trade.AppendRecord("ward", fmt.Sprint(w.made), fmt.Appendf(nil, "<write %d>%*s", w.made, bytes, ""), false)
}

// write saves so many writes of a size together.
func (w *ward) write(count, bytes int) {
	w.t.Helper()
	writes, positions, results := make([]entry.Write, count), make([]uint64, count), make(chan error, count)
	for i := range writes {
		writes[i] = w.nextWrite(bytes)
	}
	w.writer.Submit(patient(w.t), writes, func(i int, saved *client.Saved, err error) {
		if err == nil {
			positions[i] = saved.Position
		}
		results <- err
	})
	for range count {
		w.must(<-results)
	}
	for i, position := range positions {
		w.saved[position] = writes[i].Body()
	}
}

func (w *ward) await(what string, done func() bool) {
	w.t.Helper()
	for ctx := patient(w.t); !done(); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			w.t.Fatalf("waited in vain for %s", what)
		}
	}
}

func (w *ward) awaitLog(name, text string) {
	w.t.Helper()
	w.await(name+" to log "+text, func() bool {
		log, _ := os.ReadFile(w.LogPath(name))
		return strings.Contains(string(log), text)
	})
}

// checkWhole saves one more write, and then has each node give every saved one under a proof.
func (w *ward) checkWhole() {
	w.t.Helper()
	w.write(1, 0)
	var end uint64
	for position := range w.saved {
		end = max(end, position+1)
	}
	for _, name := range w.Nodes() {
		_, err := w.Await(patient(w.t), func(status *client.Status) bool {
			return slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool {
				return n.Name == name && n.Up && n.Confirmed && n.Whole && n.Commit >= end
			})
		})
		w.must(err)
		reader, err := client.Open(w.Profile("bank1"), client.Options{Node: name, Ephemeral: true})
		w.must(err)
		found := 0
		for e, err := range reader.Feed(patient(w.t), client.Query{Node: name}) {
			w.must(err)
			if _, body, _ := entry.ParseHeader(e.Bytes); w.saved[e.Position] != nil && bytes.Equal(body, w.saved[e.Position]) {
				found++
			}
			if e.Position+1 >= end {
				break
			}
		}
		if w.must(reader.Close()); found != len(w.saved) {
			w.t.Fatalf("%s holds %d of %d saved writes", name, found, len(w.saved))
		}
	}
}

func (w *ward) files(name, pattern string) []string {
	w.t.Helper()
	paths, _ := filepath.Glob(filepath.Join(w.DataDir(name), pattern))
	if len(paths) == 0 {
		w.t.Fatalf("%s has no %s", name, pattern)
	}
	return paths
}

func (w *ward) remove(name, pattern string) {
	w.t.Helper()
	for _, path := range w.files(name, pattern) {
		w.await("the removal of "+path, func() bool { return os.RemoveAll(path) == nil }) // The node may add a file meanwhile.
	}
}

func (w *ward) edit(name, pattern string, change func(data []byte)) {
	w.t.Helper()
	for _, path := range w.files(name, pattern) {
		data, err := os.ReadFile(path)
		w.must(err)
		change(data)
		w.must(os.WriteFile(path, data, 0o600))
	}
}

// archive writes enough that the archive is needed at a restart.
func (w *ward) archive() {
	for range 12 {
		w.write(500, 400)
	}
	for _, name := range w.Nodes() {
		w.await(name+" to have a pack", func() bool { return packtest.PackedUntil(w.DataDir(name), 0) > 0 })
	}
}

func TestNoReceiptIsGivenOnADeletedFolder(t *testing.T) {
	w := newWard(t)
	w.write(10, 0)
	for _, name := range w.Nodes() {
		w.remove(name, "")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := w.writer.Write(ctx, w.nextWrite(0)); err == nil {
		t.Error("a write was saved on no disk")
	}
	for _, name := range w.Nodes() {
		w.await(name+" not to be ready", func() bool {
			status, _ := get(t, w.Network, name, "/readyz")
			return status == http.StatusServiceUnavailable
		})
	}
}

func TestWhatIsRemovedUnderARunningNodeComesBack(t *testing.T) {
	w := newWard(t)
	w.archive()
	for i, pattern := range []string{"", "ledger", "state", "ledger/archive", "state/store", packtest.Pattern} {
		name := w.Nodes()[i%3]
		w.remove(name, pattern)
		w.write(100, 0)
		if pattern == "state/store" { // That shows when the state is next stored.
			w.must(errors.Join(w.Stop(name), w.Start(name)))
		}
		w.await(pattern+" to come back", func() bool {
			paths, _ := filepath.Glob(filepath.Join(w.DataDir(name), pattern))
			return len(paths) > 0
		})
		w.checkWhole()
	}
}

func TestLogsRemovedUnderEveryNodeCostNothing(t *testing.T) {
	w := newWard(t)
	w.write(10, 0)
	for _, name := range w.Nodes() {
		w.remove(name, "ledger/*.log")
	}
	w.write(10, 0)
	w.must(errors.Join(w.Kill(w.Nodes()...), w.Start(w.Nodes()...)))
	w.checkWhole()
}

func TestTheNewestArchiveFilesAreFetchedAfterACrash(t *testing.T) {
	w := newWard(t)
	w.archive()
	w.must(w.Kill("n2"))
	w.remove("n2", "ledger/archive/*")
	w.must(w.Start("n2"))
	w.checkWhole()
}

func TestEveryIndexAndArchiveDamagedInAnotherPlace(t *testing.T) {
	w := newWard(t)
	w.archive()
	for _, name := range w.Nodes() { // A follower may not have archived the bundles that are to be hit.
		w.await(name+" to archive", func() bool { return packtest.PackedUntil(w.DataDir(name), 0) >= 9*32 })
	}
	w.must(w.Kill(w.Nodes()...))
	for i, name := range w.Nodes() {
		hit := packtest.Records(w.DataDir(name))[2+3*i]
		w.edit(name, "ledger/archive/"+filepath.Base(hit.Path), func(data []byte) {
			clear(data[packtest.IndexOffset(data):])
			clear(data[hit.Offset:][:pack.HeaderBytes])
		})
	}
	w.must(w.Start(w.Nodes()...))
	w.checkWhole()
}

// flipWrite damages the frame of a node's log that holds a write.
func (w *ward) flipWrite(name string, number int) {
	flipped := false
	w.edit(name, "ledger/*.log", func(data []byte) {
		if i := bytes.Index(data, fmt.Appendf(nil, "<write %d>", number)); i >= 0 {
			data[i], flipped = data[i]^1, true
		}
	})
	if !flipped {
		w.t.Fatalf("the log of %s lacks write %d", name, number)
	}
}

func TestDamageInsideLogsIsMendedAfterAllCrash(t *testing.T) {
	for name, flips := range map[string]map[string][]int{
		"two logs, in one place": {"n1": {5}, "n2": {5}},
		"every log, in its own":  {"n1": {3, 18}, "n2": {8}, "n3": {13}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t)
			for range 25 {
				w.write(1, 0)
				w.checkCommitted()
			}
			w.must(w.Kill(w.Nodes()...))
			for name, numbers := range flips {
				for _, number := range numbers {
					w.flipWrite(name, number)
				}
			}
			w.must(w.Start("n1", "n2"))
			_, err := w.Await(patient(t), func(status *client.Status) bool { return status.Nodes[0].Mending && !status.Nodes[2].Mending })
			w.must(err)
			w.must(w.Start("n3"))
			w.checkWhole()
		})
	}
}

func TestAMajoritysLastFramesAreDamagedWhileAllAreDown(t *testing.T) {
	for name, withWrite := range map[string]bool{"the last frame": false, "and the last write's": true} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t)
			w.checkWhole()
			w.write(1, 0)
			w.checkCommitted()
			time.Sleep(200 * time.Millisecond) // for the frame with the certificate
			w.must(w.Kill(w.Nodes()...))
			for _, name := range []string{"n1", "n2"} {
				w.edit(name, "ledger/*.log", func(data []byte) {
					if used := bytes.TrimRight(data, "\x00"); len(used) > 0 {
						used[len(used)-1] ^= 1
					}
				})
				if withWrite {
					w.flipWrite(name, w.made)
				}
			}
			w.must(w.Start(w.Nodes()...))
			w.checkWhole()
		})
	}
}

// checkCommitted waits until all nodes have the same commit, so that each write gets a frame of its own.
func (w *ward) checkCommitted() {
	_, err := w.Await(patient(w.t), func(status *client.Status) bool {
		return !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Commit != status.Nodes[0].Commit })
	})
	w.must(err)
}

// To a node, a volume that is mounted late is another folder that takes the place of its own.
func TestAFolderThatAppearsLateIsTakenUp(t *testing.T) {
	w := newWard(t)
	w.write(10, 0)
	reboot := func(names ...string) {
		w.must(w.Kill(names...))
		for _, name := range names {
			w.must(os.Rename(w.DataDir(name), w.DataDir(name)+".volume"))
		}
		w.must(w.Start(names...))
		time.Sleep(time.Second)
		for _, name := range names {
			data := w.DataDir(name)
			w.must(errors.Join(w.Pause(name), os.RemoveAll(data), os.Rename(data+".volume", data), w.Resume(name)))
		}
		w.checkWhole()
	}
	for _, name := range w.Nodes() {
		reboot(name)
	}
	reboot(w.Nodes()...)
}

func TestANodeWaitsForALinkedVolume(t *testing.T) {
	w := newWard(t)
	w.write(10, 0)
	w.must(w.Kill("n1"))
	volume := filepath.Join(t.TempDir(), "volume")
	w.must(errors.Join(os.Rename(w.DataDir("n1"), volume+".away"), os.Symlink(volume, w.DataDir("n1")), w.Start("n1")))
	w.awaitLog("n1", "is a link to a folder that does not exist")
	w.must(os.Rename(volume+".away", volume))
	w.checkWhole()
}

// A copy of a whole archive folder brings its label along, which must not stop the next start.
func TestALabelThatIsCopiedInWithPacksIsReplaced(t *testing.T) {
	w := newWard(t)
	label := func(name string) string { return filepath.Join(w.DataDir(name), "ledger", "archive", "ledger-id") }
	own, err := os.ReadFile(label("n1"))
	w.must(err)
	peers, err := os.ReadFile(label("n2"))
	w.must(errors.Join(err, os.WriteFile(label("n1"), peers, 0o600)))
	w.await("n1's own label", func() bool {
		found, _ := os.ReadFile(label("n1"))
		return slices.Equal(found, own)
	})
}
