package join

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/state"
)

// These stand for sources, and are no node's name.
const (
	ownDisk      = "(this node's old state)"
	severalNodes = "(several nodes)"
)

var (
	errNobodyServes = errors.New("no source serves the snapshot")
	errNoSoundCopy  = errors.New("no source has a sound copy of the rows")
)

// stitcher gets a range that no one source can give whole. A source's stream ends at its first damaged page, and the
// next source goes on from the last row that came.
type stitcher struct {
	*download
	ctx   context.Context
	names []string // in the order in which they are asked next
	link  *link    // nil between sources
	from  []byte
	tried int // sources that have been asked for the rows from that key on
}

// stitchAll stitches ranges until one fails, and adds what came of that to a pass.
func (d *download) stitchAll(ctx context.Context, parts []int, result *pass) {
	// A source that has been mended beside this node has these very rows in a new state, and serves them only once it has pinned that.
	if d.OldState != nil {
		askEach(ctx, d.Node, d.everyone(), request{kind: askPin}, (*entry.Reader).Uint)
	}
	for _, i := range parts {
		err := d.stitch(ctx, i)
		if errors.Is(err, errNoSoundCopy) {
			result.refused, result.err = true, err
		}
		if err != nil {
			return
		}
		result.done++
	}
}

// stitch receives range i from all sources in turn.
func (d *download) stitch(ctx context.Context, i int) error {
	s := &stitcher{download: d, ctx: ctx, names: d.everyone()}
	defer s.hangUp()
	digest, err := d.into.ReceivePieces(i, s.next)
	switch p := &d.parts[i]; {
	case err == nil:
		p.source, p.digest = severalNodes, digest
		p.received.Store(p.keys.Bytes)
	case errors.Is(err, state.ErrBadSnapshot):
		d.ban(s.link.name, err)
	case !errors.Is(err, errNobodyServes) && !errors.Is(err, errNoSoundCopy):
		d.failed(fmt.Errorf("storing a snapshot: %w", err))
	}
	return err
}

// next returns the next source's stream of the rest.
func (s *stitcher) next(rest state.KeyRange) (*bufio.Reader, error) {
	if !bytes.Equal(rest.Start, s.from) {
		s.from, s.tried = bytes.Clone(rest.Start), 0
	}
	for s.hangUp(); s.tried < len(s.names); s.hangUp() {
		name := s.names[0]
		s.names = slices.Delete(s.names, 0, 1)
		var err error
		if s.link, err = s.dial(s.ctx, s.ctx, name); err == nil {
			_, err = ask(s.link, request{kind: askRows, size: s.size, keys: rest}, func(*entry.Reader) any { return nil })
		}
		if err == nil {
			s.names, s.tried = append(s.names, name), s.tried+1
			return s.link.reader, nil
		}
	}
	if len(s.names) == 0 {
		return nil, errNobodyServes
	}
	return nil, fmt.Errorf("%w from key %.60q on", errNoSoundCopy, rest.Start)
}

func (s *stitcher) hangUp() {
	if s.link != nil {
		s.link.close()
		s.link = nil
	}
}

// dialOwnDisk returns a link on which the node serves itself. Closing it waits for that to end.
func (n *Node) dialOwnDisk(ctx context.Context) *link {
	near, far := net.Pipe()
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = n.Serve(ctx, far, ownDisk) // The other end notices.
	}()
	l := newLink(ctx, ownDisk, near)
	l.stop = func() bool {
		cancel()
		<-ended
		return true
	}
	return l
}
