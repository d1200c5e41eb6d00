package pool

import (
	"errors"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// addProvedEntries makes a log of the one entry in each verified receipt.
func (p *Pool) addProvedEntries(source *Source, proofs []Proof) {
	for _, proof := range proofs {
		if r := proof.Receipt; r != nil && !proof.GivenUp {
			p.fillers = append(p.fillers, &Log{Source: source, First: r.Position, End: r.Position + 1, Settled: r.Position + 1, reader: oneEntry(r.Entry)})
		}
	}
}

// Copies returns all that can give entries: the logs, and then those that only fill their holes.
func (p *Pool) Copies() []*Log { return slices.Concat(p.Logs, p.fillers) }

type oneEntry []byte

func (e oneEntry) read(uint64) ([][]byte, []*entry.Certificate, error) { return [][]byte{e}, nil, nil }

func (oneEntry) edgeAt(uint64) (*merkle.Edge, error) { return nil, errors.New("a receipt has no edge") }
