package protocol

import (
	"errors"
	"math"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// Listed returns the directory if it is the one that the reply's root entry names. The caller must
// also check that the root entry is committed.
func (d *DirectoryReply) Listed() (*governance.Directory, error) {
	root, err := entry.ParseRoot(d.Root.Entry)
	if err != nil {
		return nil, err
	}
	directory, err := ParseJSON[governance.Directory](d.Directory)
	if err != nil {
		return nil, err
	}
	if directory.Hash() != root.Directory {
		return nil, errors.New("the directory is not the one that its root entry names")
	}
	return directory, nil
}

const (
	// pageLinks of the largest sets take half of MaxReplySize.
	pageLinks = 128
	// A page repeats this many links that its reader holds, so that the reader notices a node with other ones.
	repeatedLinks = 32
)

// Page returns the next part of a whole proof for a reader that holds so many links of the lineage, and how many it
// holds with that. Only the last page has the directory and its root entry.
func (d *DirectoryReply) Page(held int) (page *DirectoryReply, then int) {
	from := max(0, min(held, len(d.Links))-repeatedLinks)
	if end := from + pageLinks; end < len(d.Links) {
		return &DirectoryReply{Links: d.Links[from:end], More: true}, end
	}
	return &DirectoryReply{Links: d.Links[from:], Directory: d.Directory, Root: d.Root}, len(d.Links)
}

// HeldAfter returns how many links a reader that asked with held has, once it has checked this page. It refuses
// a page that promises more and brings nothing new, since those could go on for ever.
func (d *DirectoryReply) HeldAfter(held int) (int, error) {
	then := 0
	if len(d.Links) > 0 {
		then = int(d.Links[len(d.Links)-1].Set.Number)
	}
	if d.More && then <= held {
		return held, errors.New("a page of the lineage has no new link")
	}
	return then, nil
}

// DirectoryCall asks for the page of a DirectoryReply that follows so many links. A call with no body asks for the whole.
type DirectoryCall struct{ Held int }

// Append appends the call.
func (c DirectoryCall) Append(b []byte) []byte { return entry.AppendUint(b, uint64(c.Held)) }

// ParseDirectoryCall parses the body of a KindDirectory call that has one.
func ParseDirectoryCall(b []byte) (DirectoryCall, error) {
	r := entry.NewReader(b)
	c := DirectoryCall{Held: int(r.Below(math.MaxInt32))}
	return c, r.Finish("directory call")
}
