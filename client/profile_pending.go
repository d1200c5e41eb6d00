package client

import (
	"context"

	"tidewater.example/tidewater/sig"
)

// pendingKey returns the new key of an unfinished change, or stores a fresh one. It never holds a profile to a key that
// cannot sign, since no later rotation could then revoke the old key.
func (k keyChanger) pendingKey(ctx context.Context, p *Profile, place KeyPlace) (sig.Signer, error) {
	pending := p.path(pendingKeyFile)
	key, err := ensureKey(pending, func() (sig.Signer, error) { return place.NewKey(p.Name, "writer") })
	if err != nil {
		return nil, err
	}
	switch wanted, unusable := k.options.NewKeys == nil || place.holds(key), tryKey(key); {
	case wanted && unusable == nil:
		return key, nil
	case wanted:
		e := errCannotSign(unusable)
		e.Reason += "; that is the new key of an unfinished change, and naming another place for the key gives it up"
		return nil, e
	case unusable == nil:
		return nil, errorf(WrongCall, ruleProfile, "%s is another key, in %v, from a change that is unfinished: finish that first, by naming no place for the key", pending, placeOf(key))
	}
	if err := k.giveUpPending(ctx, p, key.Public()); err != nil {
		return nil, err
	}
	return k.pendingKey(ctx, p, place)
}

// giveUpPending forgets the pending key, after revoking it if the ledger has it.
func (k keyChanger) giveUpPending(ctx context.Context, p *Profile, key sig.PublicKey) error {
	member, err := k.ledger.ownMember(ctx)
	if err != nil {
		return err
	}
	numbered := *p
	if listed, added := member.Find(key); added {
		if numbered.WriterKeyNumber = listed.Number; !listed.Revoked && listed.Number != p.WriterKeyNumber {
			if err := k.ensureRevoked(ctx, listed.Number); err != nil {
				return err
			}
		}
	}
	return p.dropPending(numbered.WriterKeyPath())
}
