package nodedir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/sig"
)

// doomedKeyFile is the signing key's name while it is being erased.
const doomedKeyFile = signingKeyFile + ".erasing"

// RetiredIn tells whether a directory lists this very node as retired, and not an earlier one of its name.
func (n *Node) RetiredIn(directory *governance.Directory) bool {
	listed, ok := directory.Node(n.Settings.Name)
	return ok && listed.Role == governance.Retired && listed.Key == n.Settings.Key
}

// MissingKey says why a node that has no signing key, and no proof of its retirement, does not start.
func (n *Node) MissingKey() error {
	remedy := "put it back; if it is lost, replace the node by a vote. If the members have retired it, copy directory.json from another node into its folder"
	if target, err := os.Readlink(n.path(signingKeyFile)); err == nil {
		remedy = fmt.Sprintf("it is a link to %s, so mount that volume first", target)
	} else if _, err := os.Lstat(n.path(doomedKeyFile)); err == nil {
		remedy = fmt.Sprintf("if the node is still in the network, rename %s back to it", doomedKeyFile)
	}
	return fmt.Errorf("%s is missing, and node %s has no proof that it is retired: %s", n.path(signingKeyFile), n.Settings.Name, remedy)
}

// EraseSigningKey destroys the key's file, durably, and may be repeated. It leaves n as it is. The caller
// must have proof that the node is retired.
func (n *Node) EraseSigningKey() error {
	// The key loses its name first, so that a crash cannot leave a blank key that blocks the next start.
	doomed := n.path(doomedKeyFile)
	if err := os.Rename(n.path(signingKeyFile), doomed); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := files.SyncDir(n.Dir); err != nil {
		return err
	}
	if key, err := sig.ReadKeyFile(doomed); err == nil && key.Public() != n.Settings.Key {
		return fmt.Errorf("%s holds another node's key, and is left as it is; move it out of the folder", doomed)
	}
	f, err := os.OpenFile(doomed, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		if target, err := os.Readlink(doomed); err == nil {
			return fmt.Errorf("%s is a link to %s, which is missing; mount that volume, or remove the link if the key is destroyed", doomed, target)
		}
		return nil
	}
	if err != nil {
		return err
	}
	_, err = f.Write(make([]byte, 4096)) // a whole block, which is more than a key file
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err // with its name gone, the key would pass for erased
	}
	return errors.Join(os.Remove(doomed), files.SyncDir(n.Dir))
}
