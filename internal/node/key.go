package node

import "fmt"

// retired tells whether the node holds a certificate that proves its own retirement.
func (n *node) retired() bool { return n.home.RetiredIn(n.register.Directory()) }

// accountForKey lets a node start without its signing key only on proof of retirement. The file may
// otherwise be on a volume that is not mounted yet.
func (n *node) accountForKey() error {
	switch {
	case n.home.SigningKey != nil:
		return nil
	case n.retired():
		return n.eraseKey() // a crash may have cut the erasing short
	}
	return n.home.MissingKey()
}

func (n *node) eraseKey() error {
	if err := n.home.EraseSigningKey(); err != nil {
		return fmt.Errorf("erasing the signing key of a retired node: %w", err)
	}
	n.erased.Store(true)
	return nil
}
