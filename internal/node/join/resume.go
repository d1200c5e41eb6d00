package join

import (
	"errors"
	"os"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/disk"
)

// earlierRun stands for the source of what was received before this call of Fetch. It is no node's name.
const earlierRun = "(an earlier run)"

// offerPath names the file that holds the offer whose rows are being received.
func offerPath(folder datadir.Config) string {
	return folder.FS.PathJoin(folder.Incoming().Dir, "offer")
}

func (f *fetch) keepOffer(o *offer) error {
	return disk.ReplaceFile(f.folder.FS, offerPath(f.folder), disk.Seal(o.append(nil), 0, 0))
}

// keptOffer returns nil if there is none that is intact.
func keptOffer(folder datadir.Config) *offer {
	sealed, _ := disk.ReadFile(folder.FS, offerPath(folder))
	body, _ := disk.Unseal(sealed, 0)
	r := entry.NewReader(body)
	if o := readOffer(&r); r.Finish("offer") == nil {
		o.source = earlierRun
		return o
	}
	return nil
}

// earlierOffer returns the offer of a download that was cut short, however old, if it is still ahead of this node.
// Should the sources have dropped that snapshot, the download finds out.
func (f *fetch) earlierOffer() (*offer, *entry.Root) {
	o := keptOffer(f.folder)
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
	if o := keptOffer(folder); o == nil || o.base.End() <= n.stateSize() {
		_ = datadir.DiscardIncoming(folder) // It only takes up room, and the next call tries again.
	}
}
