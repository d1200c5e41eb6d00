package faults

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/pack/packtest"
)

// These scenarios destroy copies of the history as fast as the product says that it is safe to. They check
// nothing themselves: at the end of every run, each node must serve every entry with its proof.

// grow waits until the ledger is long enough for a new disk to start from a snapshot.
func (l *local) grow() {
	await(100*time.Millisecond, func() bool { return l.status(l.leader).Commit > 300 })
}

// newDisks empties every voter's disk in turn, and goes by nothing but /readyz.
func newDisks(l *local, _ int) {
	l.grow()
	for _, name := range l.lineUp(l.draw.IntN(2) == 0) {
		end := l.begin(record.Fault{Kind: "wipe", Nodes: []string{name}, Down: []string{name}})
		l.must(errors.Join(l.Stop(name), os.RemoveAll(l.DataDir(name))))
		l.revive(name)
		ready := await(5*time.Millisecond, func() bool { return !slices.ContainsFunc(l.voters, l.unready) })
		if end(); !ready {
			l.Incident("long after %s got a new disk, some voter is not ready", name)
			return
		}
	}
}

func (l *local) unready(name string) bool {
	home, err := nodedir.Load(l.NodeDir(name))
	if l.must(err); err != nil {
		return true
	}
	beside := &http.Transport{DisableKeepAlives: true, DialContext: l.dialBeside(name)}
	response, err := (&http.Client{Timeout: time.Second, Transport: beside}).Get("http://" + home.Settings.Metrics + "/readyz")
	return err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK
}

// newNodes replaces every voter by vote, and scraps each as soon as it says that it is safe to switch off.
func newNodes(l *local, _ int) {
	if l.spares() < len(l.voters) {
		return
	}
	l.grow()
	for leaving := range slices.Chunk(l.lineUp(l.draw.IntN(2) == 0), l.minority()+1) {
		action := l.changeOfNodes(len(leaving), leaving)
		defer l.begin(record.Fault{Kind: "replace", Nodes: leaving})()
		l.pass(action)
		for _, name := range leaving {
			if !await(5*time.Millisecond, func() bool { return l.status(name).SafeToStop }) {
				l.Incident("%s never says that it is safe to switch off", name)
				return
			}
			l.switchOff(context.Background(), name)
		}
		l.voters = governance.Names(l.roster().Current)
	}
}

// decay removes a pack, or cuts off its index, on each of a minority, and makes a page unreadable on every other voter.
func decay(l *local, _ int) {
	l.grow()
	unpacked := func(name string) bool { return packtest.PackedUntil(l.DataDir(name), 0) < 256 }
	if !await(20*time.Millisecond, func() bool { return !slices.ContainsFunc(l.voters, unpacked) }) { // A first pack takes seconds.
		l.Incident("some voter has no pack to damage")
	}
	order := l.lineUp(l.draw.IntN(2) == 0)
	var steps []func()
	for _, name := range order[:l.minority()] {
		pattern, kill, spot := []string{archiveFiles, packIndexes}[l.draw.IntN(2)], l.draw.IntN(2) == 0, l.draw.Float64()
		steps = append(steps, func() { l.removeFile(name, pattern, kill, spot) })
	}
	together(steps...)
	for i, name := range order[l.minority():] {
		// Each is hit in a stretch of its own, so that some copy of every entry is sound.
		spot := (float64(i) + l.draw.Float64()/2) / float64(len(order))
		if path, size := l.pickFile(name, archiveFiles, spot); path != "" {
			end := l.begin(record.Fault{Kind: "bad-page", Nodes: []string{name}})
			l.set(name, hardware{BadFile: path, BadOffset: int64(spot * float64(size))})
			end()
		}
	}
}

// removeFile counts the node as down until it is whole and confirmed again.
func (l *local) removeFile(name, pattern string, kill bool, spot float64) {
	defer l.begin(record.Fault{Kind: "lost-file", Nodes: []string{name}, Down: []string{name}})()
	if kill {
		l.must(l.Kill(name))
	}
	path, size := l.pickFile(name, pattern, spot)
	lost := packtest.Names(l.DataDir(name))[path]
	data, err := os.ReadFile(path)
	if err == nil && pattern == packIndexes {
		err = os.Truncate(path, packtest.IndexOffset(data))
	} else if err == nil {
		err = os.Remove(path)
	}
	if !errors.Is(err, os.ErrNotExist) { // A running node may have merged it.
		l.must(err)
	}
	l.revive(name)
	restored := func() bool { // Other packs may take its place.
		info, err := os.Stat(path)
		return (err != nil || info.Size() == size) && packtest.PackedUntil(l.DataDir(name), lost.First) >= lost.End && !l.unready(name)
	}
	if !await(20*time.Millisecond, restored) {
		l.Incident("%s has not got %s back", name, path)
	}
}

// pickFile returns one of a node's files of a kind, with its size, or "" if it has none.
func (l *local) pickFile(name, pattern string, spot float64) (path string, size int64) {
	paths, err := filepath.Glob(filepath.Join(l.DataDir(name), pattern))
	if l.must(err); len(paths) == 0 {
		return "", 0
	}
	path = paths[int(spot*float64(len(paths)))]
	info, err := os.Stat(path)
	if err != nil {
		return "", 0
	}
	return path, info.Size()
}
