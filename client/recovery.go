package client

import (
	"os"
	"time"

	"tidewater.example/tidewater/client/internal/session"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/receipt"
)

// orderPoll is how often an open client looks whether a recovery order has been installed in its profile.
const orderPoll = time.Second

// Recovery is what a client tells when it has taken up a recovery order.
type Recovery struct {
	// Position is that of the order. The entries before it stand, and all later positions are given out anew.
	Position uint64
	// PastBase says that the session had seen entries which are void now, so its last writes may have to be made again.
	PastBase bool
}

// StoredSession returns the size of the ledger that a profile's session has seen under a trust. It asks no node.
func StoredSession(p *Profile, trust *receipt.Trust) (uint64, error) {
	return session.Stored(p.sessionPath(trust))
}

// Order returns what the client believes without a proof: the genesis, and the recovery order if one is installed.
func (c *Client) Order() *receipt.Trust { return c.order.Load() }

// followOrders takes up each recovery order that is installed in the profile while the client is open. It is no part
// of the client's background, since a disk that hangs must not hold up Close.
func (c *Client) followOrders() {
	var last os.FileInfo
	for c.sleep(orderPoll, nil) {
		file, err := os.Stat(c.profile.path(installed.File))
		if err != nil || last != nil && os.SameFile(last, file) {
			continue
		}
		trust, err := installed.Trust(c.profile.Dir, c.genesis)
		if err != nil {
			continue
		}
		if last = file; trust.Fingerprint() != c.Order().Fingerprint() && c.network.enter() {
			c.takeUp(trust)
			c.background.Done()
		}
	}
}

// takeUp leaves every node first, so that no answer of the old ones can enter the new session.
func (c *Client) takeUp(trust *receipt.Trust) {
	position := installed.Position(trust)
	c.order.Store(trust)
	c.verifier.Restart(trust)
	c.network.relist(new(governance.Directory), position)
	c.sleep(tick, nil)
	seen := c.session.Restart(c.profile.sessionPath(trust), trust.Order().Base.Size)
	c.network.relist(installed.Directory(trust, c.genesis), position)
	if c.options.Recovered != nil {
		c.options.Recovered(Recovery{Position: position, PastBase: seen > position})
	}
}

// relist is list for a directory that no root entry proves, and that may be of an earlier position than the last.
func (w *network) relist(directory *governance.Directory, position uint64) {
	w.caching.Lock()
	defer w.caching.Unlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.proof, w.certifiedClock = nil, 0
	w.list(directory, position)
}

// era names the stretch of history since a trust's newest recovery order. It is empty before the first.
func era(trust *receipt.Trust) string {
	fingerprint := trust.Fingerprint()
	return fingerprint[:min(len(fingerprint), eraDigits)]
}

const eraDigits = 16
