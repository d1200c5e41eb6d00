package pool

import (
	"errors"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/merkle"
)

func (p *Pool) addExport(source *Source) error {
	e, err := audit.OpenUnder(source.Name, p.trust)
	if err == nil {
		_, err = p.trust.WithAnchor(e.Anchor)
	}
	if err != nil {
		return err
	}
	end := prefixOf(e.Anchor.Certificate)
	p.addLogs(&Log{Source: source, End: end.Size, Settled: end.Size, Committed: end, Last: end, reader: export{e}})
	p.Proofs = append(p.Proofs, Proof{Name: source.Name, Anchor: e.Anchor})
	return nil
}

type export struct{ *audit.Export }

func (e export) edgeAt(size uint64) (*merkle.Edge, error) { return merkle.EdgeAt(e, size) }

// read stops at a gap and at damage, so that another log can give those entries.
func (e export) read(from uint64) ([][]byte, []*entry.Certificate, error) {
	const bundle = 256
	end := min((from/bundle+1)*bundle, e.Size())
	for _, gap := range e.Gaps() {
		if gap.End > from {
			end = min(end, gap.First)
		}
	}
	if from >= end {
		return nil, nil, errors.New("the export lacks it, since the members have accepted its loss")
	}
	entries, err := e.Entries(from, end)
	for i, data := range entries {
		if leaf, err := e.Node(0, from+uint64(i)); err == nil && leaf != merkle.LeafHash(data) { // The replay checks what a damaged tile cannot.
			return entries[:i], nil, errors.New("the entry is damaged, since it does not match the export's hash of it")
		}
	}
	return entries, nil, err
}
