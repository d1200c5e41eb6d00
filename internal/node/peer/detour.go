package peer

import (
	"context"
	"fmt"
	"net"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/transport/detour"
	"tidewater.example/tidewater/sig"
)

// detourPause is long, since many clients may ask for a busy node at once, and each races other detours by itself.
const detourPause = 5 * redialAfter

// DialDetour returns a connection on which another node awaits the TLS handshake of the client that holds a key.
//
// Any member can set its node's address to one inside this node's own network. So whoever answers must prove to be
// that node before a client may send it a byte, and the error does not say what was found there.
func (m *Mesh) DialDetour(ctx context.Context, name string, client sig.PublicKey) (net.Conn, error) {
	target, _ := m.Register.Directory().Node(name)
	if !m.IsPeer(target.TLSKey) {
		return nil, fmt.Errorf("%.40q is not one of this node's peers", name)
	}
	won, err := m.reach(ctx, route{address: func() string { return m.address(name) }, protocol: transport.GuidedProtocol, pause: detourPause})
	if err == nil && won.key == target.TLSKey {
		return detour.Ask(ctx, won.conn, client[:])
	} else if err == nil {
		won.close()
	}
	return nil, fmt.Errorf("node %s is out of its reach, or its release takes no detours", name)
}

// IsPeer tells whether a TLS key is that of another node, which has not retired and is not shunned.
func (m *Mesh) IsPeer(key sig.PublicKey) bool {
	node, listed := m.Register.Directory().Node(m.holderOf(key))
	return listed && node.Name != m.Report.Node && node.Role != governance.Retired && !m.Shunned.has(node.Name)
}
