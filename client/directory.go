package client

import (
	"context"
	"os"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
)

// cacheFile holds the newest directory, with its whole proof. It is verified again at each start.
const cacheFile = "network.json"

// Directory returns the admitted nodes, verified from the genesis, after asking a node for its newest.
// They are not behind the session.
func (c *Client) Directory(ctx context.Context) (*governance.Directory, error) {
	return inOneEra(c, func(order *receipt.Trust) (*governance.Directory, error) { return c.directory(ctx, order) })
}

func (c *Client) directory(ctx context.Context, order *receipt.Trust) (*governance.Directory, error) {
	seen := c.session.MinSize()
	for more := true; more; {
		call := c.network.DirectoryCall()
		q := c.errand.question(c.options.Node, order)
		q.Kind, q.Body, q.Fresh = protocol.KindDirectory, call, true
		failure := c.network.Ask(ctx, q, func(_ *network.Link, body []byte) (err error) {
			if more, err = c.network.Learn(call, body); more || err != nil {
				return err
			}
			if err := c.session.Advance(seen, c.network.ListedSize()); err != nil {
				return protocol.Failf(protocol.CodeUnavailable, "its directory is behind: %v", err) // the call cannot tell it the session
			}
			return nil
		})
		if failure != nil {
			return nil, c.errand.failure(failure)
		}
	}
	return c.network.Listed(), nil
}

// KnownDirectory returns the newest directory that the client or its profile has verified. It asks no node.
func (c *Client) KnownDirectory() *governance.Directory { return c.network.Listed() }

func (p *Profile) readCache() (body []byte) {
	if p.Dir != "" {
		body, _ = os.ReadFile(p.path(cacheFile)) // a missing file does not parse
	}
	return body
}

// writeCache stores the newest directory in a profile, with the whole lineage.
func (c *Client) writeCache(p *Profile) error {
	proof, replace := c.network.Proof(), files.Replace
	if proof == nil {
		return nil
	} else if other := c.replaceFile.Load(); other != nil {
		replace = *other
	}
	return replace(p.path(cacheFile), proof, 0o644)
}

// storeDirectory brings the profile's directory up to date.
func (c *Client) storeDirectory() {
	if c.network.TakeNews() && !c.options.Ephemeral {
		_ = c.writeCache(c.profile) // a read-only profile still works, from older addresses
	}
}
