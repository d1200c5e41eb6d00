package hedge

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// dialPause is how long a name's lookup, or one of its addresses, may be silent. RFC 8305 suggests it for addresses.
	dialPause     = 250 * time.Millisecond
	lookupTimeout = 15 * time.Second
	// Members choose their nodes' names, so a Dialer forgets all that it knows once it has met this many.
	mostNames = 1000
)

// Dialer opens TCP connections. The standard dialer waits 5 s for a lost lookup, which every later dial of that name
// joins, and 2 s or more for each dead address of a name. The zero value is ready, and safe for concurrent use.
//
// While lookups are silent, or fail in any way, it dials the addresses that a name had last. So the caller must check who answers.
type Dialer struct {
	// Tests replace these.
	lookup  func(ctx context.Context, host string) ([]string, error)
	connect func(ctx context.Context, network, address string) (net.Conn, error)

	mu    sync.Mutex
	names map[string]*name
}

// name is what is known of a host. It is guarded by Dialer.mu.
type name struct {
	addresses []string      // by the last lookup that succeeded
	err       error         // of the last lookup
	looking   chan struct{} // closed when the present lookup ends; nil if there is none
}

// Dial connects to a host and port.
func (d *Dialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	connect := d.connect
	if connect == nil {
		connect = new(net.Dialer).DialContext
	}
	host, port, _ := net.SplitHostPort(address) // connect reports a malformed address
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return connect(ctx, "tcp", address)
	}
	addresses, unresolved := d.resolve(ctx, host)
	if len(addresses) == 0 {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: unresolved}
	}
	conn, err := Race[net.Conn]{
		Attempt: func(ctx context.Context, number int) (net.Conn, error) {
			return connect(ctx, "tcp", net.JoinHostPort(addresses[number], port))
		},
		Pause: dialPause, Discard: func(conn net.Conn) { _ = conn.Close() },
	}.Among(ctx, len(addresses))
	if err != nil && unresolved != nil {
		err = fmt.Errorf("%w (that is the last address known, after %s)", err, unresolved.Error())
	}
	return conn, err
}

// resolve returns the latest addresses of a host, also beside the error of a lookup that has failed since. "No such name" is
// no better evidence than any other failure: a zone that has lapsed, or a resolver with the wrong view, answers that too.
func (d *Dialer) resolve(ctx context.Context, host string) ([]string, error) {
	d.mu.Lock()
	if d.names == nil || len(d.names) > mostNames {
		d.names = map[string]*name{}
	}
	n := d.names[host]
	if n == nil {
		n = new(name)
		d.names[host] = n
	}
	if n.looking == nil {
		n.looking = make(chan struct{})
		go d.lookUp(context.WithoutCancel(ctx), host, n) // a slow answer still serves the next dial
	}
	looking, known := n.looking, n.addresses
	d.mu.Unlock()

	var silence <-chan time.Time
	if known != nil {
		silence = time.After(dialPause)
	}
	select {
	case <-silence:
		return known, nil
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: "no answer", UnwrapErr: ctx.Err(), IsTimeout: true}
	case <-looking:
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return n.addresses, n.err
}

func (d *Dialer) lookUp(ctx context.Context, host string, n *name) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	servers := nameservers{connect: new(net.Dialer).DialContext}
	addresses, err := Race[[]string]{Pause: 2 * dialPause, Attempt: func(ctx context.Context, number int) ([]string, error) {
		if d.lookup != nil {
			return d.lookup(ctx, host)
		}
		if number > 0 { // Only the system's own order of servers may decide that a name is unknown.
			if found, err := addressesOf(ctx, servers.only(number%mostNameservers), host); err == nil {
				return found, nil
			}
		}
		return addressesOf(ctx, new(net.Resolver), host)
	}}.Repeat(ctx)
	d.mu.Lock()
	defer d.mu.Unlock()
	if n.err = err; err == nil {
		n.addresses = addresses
	}
	close(n.looking)
	n.looking = nil
}
