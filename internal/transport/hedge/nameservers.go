package hedge

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
)

// mostNameservers is how many a resolver takes from resolv.conf.
const mostNameservers = 3

var errPassedOver = errors.New("this attempt asks another nameserver")

// nameservers lets the attempts at one lookup ask different servers. A resolver always begins with the first, and waits 5 s
// for it. It does not list its servers, so they are learnt as it dials them.
type nameservers struct {
	connect func(ctx context.Context, network, address string) (net.Conn, error)

	mu   sync.Mutex
	seen []string
}

// only returns a resolver that asks the server with the given number, from 0. It fails at once if there is no such server.
func (s *nameservers) only(number int) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if s.numberOf(address) != number {
			return nil, errPassedOver
		}
		return s.connect(ctx, network, address)
	}}
}

func (s *nameservers) numberOf(address string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.seen, address) {
		s.seen = append(s.seen, address)
	}
	return slices.Index(s.seen, address)
}

// addressesOf returns as soon as ctx ends, as an attempt in a race must. Resolver.LookupHost would wait out a silent server.
func addressesOf(ctx context.Context, resolver *net.Resolver, host string) (addresses []string, err error) {
	found, err := resolver.LookupIPAddr(ctx, host)
	for _, address := range found {
		addresses = append(addresses, address.String())
	}
	return addresses, err
}
