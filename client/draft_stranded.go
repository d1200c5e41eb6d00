package client

import (
	"context"
	"fmt"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/sig"
)

// A member is stranded if its governance key is offline and its only writer key is lost or revoked, since no node then answers it.
// It drafts the addition of a new key without the ledger, and another member submits that. From then on it connects under the new key.

// mendsOffline tells whether a client may have to replace a writer key that it cannot use. The place of a lost key
// is not known, so that of the new one must be named.
func (o *Options) mendsOffline() bool { return o.Offline && o.NewKeys != nil }

// replaceLostCredential has the client connect under a rotation's new key, if the writer key is missing or cannot sign.
func (c *Client) replaceLostCredential() {
	if c.credential == nil {
		c.stranded = fmt.Errorf("%s is missing", c.profile.WriterKeyPath())
	} else if c.stranded = tryKey(c.credential); c.stranded == nil {
		return
	}
	var err error
	c.credential, err = onDisk(c.life, c.disk, func() (sig.Signer, error) { return readKey(c.profile.path(pendingKeyFile)) })
	if err != nil || tryKey(c.credential) != nil {
		c.credential = sig.GenerateKey() // The rotation makes or replaces that key, or says why it cannot.
	}
}

// mending runs steps of a rotation as one call. A revoked key signs well, so only the nodes' answer shows that its
// profile is stranded. The steps then run again, in a client that does without that key.
func mending[T any](ctx context.Context, c *Client, steps func(context.Context, keyChanger) (T, error)) (T, error) {
	return changingKeys(ctx, c, func(ctx context.Context, c *Client) (T, error) {
		result, err := steps(ctx, c.keys())
		if !hasRule(err, RuleForbidden) || !c.options.mendsOffline() || c.options.Governing || c.stranded != nil {
			return result, err
		}
		keyless := *c.profile
		keyless.WriterKey = nil
		stranded, err := New(&keyless, c.genesis, c.options)
		if err != nil {
			return result, err
		}
		defer stranded.Close()
		return steps(ctx, stranded.on(c.errand).keys())
	})
}

// draftUnseen is draft for a stranded client whose key the nodes do not know yet.
func (c *Client) draftUnseen(w entry.Write) error {
	if w.Op != governance.OpChangeKeys {
		return errorf(WrongCall, "no-key", "%v", c.stranded)
	}
	return errUnsigned(&Unsigned{Draft: c.newDraft(governance.Key{Number: c.profile.GovernanceKeyNumber}, entry.TimeOf(time.Now()), 0, w)})
}
