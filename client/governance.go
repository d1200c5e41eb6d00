package client

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

// Roster reads who takes part, and under which rules.
func (c *Client) Roster(ctx context.Context, read Read) (*governance.Roster, error) {
	values, err := c.Get(ctx, read, governance.RosterKey)
	if err != nil {
		return nil, err
	}
	return governance.DecodeRoster(values.Values[0])
}

// Proposal reads one proposal. Its content is checked against its id, so a member that got the id from
// the proposer sees what it will vote on, whichever node answers.
func (c *Client) Proposal(ctx context.Context, read Read, id string) (*Proposal, error) {
	return withLapses(ctx, c, read, func(l *lapses) (*Proposal, error) { return c.proposal(ctx, read, id, l) })
}

func (c *Client) proposal(ctx context.Context, read Read, id string, l *lapses) (*Proposal, error) {
	values, err := c.Get(ctx, read, governance.RosterKey, governance.ProposalKey(id))
	if err != nil {
		return nil, err
	}
	if values.Values[1] == nil {
		e := errorf(NotNow, "unknown-proposal", "this ledger has no proposal %.40q", id)
		e.Position = values.Position
		return nil, e
	}
	roster, err := governance.DecodeRoster(values.Values[0])
	if err != nil {
		return nil, err
	}
	p, err := c.decodeProposal(Row{Key: governance.ProposalKey(id), Value: values.Values[1]})
	if err != nil {
		return nil, err
	}
	l.now = values.Time
	return explainProposal(l.proposal(p, roster), roster), nil
}

// ProposalUnder reads the proposal that the member has made under a reference. It returns nil if there is none.
func (c *Client) ProposalUnder(ctx context.Context, ref string) (*Proposal, error) {
	saved, err := c.SavedUnder(ctx, ref)
	if saved == nil || saved.Write.Op != governance.OpPropose {
		return nil, err
	}
	return c.Proposal(ctx, Read{}, saved.Write.Document)
}

func (c *Client) decodeProposal(row Row) (*governance.Proposal, error) {
	p, err := governance.DecodeProposal(row.Value)
	if err != nil {
		return nil, err
	}
	if p.Hash != governance.ProposalHash(c.genesis.ID(), p.Proposer, p.Ref, p.Motion) || !slices.Equal(governance.ProposalKey(p.ID()), row.Key) {
		return nil, errorf(NotNow, "bad-answer", "a node's copy of proposal %s does not match its id", p.ID())
	}
	return p, nil
}

// Propose makes a proposal, and returns its id, which is the same at each try with the same reference.
// Proposing is not voting. If the ledger lacks the proofs of the motion's cards, it writes those first.
func (c *Client) Propose(ctx context.Context, ref string, motion governance.Motion) (id string, saved *Saved, err error) {
	write, hash := governance.Propose(c.genesis.ID(), c.profile.Name, ref, motion)
	id = governance.ProposalID(hash)
	for _, code := range motion.Action.Code.Accept { // The rules take any name, and the nodes would wait for a vote that seems to have passed.
		if v := strings.ToLower(code.Version); len(v) > 1 && v[0] == 'v' && '0' <= v[1] && v[1] <= '9' {
			return id, nil, errorf(WrongCall, "malformed", "no release calls itself %.80q: give it without the v, as 'tidewater version' does", code.Version)
		}
	}
	cards := slices.DeleteFunc(motion.Action.Cards(), func(card governance.Card) bool { return !card.HasProof() })
	for _, card := range cards {
		if err := card.CheckProof(); err != nil {
			return id, nil, errorf(WrongCall, "bad-key", "%v", err)
		}
	}
	saved, err = asOneCall(c, func(c *Client) (*Saved, error) {
		saved, err := c.Write(ctx, write)
		if hasRule(err, governance.RuleUnprovedKeys) && len(cards) > 0 {
			return c.proveAndWrite(ctx, cards, write)
		}
		return saved, err
	})
	if unsigned, offline := errors.AsType[*Unsigned](err); offline {
		unsigned.prove(cards)
	}
	return id, saved, err
}

func (c *Client) proveAndWrite(ctx context.Context, cards []governance.Card, proposal entry.Write) (*Saved, error) {
	var proofs []entry.Write
	for _, card := range cards {
		proofs = append(proofs, governance.ProveCard(rand.Text(), card))
	}
	failures := make(chan error, len(proofs))
	c.Submit(ctx, proofs, func(i int, _ *Saved, err error) { // together, since there may be 200 and the leader far away
		if err != nil {
			err = errorf(NotNow, governance.RuleUnprovedKeys, "the proof of the card of %s must be saved before the proposal: %v", cards[i].Name, err)
		}
		failures <- err
	})
	for range proofs {
		if err := <-failures; err != nil {
			return nil, err
		}
	}
	return c.Write(ctx, proposal)
}

// Vote casts the member's vote. The same vote again is a duplicate, and counts once. It casts no yes for a
// proposal that would stop the ledger for good, or give up history; VoteAnyway has no such guard.
func (c *Client) Vote(ctx context.Context, id string, yes bool) (*Saved, error) {
	preparing := c.preparing()
	p, err := preparing.Proposal(ctx, Read{}, id)
	if err != nil {
		return nil, err
	}
	if _, voted := p.Ballot(c.profile.Name); yes && !voted {
		risks, err := preparing.guard(ctx, p)
		if err != nil {
			return nil, errorf(NotNow, RuleNoNode, "no vote was cast, as the nodes could not be asked about proposal %s: %v", id, err)
		}
		if risks.Objection != "" {
			return nil, errorf(NotNow, risks.rule, "no vote was cast on proposal %s: %s", id, risks.Objection)
		}
	}
	return c.Write(ctx, governance.Vote(p.Hash, yes))
}

// VoteAnyway is Vote without the client's guard, such as for a loss while a node is gone for good. The leader still declines
// a deciding vote that would stop the ledger.
func (c *Client) VoteAnyway(ctx context.Context, id string, yes bool) (*Saved, error) {
	p, err := c.preparing().Proposal(ctx, Read{}, id)
	if err != nil {
		return nil, err
	}
	return c.Write(ctx, governance.Vote(p.Hash, yes))
}

// Withdraw ends an open proposal that the member made.
func (c *Client) Withdraw(ctx context.Context, id string) (*Saved, error) {
	p, err := c.preparing().Proposal(ctx, Read{}, id)
	if err != nil {
		return nil, err
	}
	return c.Write(ctx, governance.Withdraw(p.Hash))
}

// AddWriterKey gives the member another writer key, and returns its number. Store the key first: it is
// safe to call again with the same one. If that key has been revoked since, the first receipt comes with a WrongCall.
func (c *Client) AddWriterKey(ctx context.Context, key sig.Signer) (number uint32, saved *Saved, err error) {
	number, saved, err = c.ensureAdded(ctx, key)
	return number, saved, checkReceipt(saved, err)
}

// ensureAdded is AddWriterKey, but succeeds with no receipt if the write is in an accepted loss and the roster lists the key.
func (c *Client) ensureAdded(ctx context.Context, key sig.Signer) (number uint32, saved *Saved, err error) {
	if saved, err = c.addKey(ctx, key); err != nil && !hasRule(err, RuleLostEntry) {
		return 0, nil, err
	}
	member, err := c.ownMember(ctx)
	if err != nil {
		return 0, saved, err
	}
	listed, ok := member.Find(key.Public())
	if !ok || listed.Revoked {
		return listed.Number, saved, errorf(WrongCall, ruleKeyRevoked, "the key was added, and has been revoked since")
	}
	return listed.Number, saved, nil
}

// addKey saves the write that adds a key. If that is saved already, it needs no signature, so that
// a rotation can be finished, and the next begun, after its new key has been lost.
func (c *Client) addKey(ctx context.Context, key sig.Signer) (*Saved, error) {
	proved, unusable := governance.ProveKey(c.genesis.ID(), c.profile.Name, key)
	if unusable == nil {
		return c.Write(ctx, governance.AddKey(proved))
	}
	first, err := c.SavedUnder(ctx, governance.AddKey(governance.NewKey{Public: key.Public()}).Ref)
	if err != nil {
		return nil, err
	} else if first == nil {
		return nil, errCannotSign(unusable)
	}
	return c.Write(ctx, first.Write)
}

// ownMember reads the client's member for a change of key.
func (c *Client) ownMember(ctx context.Context) (member governance.Member, err error) {
	roster, err := c.preparing().Roster(ctx, Read{})
	if err == nil {
		member, _ = roster.Member(c.profile.Name)
	}
	return member, err
}

// RevokeWriterKey revokes one of the member's writer keys. What it has signed and saved stands.
func (c *Client) RevokeWriterKey(ctx context.Context, number uint32) (*Saved, error) {
	return c.Write(ctx, governance.RevokeKey(number))
}

// SetAddress records a new address for one of the member's nodes. Clients and peers follow by themselves.
func (c *Client) SetAddress(ctx context.Context, ref, node, address string) (*Saved, error) {
	if err := governance.CheckDialable(address); err != nil {
		return nil, errorf(Refused, trade.RuleMalformed, "%v", err)
	}
	return c.Write(ctx, governance.SetAddress(ref, node, address))
}
