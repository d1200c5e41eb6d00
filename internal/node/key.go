package node

import (
	"context"
	"fmt"
	"time"
)

// proofRetry is how often a node tries again to save the directory, or to erase its key.
const proofRetry = time.Second

// retired tells whether the node holds a certificate that proves its own retirement.
func (n *node) retired() bool { return n.home.RetiredIn(n.register.Directory()) }

// accountForKey lets a node start without its signing key only on proof of retirement. The file may
// otherwise be on a volume that is not mounted yet. If the folder has no such proof, the other nodes may.
func (n *node) accountForKey(ctx context.Context) error {
	if n.home.SigningKey != nil {
		return nil
	}
	if !n.retired() {
		n.newMesh(0).AskEveryone(ctx)
	}
	if !n.retired() {
		return n.home.MissingKey()
	}
	return nil
}

// keepProof keeps the directory on disk until ctx ends, and erases the signing key once that proves the node's
// retirement. Neither failure stops the node: the voters may need its history, and a retiree signs nothing.
func (n *node) keepProof(ctx context.Context) {
	for {
		var retry <-chan time.Time
		replaced := n.register.Replaced()
		if err := n.saveAndErase(); err != nil {
			if last := n.keptBy.Swap(&err); last == nil || (*last).Error() != err.Error() {
				n.Log.Warn("trying again until it works", "cause", err)
			}
			retry = time.After(proofRetry)
		} else {
			n.keptBy.Store(nil)
		}
		select {
		case <-replaced:
		case <-retry:
		case <-ctx.Done():
			_ = n.register.Save() // The ledger or a peer can prove it again.
			return
		}
	}
}

func (n *node) saveAndErase() error {
	retired := n.retired() // before the save, so that what is saved proves it
	if err := n.register.Save(); err != nil {
		return err
	}
	if !retired || n.erased.Load() {
		return nil
	}
	if err := n.home.EraseSigningKey(); err != nil {
		return fmt.Errorf("erasing the signing key of a retired node: %w", err)
	}
	n.erased.Store(true)
	n.Log.Info("retired: the signing key is erased; keep this node running until the voters have read their history back")
	return nil
}

// keyKept says why a retired node still has its signing key, or is empty.
func (n *node) keyKept() string {
	switch cause := n.keptBy.Load(); {
	case n.erased.Load():
		return ""
	case cause != nil:
		return fmt.Sprintf("it has yet to erase its signing key (%v)", *cause)
	}
	return "it has yet to erase its signing key"
}
