package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
)

// verifier holds the lineage, and remembers recent certificates so that each is checked once, however
// many connections bring it.
type verifier struct {
	trust   atomic.Pointer[receipt.Trust]
	largest atomic.Uint64 // the size of the longest certificate that it has checked

	mu     sync.Mutex
	recent [251]*certified                       // by size, modulo a prime so that batches of any regular length spread
	parsed [251]atomic.Pointer[certificateFrame] // by hash
}

var hashSeed = maphash.MakeSeed()

type certificateFrame struct {
	body []byte
	*certified
}

// certified is a certificate that may not have been checked yet.
type certified struct {
	*entry.Certificate
	mu        sync.Mutex
	goodUnder atomic.Pointer[receipt.Trust] // a longer lineage may put it out of range
}

func (c *Client) openVerifier(trust *receipt.Trust) error {
	if other := c.options.ShareWith; other != nil {
		if c.verifier = other.verifier; c.verifier.trust.Load().ID() != trust.ID() {
			return errors.New("the client to share with is of another ledger")
		}
		c.verifier.restart(trust)
		return nil
	}
	c.verifier = new(verifier)
	c.verifier.trust.Store(trust)
	return nil
}

// restart goes on from a trust's recovery order, unless it has none or a client that shares the verifier has done so.
func (v *verifier) restart(trust *receipt.Trust) {
	if trust.Order() != nil && trust.Fingerprint() != v.trust.Load().Fingerprint() {
		v.trust.Store(trust)
		v.largest.Store(0)
	}
}

// intern returns the one record of a certificate. Signers are compared too, so that a node's bad copy
// can neither borrow a good one's standing nor spoil it.
func (v *verifier) intern(c *entry.Certificate) *certified {
	v.mu.Lock()
	defer v.mu.Unlock()
	slot := &v.recent[c.Size%uint64(len(v.recent))]
	if known := *slot; known == nil || known.Checkpoint != c.Checkpoint || !slices.Equal(known.Signers, c.Signers) {
		*slot = &certified{Certificate: c}
	}
	return *slot
}

// recentOf returns the certificate that a node has lately sent for a size, or nil. It may be for another size.
func (v *verifier) recentOf(size uint64) *certified {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.recent[size%uint64(len(v.recent))]
}

// parse is intern for the body of a frame. Every connection brings the same ones, so each is parsed once.
func (v *verifier) parse(body []byte) (*certified, error) {
	slot := &v.parsed[maphash.Bytes(hashSeed, body)%uint64(len(v.parsed))]
	if known := slot.Load(); known != nil && bytes.Equal(known.body, body) {
		return known.certified, nil
	}
	c, err := protocol.ParseCertificate(body)
	if err != nil {
		return nil, err
	}
	known := &certificateFrame{body, v.intern(c)}
	slot.Store(known)
	return known.certified, nil
}

func (v *verifier) check(c *certified) error {
	trust := v.trust.Load()
	if c.goodUnder.Load() == trust {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.goodUnder.Load() == trust {
		return nil
	}
	err := trust.CheckCertificateWith(sig.VerifyAll, c.Certificate)
	if err == nil {
		raise(&v.largest, c.Size)
		c.goodUnder.Store(trust)
	}
	return err
}

func (v *verifier) extend(links []entry.Link) error {
	for {
		old := v.trust.Load()
		longer, err := old.Extend(links)
		if err != nil || v.trust.CompareAndSwap(old, longer) {
			return err
		}
	}
}

func (v *verifier) checkInclusion(i *protocol.Inclusion) error {
	if i.Certificate == nil {
		return errors.New("the certificate is missing")
	}
	if err := v.check(v.intern(i.Certificate)); err != nil {
		return err
	}
	return merkle.CheckInclusion(merkle.LeafHash(i.Entry), i.Position, i.Certificate.Size, i.Path, i.Certificate.Root)
}

// checkConsistency parses the reply to a Consistency call, and checks its certificate.
func (v *verifier) checkConsistency(body []byte) (*protocol.ConsistencyReply, error) {
	reply, err := protocol.ParseJSON[protocol.ConsistencyReply](body)
	if err != nil {
		return nil, err
	}
	if reply.Certificate == nil {
		return nil, errors.New("the certificate is missing")
	}
	return reply, v.check(v.intern(reply.Certificate))
}

// withLineage runs a check, and again after asking the node for its lineage if the check met a node
// set that the client has not heard of. It may wait, so it must not run on a link's read loop.
func (l *link) withLineage(ctx context.Context, check func() error) error {
	if err := check(); !errors.Is(err, receipt.ErrUnknownSet) {
		return err
	}
	// Many replies meet a new set at once; one of them asks, and the others share its failure. Otherwise a node that
	// cites a set and never shows it would hold each of them up in turn.
	failures := l.unlearnt.Load()
	select {
	case l.learning <- struct{}{}:
		defer func() { <-l.learning }()
	case <-ctx.Done():
		return fmt.Errorf("%w: it has yet to show its lineage", errLinkLost)
	}
	if err := check(); !errors.Is(err, receipt.ErrUnknownSet) {
		return err
	}
	if l.unlearnt.Load() != failures {
		return fmt.Errorf("%w: it has not shown its lineage", errLinkLost)
	}
	if err := l.node.client.network.refresh(ctx, l); err != nil {
		l.unlearnt.Add(1)
		l.node.shun()
		if _, failed := errors.AsType[*protocol.Failure](err); failed {
			// That failure is of this call, and says nothing of the one being checked.
			return fmt.Errorf("%w: it would not show its lineage: %s", errLinkLost, err.Error())
		}
		return err
	}
	return check()
}
