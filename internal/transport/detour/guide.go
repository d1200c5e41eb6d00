package detour

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// MaxOpen is the most detours that a node carries. Each takes two sockets and two buffers.
	MaxOpen     = 1024
	bufferBytes = 32 << 10
	openTimeout = 3 * time.Second
)

// Guide carries a node's detours. It is safe for concurrent use.
type Guide struct {
	Limit int // how many it carries at once

	mu   sync.Mutex
	open int
	held map[string]int // by party
}

// Open returns how many detours it carries, or is opening.
func (g *Guide) Open() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.open
}

// Serve answers a client of some party, and carries its detour until either side or ctx ends. dial returns a connection on
// which the target awaits that client. The caller closes conn.
func (g *Guide) Serve(ctx context.Context, conn *tls.Conn, party string, dial func(ctx context.Context, target string) (net.Conn, error)) {
	var far net.Conn
	leave := func() {}
	granted := Answer(ctx, conn, func(ctx context.Context, target []byte) (err error) {
		if err = g.enter(party); err == nil {
			leave = func() { g.leave(party) }
			far, err = dial(ctx, string(target))
		}
		return err
	})
	defer leave()
	if granted {
		join(ctx, conn.NetConn(), far)
	} else if far != nil {
		_ = far.Close()
	}
}

// enter lets a party have as many detours as are still free, so that it leaves room for the next party.
func (g *Guide) enter(party string) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.held[party] >= g.Limit-g.open {
		return fmt.Errorf("this party has its share of the %d detours that the node carries", g.Limit)
	}
	if g.held == nil {
		g.held = map[string]int{}
	}
	g.open++
	g.held[party]++
	return nil
}

func (g *Guide) leave(party string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.open--
	g.held[party]--
}

// join copies both ways until either side ends.
func join(ctx context.Context, a, b net.Conn) {
	end := func() {
		_ = a.Close()
		_ = b.Close()
	}
	defer context.AfterFunc(ctx, end)()
	pass := func(from io.Reader, to io.Writer) {
		defer end()
		// Hiding their types keeps Go from splicing, which holds two more descriptors for each direction.
		_, _ = io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, make([]byte, bufferBytes))
	}
	var back sync.WaitGroup
	defer back.Wait()
	back.Go(func() { pass(b, a) })
	pass(a, b)
}
