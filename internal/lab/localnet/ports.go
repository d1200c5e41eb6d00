package localnet

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
)

// Ports lie below the range from which systems pick the ports of outgoing connections, so none is
// taken that way while its node is down. That range starts at 16384 on some Linux systems.
const (
	firstPort = 10000
	portCount = 6000
)

// claimsDir holds a link for each port in use, to the folder of its network. So a stopped node keeps
// its port from other networks, for as long as that folder exists.
func claimsDir() string {
	return filepath.Join(os.TempDir(), "tidewater-ports-"+strconv.Itoa(os.Getuid()))
}

// FreeAddress returns a loopback address that is this network's alone.
func (n *Network) FreeAddress() (string, error) {
	if err := os.MkdirAll(claimsDir(), 0o700); err != nil {
		return "", err
	}
	for range 1000 {
		number := firstPort + rand.IntN(portCount)
		port := strconv.Itoa(number)
		claim := filepath.Join(claimsDir(), port)
		if err := os.Symlink(n.Dir, claim); errors.Is(err, fs.ErrExist) {
			if _, err := os.Stat(claim); errors.Is(err, fs.ErrNotExist) {
				_ = os.Remove(claim) // its network is gone
			}
			continue
		} else if err != nil {
			return "", err
		}
		address := net.JoinHostPort("127.0.0.1", port)
		if n.hold(address, number) == nil {
			return address, nil
		}
		_ = os.Remove(claim)
	}
	return "", fmt.Errorf("found no free loopback port from %d to %d", firstPort, firstPort+portCount-1)
}

// hold checks that nothing listens at an address, and takes a UDP port that stands for it until the
// network is closed or this process ends. Other users have other claims, but they all meet that port.
func (n *Network) hold(address string, port int) error {
	token, err := net.ListenPacket("udp", net.JoinHostPort("127.0.0.1", strconv.Itoa(port-portCount))) // the node needs that of the same number
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return errors.Join(err, token.Close())
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.tokens = append(n.tokens, token)
	return listener.Close()
}

// releasePorts is tidiness: FreeAddress reclaims whatever it misses.
func (n *Network) releasePorts() {
	n.mu.Lock()
	for _, token := range n.tokens {
		_ = token.Close()
	}
	n.tokens = nil
	n.mu.Unlock()
	claims, _ := os.ReadDir(claimsDir())
	for _, claim := range claims {
		path := filepath.Join(claimsDir(), claim.Name())
		if owner, _ := os.Readlink(path); owner == n.Dir {
			_ = os.Remove(path)
		}
	}
}
