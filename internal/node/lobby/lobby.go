// Package lobby picks the connection that must give way when callers whom a node does not know have used up their room.
//
// Keys cost nothing, so such callers can be told apart only by their addresses. The oldest connection of the address that
// has most gives way. So connections that only sit there keep nobody out, and a flood displaces a caller at another address
// only if it comes from about as many addresses as there are places.
package lobby

import (
	"container/list"
	"net"
	"net/netip"
	"sync"
)

// Lobby is safe for concurrent use. Its zero value is empty.
type Lobby[T any] struct {
	mu       sync.Mutex
	bySource map[netip.Prefix]*list.List // of *guest[T], oldest first
	arrivals uint64
	size     int
}

type guest[T any] struct {
	value   T
	arrival uint64
	source  netip.Prefix
	place   *list.Element // nil once it has left
}

// sourceOf counts an IPv6 network as one address, since one host can use all of it.
func sourceOf(from net.Addr) netip.Prefix {
	tcp, _ := from.(*net.TCPAddr)
	address := tcp.AddrPort().Addr().Unmap()
	source, _ := address.Prefix(min(address.BitLen(), 64))
	return source
}

// Enter holds a connection until leave is called, which may happen more than once, or until it is ousted.
func (l *Lobby[T]) Enter(from net.Addr, conn T) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	g := &guest[T]{value: conn, arrival: l.arrivals, source: sourceOf(from)}
	if l.bySource == nil {
		l.bySource = map[netip.Prefix]*list.List{}
	}
	if l.bySource[g.source] == nil {
		l.bySource[g.source] = list.New()
	}
	g.place, l.arrivals, l.size = l.bySource[g.source].PushBack(g), l.arrivals+1, l.size+1
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.remove(g)
	}
}

// Len returns how many connections it holds.
func (l *Lobby[T]) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.size
}

// Oust takes out the connection that must give way, unless there is none.
func (l *Lobby[T]) Oust() (conn T, found bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var victim *guest[T]
	most := 0
	for _, held := range l.bySource {
		if oldest := held.Front().Value.(*guest[T]); held.Len() > most || held.Len() == most && oldest.arrival < victim.arrival {
			victim, most = oldest, held.Len()
		}
	}
	if victim == nil {
		return conn, false
	}
	l.remove(victim)
	return victim.value, true
}

func (l *Lobby[T]) remove(g *guest[T]) {
	if g.place == nil {
		return
	}
	held := l.bySource[g.source]
	if held.Remove(g.place); held.Len() == 0 {
		delete(l.bySource, g.source)
	}
	g.place, l.size = nil, l.size-1
}
