package governance

import (
	"crypto/sha256"
	"net/netip"
	"regexp"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

// Role is a node's part in the network.
type Role string

// The roles. A node that is leaving stays a voter until the handover.
const (
	Voter    Role = "voter"    // in the current set, or in the next during a transition
	Joiner   Role = "joiner"   // in the target, and in neither of those
	Observer Role = "observer" // replicates and serves reads
	Retired  Role = "retired"  // for good
)

// Peer is an admitted node.
type Peer struct {
	Name    string        `json:"name"`
	Owner   string        `json:"owner"`
	Address string        `json:"address"` // need not be unique: peers know each other by TLSKey
	Key     sig.PublicKey `json:"key"`     // signs checkpoints
	TLSKey  sig.PublicKey `json:"tls_key"`
	Role    Role          `json:"role"`
}

// Code is a release that nodes may run.
type Code struct {
	Version string `json:"version"`
	Apply   int    `json:"apply"` // that release's MaxApplyVersion
}

// Directory lists every node ever admitted, and what a node's report must show. Each root entry
// holds its hash, so a receipt for a root entry proves it to a client or to a lagging node.
type Directory struct {
	Nodes     []Peer          `json:"nodes"` // in order of admission
	Platforms []sig.PublicKey `json:"platforms"`
	Codes     []Code          `json:"codes"`

	hash   merkle.Hash
	hashOf *Directory // so that a copy, which may be changed, does not inherit the hash
}

// Encode returns the directory as canonical JSON.
func (d *Directory) Encode() []byte { return entry.MarshalCanonical(d) }

// Hash returns what root entries hold.
func (d *Directory) Hash() merkle.Hash {
	if d.hashOf == d {
		return d.hash
	}
	return sha256.Sum256(append([]byte("tidewater directory v1\n"), d.Encode()...))
}

// Node finds a node by name, also a retired one.
func (d *Directory) Node(name string) (Peer, bool) {
	return find(d.Nodes, func(n Peer) bool { return n.Name == name })
}

// CheckReport checks the report that a node shows when it connects. A retired node passes, so that
// it can be told of its retirement: callers decide by its Role what else it may do.
func (d *Directory) CheckReport(report Report) error {
	n, ok := d.Node(report.Node)
	if !ok {
		return rules.NotNow("unknown-node", "node %.40q has not been admitted", report.Node)
	}
	if n.Owner != report.Owner || n.Key != report.Key || n.TLSKey != report.TLSKey {
		return rules.Refuse("bad-report", "the report of %s names another owner or other keys than it was admitted with", n.Name)
	}
	return report.check(d.Platforms, d.Codes)
}

// These are spelled out, not left to a URL or version parser whose verdicts could change between
// releases. Nothing that they allow needs an escape in JSON.
var (
	addressPattern = regexp.MustCompile(`^([A-Za-z0-9_.-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\]):([1-9][0-9]{0,3}|[1-5][0-9]{4}|6[0-4][0-9]{3}|65[0-4][0-9]{2}|655[0-2][0-9]|6553[0-5])$`)
	versionPattern = regexp.MustCompile(`^[A-Za-z0-9._+-]{1,64}$`)
)

// CheckAddress accepts HOST:PORT, where the host is a name, an IPv4 address, or an IPv6 address in brackets.
func CheckAddress(address string) error {
	if !addressPattern.MatchString(address) {
		return rules.Refuse("malformed", "%.80q is not an address: use HOST:PORT, with a port from 1 to 65535", address)
	}
	return nil
}

// numericHost is an address whose host is meant as an IP address, since no top-level domain is all digits.
var numericHost = regexp.MustCompile(`^(\[.*\]|[0-9.]+):[0-9]+$`)

// CheckDialable is CheckAddress, and also refuses an address that names no one machine, such as 0.0.0.0. The ledger's
// rules take those, so it is for the programs that get an address from a person.
func CheckDialable(address string) error {
	if err := CheckAddress(address); err != nil {
		return err
	}
	if at, err := netip.ParseAddrPort(address); err != nil && numericHost.MatchString(address) {
		return rules.Refuse("malformed", "%s has neither a name nor a valid IP address", address)
	} else if err == nil {
		if ip := at.Addr().Unmap(); ip.IsUnspecified() || ip.IsMulticast() || ip == netip.AddrFrom4([4]byte{255, 255, 255, 255}) {
			return rules.Refuse("malformed", "%s names no one machine, so others cannot dial it: give the name or IP address at which they reach the node", address)
		}
	}
	return nil
}
