package client

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"tidewater.example/tidewater/internal/files"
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
	case unusable == nil && k.stranded && p.WriterKey != nil && p.WriterKey.Public() == key.Public(): // It has been revoked.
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
	if k.stranded {
		return p.abandonPending(key)
	}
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

func (p *Profile) abandonedKeys() (keys []sig.PublicKey, err error) {
	if err := files.ReadJSON(p.path(abandonedKeysFile), &keys); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errorf(WrongCall, ruleProfile, "%v", err)
	}
	return keys, nil
}

// abandonPending is giveUpPending for a client that cannot ask the ledger. It leaves the key to revokeAbandoned.
func (p *Profile) abandonPending(key sig.PublicKey) error {
	keys, err := p.abandonedKeys()
	if err != nil {
		return err
	}
	if err := files.WriteJSON(p.path(abandonedKeysFile), append(keys, key)); err != nil {
		return err
	}
	return os.Remove(p.path(pendingKeyFile))
}

// revokeAbandoned revokes those abandoned keys that the ledger has. One of them may hold the old key's limits by now.
func (k keyChanger) revokeAbandoned(ctx context.Context, p *Profile, change *KeyChanged) error {
	keys, err := p.abandonedKeys()
	if len(keys) == 0 {
		return err
	}
	member, err := k.ledger.ownMember(ctx)
	if err != nil {
		return err
	}
	for _, key := range keys {
		listed, added := member.Find(key)
		if !added || listed.Number == p.WriterKeyNumber { // The profile has kept a key whose HSM came back.
			continue
		}
		if change.OnlyReads, err = k.passLimits(ctx, listed.Number, p.WriterKeyNumber); err != nil {
			return err
		}
		if err := k.ensureRevoked(ctx, listed.Number); err != nil {
			return err
		}
	}
	return os.Remove(p.path(abandonedKeysFile))
}
