package trade

import (
	"math/big"

	"tidewater.example/tidewater/governance"
)

// A scene has one leaver and no newcomer, which keeps it small. A real ledger has any number of both, so a write that
// waits in vain in a scene may not do so there. What follows shows that, by having the real rules save it after such votes.

func newcomerFor(leaver string) string { return leaver + "-anew" }

// widen returns the members after votes that give the name in which a move acts to its signer, and any other leaver's to a newcomer.
func (m members) widen(by move) members {
	if m.successor != "" {
		m.successor = newcomerFor(m.left)
	}
	if by.For == m.left && by.For != "" {
		m.successor = by.signer
	} else if by.For != "" {
		m.second = governance.Succession{Leaver: by.For, Successor: by.signer}
	}
	return m
}

// savedAfterVotes returns the moves that wait in a state, and are saved after such votes: at once, or after an honour that the votes allow.
func (x *explorer) savedAfterVotes(n *node) *big.Int {
	saved := new(big.Int)
	if n.version1 || x.successors == nil {
		return saved
	}
	tryWidened := func(v view, m move) (state, bool) {
		v.members = n.widen(m)
		next, _, err := x.try(&v, m)
		return next, err == nil
	}
	at, _ := x.look(n.state)
	var honoured []*view
	for _, m := range x.moves {
		if m.Op != OpHonour || m.For != "" || n.successor == "" {
			continue
		}
		if m.who == n.left {
			m.For, m.signer = m.who, newcomerFor(m.who)
		}
		if next, ok := tryWidened(*at, m); ok {
			after, _ := x.look(next)
			honoured = append(honoured, after)
		}
	}
	for i, m := range x.moves {
		if n.notNow.Bit(i) == 0 || n.widen(m) == n.members && honoured == nil {
			continue
		}
		_, ok := tryWidened(*at, m)
		for _, after := range honoured {
			if !ok && (ops[m.Op].traits&followsHonour != 0) { // it names no version, so its bytes are the same
				_, ok = tryWidened(*after, m)
			}
		}
		if ok {
			saved.SetBit(saved, i, 1)
		}
	}
	return saved
}
