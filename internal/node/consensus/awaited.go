package consensus

import (
	"slices"
	"sync"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/sig"
)

// awaiting shows the leader's uncommitted checkpoints to other goroutines, so that each link's can check the signatures
// that it brings. That only spares the core a check: it still makes any that it needs and that nobody has made.
type awaiting struct {
	mutex       sync.Mutex
	checkpoints []*awaited
}

// awaited is one of them. Only claimed ever changes.
type awaited struct {
	entry.Checkpoint
	roster  *governance.Roster
	claimed []string // the voters whose signatures have been taken up
}

// is tells whether a signature that holds for the one holds for the other.
func (a *awaited) is(p *checkpoint) bool {
	return a != nil && a.Checkpoint == p.Checkpoint && a.roster == p.roster
}

// add shows the checkpoint that ends the log.
func (w *awaiting) add(p *checkpoint, commit uint64) {
	added := &awaited{p.Checkpoint, p.roster, make([]string, 0, p.roster.Current.Majority())}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.checkpoints = append(slices.DeleteFunc(w.checkpoints, func(a *awaited) bool { return a.Size <= commit || a.Size >= p.Size }), added)
}

// claim returns the checkpoint of a signature, or nil if its certificate is unlikely to need that. The leader signs too.
func (w *awaiting) claim(s *Signed) *awaited {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, a := range w.checkpoints {
		if a.Size == s.Size && len(a.claimed) < a.roster.Current.Majority()-1 && !slices.Contains(a.claimed, s.Node) {
			a.claimed = append(a.claimed, s.Node)
			return a
		}
	}
	return nil
}

// CheckSignatures checks the newest signature of a received message, if this node awaits it, to take that work off Step.
// Any goroutine may call it.
func (c *Core) CheckSignatures(m *Message) {
	if len(m.Signatures) == 0 || m.signs != nil {
		return
	}
	s := &m.Signatures[len(m.Signatures)-1]
	if a := c.awaiting.claim(s); a != nil {
		if voter, known := a.roster.Voter(s.Node); known && sig.Verify(voter.Key, a.Text(c.config.Ledger), s.Signature) {
			m.signs = a
		}
	}
}
