// Package verifier checks the certificates and proofs that nodes send to a client. It asks no node.
package verifier

import (
	"bytes"
	"errors"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/client/internal/rising"
	"tidewater.example/tidewater/client/internal/trail"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
)

// Verifier holds the lineage, and remembers recent certificates so that each is checked once, however
// many connections bring it.
type Verifier struct {
	trust   atomic.Pointer[receipt.Trust]
	largest rising.Size

	mu     sync.Mutex
	byEra  map[string]trail.Trail                // of the checkpoints that have passed Check in each
	recent [251]*Certified                       // by size, modulo a prime so that batches of any regular length spread
	parsed [251]atomic.Pointer[certificateFrame] // by hash
}

var hashSeed = maphash.MakeSeed()

type certificateFrame struct {
	body []byte
	*Certified
}

// Certified is a certificate that may not have been checked yet.
type Certified struct {
	*entry.Certificate
	mu        sync.Mutex
	goodUnder atomic.Pointer[receipt.Trust] // a longer lineage may put it out of range
}

// New returns a verifier that begins with the lineage of a trust.
func New(trust *receipt.Trust) *Verifier {
	v := &Verifier{byEra: map[string]trail.Trail{}}
	v.trust.Store(trust)
	return v
}

// Trust returns the lineage as far as it has been verified.
func (v *Verifier) Trust() *receipt.Trust { return v.trust.Load() }

// Largest returns the size of the longest certificate that has passed Check.
func (v *Verifier) Largest() uint64 { return v.largest.Load() }

// LargestOf returns the largest checkpoint that has passed Check in the era of a name, or zero.
func (v *Verifier) LargestOf(era string) merkle.Prefix {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.byEra[era].Newest()
}

// TrailOf returns some of the checkpoints that have passed Check in the era of a name, and always the largest.
func (v *Verifier) TrailOf(era string) trail.Trail {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Clone(v.byEra[era])
}

func (v *Verifier) note(era string, c *entry.Certificate) {
	v.largest.Raise(c.Size)
	v.mu.Lock()
	defer v.mu.Unlock()
	if t := v.byEra[era]; c.Size > t.Newest().Size {
		if len(t) >= 2*trail.Length {
			t = trail.Merge(t)
		}
		v.byEra[era] = append(t, merkle.Prefix{Size: c.Size, Root: c.Root})
	}
}

// Restart goes on from a trust's recovery order, unless it has none or a client that shares the verifier has done so.
func (v *Verifier) Restart(trust *receipt.Trust) {
	if trust.Order() != nil && trust.Fingerprint() != v.trust.Load().Fingerprint() {
		v.trust.Store(trust)
		v.largest.Store(0)
	}
}

// Intern returns the one record of a certificate. Signers are compared too, so that a node's bad copy
// can neither borrow a good one's standing nor spoil it.
func (v *Verifier) Intern(c *entry.Certificate) *Certified {
	v.mu.Lock()
	defer v.mu.Unlock()
	slot := &v.recent[c.Size%uint64(len(v.recent))]
	if known := *slot; known == nil || known.Checkpoint != c.Checkpoint || !slices.Equal(known.Signers, c.Signers) {
		*slot = &Certified{Certificate: c}
	}
	return *slot
}

// RecentOf returns the certificate that a node has lately sent for a size, or nil. It may be for another size.
func (v *Verifier) RecentOf(size uint64) *Certified {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.recent[size%uint64(len(v.recent))]
}

// Parse is Intern for the body of a frame. Every connection brings the same ones, so each is parsed once.
func (v *Verifier) Parse(body []byte) (*Certified, error) {
	slot := &v.parsed[maphash.Bytes(hashSeed, body)%uint64(len(v.parsed))]
	if known := slot.Load(); known != nil && bytes.Equal(known.body, body) {
		return known.Certified, nil
	}
	c, err := protocol.ParseCertificate(body)
	if err != nil {
		return nil, err
	}
	known := &certificateFrame{body, v.Intern(c)}
	slot.Store(known)
	return known.Certified, nil
}

// Check verifies that a certificate is signed and is of the present history, unless it has done so under the present lineage.
func (v *Verifier) Check(c *Certified) error {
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
	if err == nil && trust.Standing(c.Checkpoint, 0, nil) != receipt.Stands {
		// It may be void, or the node may only be catching up. Any node that has caught up can show a newer one.
		return protocol.Failf(protocol.CodeUnavailable, "its certificate is from before the recovery")
	} else if err == nil {
		v.note(installed.EraOf(trust).Name(), c.Certificate)
		c.goodUnder.Store(trust)
	}
	return err
}

// Extend verifies links, and adds them to the lineage.
func (v *Verifier) Extend(links []entry.Link) error {
	for {
		old := v.trust.Load()
		longer, err := old.Extend(links)
		if err != nil || v.trust.CompareAndSwap(old, longer) {
			return err
		}
	}
}

// CheckInclusion verifies an entry's certificate, and its path to that.
func (v *Verifier) CheckInclusion(i *protocol.Inclusion) error {
	if i.Certificate == nil {
		return errors.New("the certificate is missing")
	}
	if err := v.Check(v.Intern(i.Certificate)); err != nil {
		return err
	}
	return merkle.CheckInclusion(merkle.LeafHash(i.Entry), i.Position, i.Certificate.Size, i.Path, i.Certificate.Root)
}

// CheckConsistency parses the reply to a Consistency call, and checks its certificate.
func (v *Verifier) CheckConsistency(body []byte) (*protocol.ConsistencyReply, error) {
	reply, err := protocol.ParseJSON[protocol.ConsistencyReply](body)
	if err != nil {
		return nil, err
	}
	if reply.Certificate == nil {
		return nil, errors.New("the certificate is missing")
	}
	return reply, v.Check(v.Intern(reply.Certificate))
}
