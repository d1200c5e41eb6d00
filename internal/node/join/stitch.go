package join

import (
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

var errNobodyServes = errors.New("no source serves the snapshot")

// stitchAll gets ranges that no one source can give whole, until one fails, and adds what came of that to a pass.
//
// As a last resort it joins the remains of bad pages too. If those lack a row, only the digest of the whole snapshot shows it,
// and all must be fetched again. So it first gives a sound source time to come up.
func (d *download) stitchAll(ctx context.Context, parts []int, lastResort bool, result *pass) {
	// A source that has been mended beside this node has these very rows in a new state, and serves them only once it has pinned that.
	if d.OldState != nil {
		askEach(ctx, d.Node, d.everyone(), request{kind: askPin}, (*entry.Reader).Uint)
	}
	for _, i := range parts {
		err := d.stitch(ctx, i, lastResort)
		if errors.Is(err, state.ErrNoSoundCopy) {
			result.refused, result.err, d.unsound = true, err, err
		}
		if err != nil {
			return
		}
		result.done++
	}
}

// stitch receives range i from all sources in turn.
func (d *download) stitch(ctx context.Context, i int, lastResort bool) error {
	var sources []*remoteCopy
	for _, name := range d.everyone() {
		sources = append(sources, &remoteCopy{download: d, ctx: ctx, name: name, lastResort: lastResort})
	}
	p := &d.parts[i]
	p.source = ""
	digest, err := d.into.ReceiveJoined(i, func(yield func(state.Copy) bool) {
		for _, source := range sources {
			if !source.gone && !yield(source) {
				return
			}
		}
	})
	switch unsound := errors.Is(err, state.ErrNoSoundCopy); {
	case err == nil:
		p.source, p.digest = severalNodes, digest
		p.received.Store(p.keys.Bytes)
	case unsound && !slices.ContainsFunc(sources, func(c *remoteCopy) bool { return !c.gone }):
		return errNobodyServes
	case !unsound && !errors.Is(err, state.ErrBadSnapshot):
		d.failed(fmt.Errorf("storing a snapshot: %w", err))
	}
	return err
}

// remoteCopy is a source's snapshot as a state.Copy. Each call has a link of its own, since a source hangs up at a bad page.
type remoteCopy struct {
	*download
	ctx        context.Context
	name       string
	lastResort bool
	gone       bool // it cannot be reached, or does not serve the snapshot
}

func (c *remoteCopy) Rows(rest state.KeyRange, _ []byte, visit func(key, value []byte) error) error {
	l, err := c.dial(c.ctx, c.ctx, c.name)
	if err == nil {
		defer l.close()
		_, err = ask(l, request{kind: askRows, size: c.size, keys: rest}, func(*entry.Reader) any { return nil })
	}
	if c.gone = err != nil; c.gone {
		return err
	}
	if err = state.ReadRows(l.reader, visit); errors.Is(err, state.ErrBadSnapshot) {
		c.ban(c.name, err)
	}
	return err
}

func (c *remoteCopy) Remains(rest state.KeyRange) (state.Remains, error) {
	if !c.lastResort {
		return state.Remains{}, state.ErrNoSoundCopy
	}
	l, err := c.dial(c.ctx, c.ctx, c.name)
	if err != nil {
		return state.Remains{}, err
	}
	defer l.close()
	return ask(l, request{kind: askRemains, size: c.size, keys: rest}, state.ReadRemains)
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
