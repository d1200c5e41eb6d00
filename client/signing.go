package client

import (
	"crypto"
	"slices"
	"time"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/outbox"
	"tidewater.example/tidewater/sig"
)

// A key outside the process, such as in an HSM, signs slowly and may fail or hang. So no caller waits for it itself, and it gets
// only a few requests at a time. The writes that come meanwhile stay in the outbox, and share the next signature: the
// slower the key, the larger the requests. journal/decisions/keys-in-an-hsm.md has the figures.
const (
	outsideSigners = 2
	// slowSignature is when the key, and not the node, becomes the reason that is given for a wait.
	slowSignature = 200 * time.Millisecond
)

// signsApart tells whether a flight needs a governance key that is outside the process. Trade must not wait for that device.
func (f *flight) signsApart() bool {
	return f.Writes[0].Governing && isOutside(f.writer.client.profile.GovernanceKey)
}

// signApart is sign for such a flight, which has a goroutine of its own. They go to the key one at a time, and in order.
func (f *flight) signApart() error {
	if err := f.awaitEarlier(); err != nil {
		return err
	}
	f.writer.governing <- struct{}{}
	defer func() { <-f.writer.governing }()
	if f.writer.client.life.Err() != nil {
		return errClosed()
	}
	return f.sign()
}

func isOutside(key sig.Signer) bool { return key != nil && !sig.InMemory(key) }

// withSigners returns the profile with the keys that the options give in place of its own.
func (p *Profile) withSigners(options Options) (_ *Profile, err error) {
	if options.WriterKey == nil && options.GovernanceKey == nil {
		return p, nil
	}
	changed := *p
	for key, given := range map[*sig.Signer]crypto.Signer{&changed.WriterKey: options.WriterKey, &changed.GovernanceKey: options.GovernanceKey} {
		if given == nil {
			continue
		}
		if *key, err = sig.NewSigner(given); err != nil {
			return nil, err
		}
	}
	return &changed, nil
}

// TryKey fails unless the key that the client connects with can sign now. That is its writer key, unless it is Governing.
func (c *Client) TryKey() error {
	if !isOutside(c.credential) {
		return nil
	}
	number := c.profile.WriterKeyNumber
	if c.options.Governing {
		number = c.profile.GovernanceKeyNumber
	}
	err := tryKey(c.credential)
	if c.reportSigning(number, err); err != nil {
		return errCannotSign(err)
	}
	return nil
}

func (c *Client) reportSigning(key uint32, err error) {
	if c.options.Signed != nil {
		c.options.Signed(key, err)
	}
}

func errCannotSign(cause error) *Error { return errorOf(network.CannotSign(cause)) }

// sign makes the flight's request.
func (f *flight) sign() (err error) {
	if signed := f.Writes[0].Call.Owner.(*submission).signed; signed != nil {
		f.request = *signed
		f.request.Serial = f.Extras.Serial // which needs no signature
		return nil
	}
	c, key := f.writer.client, f.draft()
	ledger := c.verifier.Trust().ID()
	if private, ok := key.(*sig.PrivateKey); ok {
		f.request.Sign(ledger, private)
		return nil
	}
	defer time.AfterFunc(slowSignature, f.writer.blameKey).Stop()
	err = f.request.SignWith(ledger, key)
	c.reportSigning(f.request.Key, err)
	return err
}

// draft makes the flight's request but for its signature, and returns the key that it names.
func (f *flight) draft() sig.Signer {
	c := f.writer.client
	key, number := c.profile.WriterKey, c.profile.WriterKeyNumber
	if f.Writes[0].Governing {
		key, number = c.profile.GovernanceKey, c.profile.GovernanceKeyNumber
	}
	f.request = entry.Request{Member: c.profile.Name, Key: number, Expiry: f.Expiry, Extras: f.Extras, Bodies: slices.Grow(f.oneBody[:0], len(f.Writes))}
	if f.Extras.Serial.Number > 0 { // the ledger takes extras
		f.request.Clock, f.request.Resets = f.link.Node.ClockToSign(), c.resetsToSign(f.Extras.Serial)
	}
	for _, w := range f.Writes {
		f.request.Bodies = append(f.request.Bodies, w.Body)
	}
	return key
}

func (w *writer) blameKey() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.holdup = errorf(NotNow, RuleCannotSign, "the HSM or other signer that holds the key has not answered")
}

// unsigned ends the writes of a flight that has no signature. They do not wait for the key to come back, since that
// usually takes a person, and their callers may have another gateway.
func (f *flight) unsigned(cause error) {
	fate, found := outbox.Fate{Step: outbox.Denied, Harmless: true}, finding{cause: errCannotSign(cause)}
	f.carryOut(ruling{fates: slices.Repeat([]outbox.Fate{fate}, len(f.Writes)), findings: slices.Repeat([]finding{found}, len(f.Writes))})
}
