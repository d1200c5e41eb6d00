package nodedir

import (
	"fmt"
	"os"

	"tidewater.example/tidewater/internal/files"
)

const (
	endedFile = "ended"
	endedText = "A recovery has ended this node, and its signing key is erased. It never starts again. Its data may be kept as evidence.\n"
)

// End durably takes the node out of service for a recovery, and erases its signing key. It may be repeated.
func (n *Node) End() error {
	if err := files.Replace(n.path(endedFile), []byte(endedText), 0o644); err != nil {
		return err
	}
	return n.EraseSigningKey()
}

// Ended tells whether End has begun.
func (n *Node) Ended() bool {
	_, err := os.Stat(n.path(endedFile))
	return err == nil
}

func (n *Node) errEnded() error {
	return fmt.Errorf("a recovery has ended node %s, so it never runs again: start the node that the recovery order names in its place", n.Settings.Name)
}
