package pool

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/merkle"
)

func (p *Pool) addExport(dir string) error {
	e, err := audit.OpenUnder(dir, p.trust)
	if err == nil {
		_, err = p.trust.WithAnchor(e.Anchor)
	}
	if err != nil {
		return err
	}
	c := e.Anchor.Certificate
	p.Logs = append(p.Logs, &Log{Name: dir, Committed: c.Size, Last: merkle.Prefix{Size: c.Size, Root: c.Root}, reader: export{e}})
	p.Proofs = append(p.Proofs, Proof{Name: dir, Anchor: e.Anchor})
	return nil
}

type export struct{ *audit.Export }

// Read stops at a gap and at damage, so that another log can give those entries.
func (e export) Read(from uint64) ([][]byte, []*entry.Certificate, error) {
	const bundle = 256
	end := min((from/bundle+1)*bundle, e.Size())
	for _, gap := range e.Gaps() {
		if gap.End > from {
			end = min(end, gap.First)
		}
	}
	if from >= end {
		return nil, nil, nil
	}
	entries, err := e.Entries(from, end)
	for i, data := range entries {
		if leaf, err := e.Node(0, from+uint64(i)); err == nil && leaf != merkle.LeafHash(data) { // The replay checks what a damaged tile cannot.
			return entries[:i], nil, nil
		}
	}
	return entries, nil, err
}
