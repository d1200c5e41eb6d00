package check

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"runtime"
	"sync"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/sig"
)

// checkRoots holds every root that anyone was shown to the one ledger. Roots of prefixes of one
// list are consistent with each other, so no pair needs a proof of its own.
func (c *run) checkRoots() {
	for _, certificate := range c.record.Certificates {
		c.checkCheckpoint(certificate.Checkpoint)
	}
	hasher := rfc6962.DefaultHasher
	for _, p := range c.record.Proofs {
		c.checkCheckpoint(entry.Checkpoint{Size: p.Size, Root: p.Root})
		path := make([][]byte, len(p.Path))
		for i := range path {
			path[i] = p.Path[i][:]
		}
		if err := proof.VerifyInclusion(hasher, p.Position, p.Size, hasher.HashLeaf(p.Entry), path, p.Root[:]); err != nil {
			c.broke(ReceiptsVerify, "the receipt for position %d at size %d: %v", p.Position, p.Size, err)
		} else if p.Rejected != "" {
			c.broke(ReceiptsVerify, "the receipt for position %d fails offline: %s", p.Position, p.Rejected)
		}
	}
	nodes := map[string]bool{}
	for _, copied := range c.record.Copies {
		nodes[copied.Node] = true
		if c.history.roots[copied.Size] != copied.Root {
			c.broke(LedgersAgree, "the first %d entries of %s differ from the ledger", copied.Size, copied.Node)
		}
	}
	c.Copies = len(nodes)
}

func (c *run) checkCheckpoint(checkpoint entry.Checkpoint) {
	size := checkpoint.Size
	if root, ok := c.history.roots[size]; !ok || root != checkpoint.Root || c.history.slots[size-1].kind != entry.KindRoot {
		c.broke(RootsConsistent, "the certified root %v at size %d is not a checkpoint of the ledger", checkpoint.Root, size)
	}
}

// signature is a node's signature that is still to be verified.
type signature struct {
	voter    entry.Voter
	position uint64
	message  []byte
	value    sig.Signature
}

func (c *run) checkSigners() {
	c.verify(c.history.leaders)
	var pending []signature
	for i := range c.record.Certificates {
		pending = c.checkQuorum(&c.record.Certificates[i].Certificate, pending)
	}
	c.verify(pending)
}

// checkQuorum compares a certificate's signers with the sets that the ledger gives for its last
// position, and appends their signatures to pending.
func (c *run) checkQuorum(certificate *entry.Certificate, pending []signature) []signature {
	position := certificate.Size - 1
	sets := c.history.setsAt(position)
	if certificate.Set != sets[0].Number || certificate.Joint != (len(sets) == 2) {
		c.broke(OnlyVotersSign, "the certificate at size %d names set %d (joint: %t), but %d sets from number %d count there",
			certificate.Size, certificate.Set, certificate.Joint, len(sets), sets[0].Number)
	}
	text := fmt.Appendf(nil, "tidewater/%x\n%d\n%s\nsets %d", c.history.id[:], certificate.Size,
		base64.StdEncoding.EncodeToString(certificate.Root[:]), certificate.Set)
	if certificate.Joint {
		text = fmt.Appendf(text, " %d", certificate.Set+1)
	}
	text = append(text, '\n')
	signed := map[string]bool{}
	for _, signer := range certificate.Signers {
		voter, ok := findVoter(sets, signer.Node)
		if !ok {
			c.broke(OnlyVotersSign, "%s signed at size %d, where it is no voter", signer.Node, certificate.Size)
			continue
		}
		signed[signer.Node] = true
		pending = append(pending, signature{voter, position, text, signer.Signature})
	}
	for _, set := range sets {
		if !hasMajority(set.NodeSet, func(name string) bool { return signed[name] }) {
			c.broke(OnlyVotersSign, "no majority of set %d signed at size %d", set.Number, certificate.Size)
		}
	}
	return pending
}

func hasMajority(set entry.NodeSet, counts func(name string) bool) bool {
	count := 0
	for _, voter := range set.Voters {
		if counts(voter.Name) {
			count++
		}
	}
	return 2*count > len(set.Voters)
}

func (c *run) verify(signatures []signature) {
	valid := make([]bool, len(signatures))
	workers := min(runtime.GOMAXPROCS(0), 8)
	var all sync.WaitGroup
	for worker := range workers {
		all.Go(func() {
			for i := worker; i < len(signatures); i += workers {
				s := &signatures[i]
				valid[i] = ed25519.Verify(s.voter.Key[:], s.message, s.value[:])
			}
		})
	}
	all.Wait()
	for i, s := range signatures {
		if !valid[i] {
			c.broke(OnlyVotersSign, "the signature of %s at position %d is not valid", s.voter.Name, s.position)
		}
	}
}
