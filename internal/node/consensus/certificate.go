package consensus

import (
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
)

// tallied is a voter's signature in a tally. Many are never needed, so each is
// checked only when it is likely to go into a certificate.
type tallied struct {
	entry.Signer
	checked bool
	passed  bool // the leader has considered it for the far regions
}

// signCheckpoints signs every checkpoint above the given size that has become safe to sign, and
// returns them. The entries were checked when they were appended. A signature is a promise to hold
// them, so they must be synced under a stamp. And the node must still be in the root entry's term:
// once it may have voted for a candidate that lacks them, it can promise nothing.
//
// It signs each one, not only the newest, or voters at different points might never meet.
func (c *Core) signCheckpoints(above uint64) (signed []*checkpoint) {
	t, through := &c.tail, c.disk.stamped
	if !c.counts() || through <= t.considered {
		return nil
	}
	for _, p := range t.checkpoints[t.through(t.considered):t.through(through)] {
		if p.Size > above && p.root.Term == c.term && isVoter(p.roster, c.name) {
			signature := c.standing.key.Sign(p.Text(c.config.Ledger))
			p.own, c.standing.hasSigned = &signature, true
			signed = append(signed, p)
			c.addToTally(p, tallied{Signer: entry.Signer{Node: c.name, Signature: signature}, checked: true})
		}
	}
	t.considered = through
	return signed
}

// addToTally adds a signature to a tally. Each checkpoint goes by the sets that it names.
func (c *Core) addToTally(p *checkpoint, e tallied) {
	if !isVoter(p.roster, e.Node) || p.signedBy(e.Node) {
		return
	}
	if e.checked {
		p.tally = slices.Insert(p.tally, 0, e) // certificates take from the front
	} else {
		p.tally = append(p.tally, e)
	}
	t := &c.tallying
	if p.Size > t.ripe && len(p.tally) >= p.roster.Current.Majority() && quorum(p.roster, p.signedBy) {
		t.ripe = p.Size
	}
	if l := c.leading; l != nil && len(l.regions) > 0 && !slices.Contains(l.grown, p) {
		l.grown = append(l.grown, p)
	}
}

func (p *checkpoint) signedBy(name string) bool {
	return slices.ContainsFunc(p.tally, func(e tallied) bool { return e.Node == name })
}

// certify commits the newest checkpoint that has enough signatures. Every node does that, not only the leader.
func (c *Core) certify() {
	ripe := c.tail.checkpoints[:c.tail.through(c.tallying.ripe)]
	c.tallying.ripe = 0
	for _, p := range slices.Backward(ripe) {
		for quorum(p.roster, p.signedBy) {
			if certificate := c.assemble(p); certificate != nil {
				c.commitTo(p, certificate)
				return
			}
		}
	}
	c.checkAhead()
}

// checkAhead checks the signatures that the next commit has so far, so that it will wait only for the check of its last.
func (c *Core) checkAhead() {
	if len(c.tail.checkpoints) > 0 {
		c.checkTally(c.tail.checkpoints[0], func(string) bool { return true })
	}
}

// assemble makes a certificate from no more signatures than it needs. If one of them is bad, it
// removes that from the tally and returns nil.
func (c *Core) assemble(p *checkpoint) *entry.Certificate {
	certificate := &entry.Certificate{Checkpoint: p.Checkpoint}
	chosen := func(name string) bool {
		return slices.ContainsFunc(certificate.Signers, func(s entry.Signer) bool { return s.Node == name })
	}
	for _, set := range setsOf(p.roster) {
		for _, e := range p.tally {
			if set.Has(e.Node) && !chosen(e.Node) && !majority(&set, chosen) {
				certificate.Signers = append(certificate.Signers, e.Signer)
			}
		}
	}
	if !c.checkTally(p, chosen) {
		return nil
	}
	slices.SortFunc(certificate.Signers, func(a, b entry.Signer) int { return strings.Compare(a.Node, b.Node) })
	return certificate
}

// checkTally tells whether the signatures of the chosen voters all hold. It removes the bad ones from the tally.
func (c *Core) checkTally(p *checkpoint, chosen func(name string) bool) bool {
	var checks []sig.Check
	var places []int
	var text []byte
	for i, e := range p.tally {
		if e.checked || !chosen(e.Node) {
			continue
		}
		if text == nil {
			text = p.Text(c.config.Ledger)
		}
		voter, _ := p.roster.Voter(e.Node) // only voters are tallied
		checks, places = append(checks, sig.Check{Key: voter.Key, Message: text, Signature: e.Signature}), append(places, i)
	}
	if len(checks) == 0 {
		return true
	}
	sig.VerifyAll(checks)
	tallied := len(p.tally)
	for i, place := range slices.Backward(places) {
		if p.tally[place].checked = checks[i].OK; !checks[i].OK {
			c.eventf("ignoring a bad signature from %s on the checkpoint of size %d", p.tally[place].Node, p.Size)
			p.tally = slices.Delete(p.tally, place, place+1)
		}
	}
	return len(p.tally) == tallied
}

// onCertificate commits on another node's certificate. It makes no difference who assembled it.
func (c *Core) onCertificate(m *Message) {
	if p := c.tail.at(m.Certificate.Size); c.certifies(m, p) {
		c.commitTo(p, m.Certificate)
	}
}

// certifies tells whether a message's certificate proves a checkpoint committed. It must match this node's
// own tree, so it never stands for entries that merely sit at the same positions.
func (c *Core) certifies(m *Message, p *checkpoint) bool {
	if p == nil || p.Checkpoint != m.Certificate.Checkpoint {
		return false
	}
	if m.certifiedBy != p.roster {
		if err := receipt.CheckSignaturesWith(sig.VerifyAll, c.config.Ledger, m.Certificate, setsOf(p.roster)...); err != nil {
			c.eventf("ignoring a certificate of size %d: %v", p.Size, err)
			return false
		}
	}
	return true
}

func (c *Core) commitTo(p *checkpoint, certificate *entry.Certificate) {
	c.log.Commit(certificate)
	c.commit, c.commitTerm, c.certificate, c.effects.Committed = p.Size, p.root.Term, certificate, true
	c.committedRoster = p.roster
	c.dater.refusingSince, c.committedAt = 0, c.clock.now
	c.clock.committed(p.root.Time, c.standing.hasSigned)
	c.disk.committed(p.Size, c.clock.now, c.timing.Heartbeat)

	t := &c.tail
	covered := t.checkpoints[:t.through(p.Size)]
	t.discount(covered)
	t.checkpoints = t.checkpoints[len(covered):]
	for _, q := range covered {
		if !c.standing.confirmed && slices.Contains(q.root.Nonces, c.config.Nonce) {
			c.confirmByOthers()
		}
	}
	clear(covered)
	c.retireIfListed(p.roster)
}
