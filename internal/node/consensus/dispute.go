package consensus

import (
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
)

// When a follower refuses its leader's entries, either may be at fault. An honest leader that most voters refuse
// resigns, and a dishonest one does not, so they give it up by themselves. A follower stops its own process only on a
// certificate which proves that the others have committed what it refuses. On the leader's word alone, one operator
// could stop every node.

// dispute is a follower's quarrel with its leader.
type dispute struct {
	agreedAt time.Duration            // when there last was none
	lasts    bool                     // for longer than an honest leader takes to resign
	others   map[string]time.Duration // until when each voter's word holds that its own dispute lasts
	invalid  *invalidEntry            // the last that it has refused as such
}

// note tells whether the dispute has just come to last.
func (d *dispute) note(disputes bool, now, patience time.Duration) (began bool) {
	if !disputes {
		d.agreedAt = now
	}
	before := d.lasts
	d.lasts = now-d.agreedAt > patience
	return d.lasts && !before
}

func (d *dispute) heard(name string, disputes bool, until time.Duration) {
	if !disputes {
		delete(d.others, name)
		return
	}
	if d.others == nil {
		d.others = map[string]time.Duration{}
	}
	d.others[name] = until
}

// watchDispute gives up a leader that a quorum has long refused.
func (c *Core) watchDispute() {
	f := c.following
	if f == nil {
		return
	}
	d, now := &f.dispute, c.clock.now
	if d.note(f.refusal != NotRefused || f.aside != nil && f.aside.needsCertificate, now, c.timing.failAfter()+2*c.reach) {
		c.pingAt = now
	}
	if d.lasts && quorum(c.log.Roster(), func(name string) bool { return name == c.name || now < d.others[name] }) {
		f.deafUntil = max(f.deafUntil, now+c.timing.failAfter())
		c.loseLeader(f.leader, "most voters refuse its entries")
	}
}

// invalidEntry follows the leader's log past an entry that this node cannot apply, by its hashes alone.
type invalidEntry struct {
	position uint64
	why      error
	tree     *merkle.Edge
}

// newInvalidEntry is for entries with those leaves, which the log has refused at its tip.
func newInvalidEntry(log Log, leaves []merkle.Hash, why error) *invalidEntry {
	tree, err := merkle.EdgeAt(log, log.Size())
	if err != nil {
		return nil
	}
	for _, leaf := range leaves {
		tree.Append(leaf)
	}
	return &invalidEntry{log.Size(), why, tree}
}

// liesUnder takes the entries of an append, and tells whether its certificate is for a log that holds the invalid one.
func (e *invalidEntry) liesUnder(m *Message) bool {
	for c := m.Certificate; ; e.tree.Append(merkle.LeafHash(m.Entries[e.tree.Size()-m.Size])) {
		if c != nil && c.Size > e.position && c.Size == e.tree.Size() && c.Root == e.tree.Root() {
			return true
		}
		if e.tree.Size() < m.Size || e.tree.Size() >= m.end() {
			return false
		}
	}
}

// pursueInvalid is for an append that is rejected. e may be nil.
func (c *Core) pursueInvalid(e *invalidEntry, m *Message) {
	if e != nil && e.liesUnder(m) && c.signedByQuorum(m.Certificate) {
		c.fatalf("the other nodes have committed entry %d, which this node refuses: %w. "+
			"Upgrade it if it runs an old release; otherwise move its data folder aside while the other voters commit, and keep that until the node is ready again", e.position, e.why)
	}
}

// signedByQuorum goes by the sets at the log's tip, since a certificate for another log has no checkpoint here.
func (c *Core) signedByQuorum(certificate *entry.Certificate) bool {
	return receipt.CheckSignaturesWith(sig.VerifyAll, c.config.Ledger, certificate, setsOf(c.log.Roster())...) == nil
}

// provePrefix shows a follower that refuses this leader's entries what the certified ledger holds up to its commit point.
func (c *Core) provePrefix(p *progress, size uint64) {
	if c.certificate == nil || size == 0 || c.clock.since(p.provedAt) < c.timing.Heartbeat {
		return
	}
	size, p.provedAt = min(size, c.certificate.Size), c.clock.now
	tree, err := c.treeAt(size)
	if err != nil {
		return
	}
	if path, err := merkle.ProveConsistency(c.log, size, c.certificate.Size); err == nil {
		c.send(p.name, &Message{Kind: KindPrefix, Size: size, Tree: tree, Certificate: c.certificate, Path: path})
	}
}

func (c *Core) onPrefix(m *Message) {
	if c.following == nil || c.following.refusal != RefusedInvalid || m.Size > c.commit {
		return
	}
	own, err := c.treeAt(m.Size)
	if err == nil && own != m.Tree && merkle.CheckConsistency(m.Size, m.Tree, m.Certificate.Size, m.Certificate.Root, m.Path) == nil && c.signedByQuorum(m.Certificate) {
		c.fatalf("the ledger has forked: the first %d entries of leader %s are certified, and are not those that this node has committed. "+
			"Keep every node's data folder as it is, and tell the members: this one may hold the only copy of saved writes", m.Size, c.following.leader)
	}
}
