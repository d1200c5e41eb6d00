package governance

import (
	"errors"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// Subject is all that a proposal's hash covers, but for the ledger.
type Subject struct {
	Proposer string `json:"proposer"`
	Ref      string `json:"ref"`
	Motion   Motion `json:"motion"`
}

// DescribeDrafted says all that a write does, for a signer that has no network. A vote or a withdrawal needs its subject.
func DescribeDrafted(ledger entry.ID, w entry.Write, s *Subject) ([]string, error) {
	payload, err := parsePayload(w)
	if err != nil {
		return nil, err
	}
	say := sentences{Describe(w)}
	var named merkle.Hash
	switch payload := payload.(type) {
	case *ballot:
		named = payload.Proposal
	case *withdrawal:
		named = payload.Proposal
	case *Motion:
		return append(say, payload.describeNote()...), nil
	default:
		return say, nil
	}
	if s == nil || named != ProposalHash(ledger, s.Proposer, s.Ref, s.Motion) || w.Document != ProposalID(named) {
		return nil, errors.New("the draft has been altered: the proposal that it shows is not the one that its signature would be for")
	}
	for _, step := range s.Motion.Action.Describe() {
		say.add("that proposal, by %s, is to %s", s.Proposer, step)
	}
	return append(say, s.Motion.describeNote()...), nil
}

func (m Motion) describeNote() []string {
	if m.Note == "" {
		return nil
	}
	return []string{fmt.Sprintf("the proposer's note, which binds nobody, is %q", m.Note)}
}
