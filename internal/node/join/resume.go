package join

import (
	"errors"
	"os"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/state"
)

// earlierRun stands for the source of what was received before this call of Fetch. It is no node's name.
const earlierRun = "(an earlier run)"

// prefacePath names the file that holds the preface whose rows are being received. It stays with them once they are installed.
func prefacePath(store state.Config) string { return store.FS.PathJoin(store.Dir, datadir.OfferFile) }

func (f *fetch) keepPreface(o *preface) error {
	return disk.ReplaceFile(f.folder.FS, prefacePath(f.folder.Incoming()), disk.Seal(o.append(nil), 0, 0))
}

// keptPreface returns nil if there is none that is intact.
func keptPreface(store state.Config) *preface {
	sealed, _ := disk.ReadFile(store.FS, prefacePath(store))
	body, _ := disk.Unseal(sealed, 0)
	r := entry.NewReader(body)
	if o := readPreface(&r); r.Finish("preface") == nil {
		o.source = earlierRun
		return o
	}
	return nil
}

// installedPreface returns the preface from which the node's state came, or nil. Until the next commit, it is the node's only
// proof of that state.
func (n *Node) installedPreface() *preface {
	if n.Folder.FS == nil {
		return nil
	}
	return keptPreface(n.Folder.State())
}

// earlierPreface returns the preface of a download that was cut short, however old, if it is still ahead of this node.
// Should the sources have dropped that snapshot, the download finds out.
func (f *fetch) earlierPreface() (*preface, *entry.Root) {
	o := keptPreface(f.folder.Incoming())
	if o == nil || o.base.End() <= f.stateSize() {
		return nil, nil
	}
	root, err := f.verify(o, o.base.End())
	if err != nil {
		return nil, nil
	}
	return o, root
}

// DropOutdated removes what was received of a snapshot that the state has since passed. It must not run
// beside Fetch, or after one that succeeded.
func (n *Node) DropOutdated(folder datadir.Config) {
	if _, err := folder.FS.Stat(folder.Incoming().Dir); errors.Is(err, os.ErrNotExist) {
		return
	}
	if o := keptPreface(folder.Incoming()); o == nil || o.base.End() <= n.stateSize() {
		_ = datadir.DiscardIncoming(folder) // It only takes up room, and the next call tries again.
	}
}
