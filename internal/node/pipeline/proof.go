package pipeline

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

// Prove returns a committed entry with its path to c's certificate.
func (c *Committed) Prove(l *ledger.Ledger, position uint64) (protocol.Inclusion, error) {
	stored, path, err := l.Prove(position, c.Size)
	return protocol.Inclusion{Position: position, Entry: stored, Path: path, Certificate: c.Certificate}, err
}

// Links returns the lineage up to every set that c's certificate names.
func (p *Pipeline) Links(c *Committed) ([]entry.Link, error) {
	view := p.State.View() // it may be newer than c, but a link never changes
	defer view.Release()
	links, err := c.Roster.Links(view.Get)
	if err != nil || c.Roster.Next == nil {
		return links, err
	}
	// Until the handover stores the last link, any joint certificate makes one.
	path, err := merkle.ProveInclusion(p.Ledger, c.Roster.ChangedAt, c.Size)
	return append(links, entry.Link{Position: c.Roster.ChangedAt, Set: *c.Roster.Next, Path: path, Certificate: c.Certificate}), err
}

// ProveDirectory proves who the nodes are as of c, by the root entry that c ends with.
func (p *Pipeline) ProveDirectory(c *Committed) (*protocol.DirectoryReply, error) {
	root, err := c.Prove(p.Ledger, c.Size-1)
	if err != nil {
		return nil, err
	}
	links, err := p.Links(c)
	return &protocol.DirectoryReply{Links: links, Directory: c.Roster.Directory().Encode(), Root: root}, err
}
