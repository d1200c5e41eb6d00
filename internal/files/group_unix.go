//go:build unix

package files

import (
	"os"
	"path/filepath"
	"sync"
)

const (
	// preparers is how many callers of a Group make their files at once. More would only queue for the folder's lock.
	preparers = 8
	// syncers is how many files a Group syncs at once. The system merges their flushes of the disk.
	syncers = 32
)

// A Group replaces the files of concurrent callers in rounds. A round syncs all its files, then renames them, and then syncs
// their folder once. Each file goes through the steps of Name.Replace in the same order, and so is as safe. But a block of names
// or inodes is written once for a round, and not twice for each file. journal/decisions/receipts-in-rounds.md has the figures.
type Group struct {
	preparing  chan struct{}
	syncFile   func(*os.File) error
	syncFolder func(string) error

	mu      sync.Mutex
	next    []*replacement
	running bool
}

type replacement struct {
	name *Name
	err  error
	done chan struct{}
}

// NewGroup returns a Group, which needs no closing.
func NewGroup() *Group {
	return &Group{preparing: make(chan struct{}, preparers), syncFile: (*os.File).Sync, syncFolder: SyncDir}
}

// Replace is Name.Replace for the name that prepare locks, and the content that it returns. prepare may wait for a lock that
// another caller holds, since a round waits for no caller. Each caller has a file open until it returns.
func (g *Group) Replace(prepare func() (*Name, []byte, error)) error {
	name, err := g.write(prepare)
	if err != nil {
		return err
	}
	r := &replacement{name: name, done: make(chan struct{})}
	g.mu.Lock()
	if g.next = append(g.next, r); !g.running {
		g.running = true
		go g.run()
	}
	g.mu.Unlock()
	<-r.done
	return r.err
}

func (g *Group) write(prepare func() (*Name, []byte, error)) (*Name, error) {
	g.preparing <- struct{}{}
	defer func() { <-g.preparing }()
	name, content, err := prepare()
	if err != nil {
		return nil, err
	}
	if err := write(name.temp, content, name.mode); err != nil {
		name.Unlock()
		return nil, err
	}
	startWriting(name.temp)
	return name, nil
}

func (g *Group) run() {
	for {
		g.mu.Lock()
		round := g.next
		g.next, g.running = nil, len(round) > 0
		g.mu.Unlock()
		if len(round) == 0 {
			return
		}
		g.syncFiles(round)
		go g.publishSynced(round)
	}
}

func (g *Group) syncFiles(round []*replacement) {
	var syncing sync.WaitGroup
	for first := range min(syncers, len(round)) {
		syncing.Go(func() {
			for i := first; i < len(round); i += syncers {
				round[i].err = g.syncFile(round[i].name.temp)
			}
		})
	}
	syncing.Wait()
}

// publishSynced renames the files that have been synced, syncs their folders, and tells every caller its result.
func (g *Group) publishSynced(round []*replacement) {
	for _, r := range round {
		if r.err == nil {
			r.err = r.name.rename()
		}
		r.name.Unlock()
	}
	folders := map[string]error{} // A link may lead to another.
	for _, r := range round {
		if r.err == nil {
			dir := filepath.Dir(r.name.path)
			if _, synced := folders[dir]; !synced {
				folders[dir] = g.syncFolder(dir)
			}
			r.err = folders[dir]
		}
		close(r.done)
	}
}
