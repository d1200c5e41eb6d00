package pool

import (
	"slices"

	"tidewater.example/tidewater/merkle"
)

// Side is what one source shows of the committed history: its trees at some sizes, from which a fork's beginning can be told.
type Side struct {
	Name  string
	Trees []merkle.Prefix
}

// Sides returns a side for each source and each proof. A log's trees lie the further apart the older they are, by an eighth of their age.
func (p *Pool) Sides() (sides []Side) {
	add := func(name string, tree merkle.Prefix) {
		at := slices.IndexFunc(sides, func(s Side) bool { return s.Name == name })
		if tree.Size == 0 {
			return
		} else if at < 0 {
			at, sides = len(sides), append(sides, Side{Name: name})
		}
		sides[at].Trees = append(sides[at].Trees, tree)
	}
	for _, log := range p.Logs {
		add(log.Source.Name, log.Committed)
		if _, slow := log.reader.(unanchored); slow { // Each of its trees would take a pass from the genesis.
			continue
		}
		end := min(log.Settled, log.End)
		for age := uint64(1); log.First+age < end; age += max(1, age/8) {
			if tree, err := p.treeOf(log, end-age); err == nil {
				add(log.Source.Name, tree)
			}
		}
	}
	for _, proof := range p.Proofs {
		if proof.GivenUp {
			continue
		}
		add(proof.Name, prefixOf(proof.Certificate))
		if r := proof.Receipt; r != nil {
			add(proof.Name, merkle.Prefix{Size: r.Position + 1, Root: merkle.RootThrough(merkle.LeafHash(r.Entry), r.Position, r.Certificate.Size, r.Path)})
		}
	}
	return sides
}
