package governance

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

// The governance ops. Each names a reference, and has a payload of canonical JSON.
const (
	OpPropose        = entry.FirstGovernanceOp + iota // the document is the proposal's id
	OpVote                                            // likewise
	OpWithdraw                                        // likewise
	OpChangeKeys                                      // no document
	OpSetAddress                                      // the document is the node's name
	OpProveCard                                       // no document
	OpChangeControls                                  // no document
	OpPublishKeys                                     // no document
)

type ballot struct {
	Proposal merkle.Hash `json:"proposal"`
	Yes      bool        `json:"yes"`
}

type withdrawal struct {
	Proposal merkle.Hash `json:"proposal"`
}

type move struct {
	Address string `json:"address"`
}

// KeyChange is a member's change to its own writer keys. With both parts, it is a rotation.
type KeyChange struct {
	Add    []NewKey `json:"add,omitempty"`
	Revoke []uint32 `json:"revoke,omitempty"`
}

// NewKey is a writer key with proof that the member holds it. Without the proof, any member could
// defeat a proposal by taking a key named in it for itself.
type NewKey struct {
	Public sig.PublicKey `json:"public"`
	Proof  sig.Signature `json:"proof"`
}

// ProveKey prepares a writer key for a KeyChange.
func ProveKey(ledger entry.ID, member string, key sig.Signer) (NewKey, error) {
	proof, err := key.TrySign(keyMessage(ledger, member))
	return NewKey{Public: key.Public(), Proof: proof}, err
}

func keyMessage(ledger entry.ID, member string) []byte {
	return entry.AppendBytes(append([]byte("tidewater writer key v1\n"), ledger[:]...), member)
}

// Propose returns the write that makes a proposal, and the proposal's hash. Proposing is not voting.
func Propose(ledger entry.ID, proposer, ref string, m Motion) (entry.Write, merkle.Hash) {
	hash := ProposalHash(ledger, proposer, ref, m)
	return newWrite(OpPropose, ProposalID(hash), ref, m.withoutProofs()), hash
}

// ProveCard returns the write that puts a card's proof on the ledger. From version 3 of apply, it must come
// before a proposal with that card. Any member may make it, and it grants nothing.
func ProveCard(ref string, card Card) entry.Write { return newWrite(OpProveCard, "", ref, card) }

// Vote returns the write that casts a vote. Its reference follows from the vote, so the same vote
// from any of the member's machines is the same write.
func Vote(proposal merkle.Hash, yes bool) entry.Write {
	id := ProposalID(proposal)
	return newWrite(OpVote, id, "vote/"+id+"/"+yesOrNo(yes), ballot{proposal, yes})
}

// Withdraw returns the write by which a proposer ends its open proposal.
func Withdraw(proposal merkle.Hash) entry.Write {
	id := ProposalID(proposal)
	return newWrite(OpWithdraw, id, "withdraw/"+id, withdrawal{proposal})
}

var reservedRef = regexp.MustCompile(`^(vote/[0-9a-f]{16}/(yes|no)|withdraw/[0-9a-f]{16}|add-key/[0-9a-f]{64}|revoke-key/[0-9]+)$`)

// ReservesRef tells whether a reference is one that this package picks. A member's keys share one space
// of references, so a writer key that could use these up could block a vote, or its own revocation.
func ReservesRef(ref string) bool { return strings.Contains(ref, "/") && reservedRef.MatchString(ref) }

// AddKey returns the write that adds one writer key. It is the same from any of the member's machines.
func AddKey(key NewKey) entry.Write {
	return ChangeKeys(fmt.Sprintf("add-key/%x", key.Public[:]), KeyChange{Add: []NewKey{key}})
}

// RevokeKey returns the write that revokes one writer key. It is the same from any of the member's machines.
func RevokeKey(number uint32) entry.Write {
	return ChangeKeys(fmt.Sprint("revoke-key/", number), KeyChange{Revoke: []uint32{number}})
}

// ChangeKeys returns the write by which a member adds and revokes its writer keys.
func ChangeKeys(ref string, change KeyChange) entry.Write {
	return newWrite(OpChangeKeys, "", ref, change)
}

// SetAddress returns the write by which a member records a new address for one of its nodes.
func SetAddress(ref, node, address string) entry.Write {
	return newWrite(OpSetAddress, node, ref, move{address})
}

func newWrite(op entry.Op, document, ref string, payload any) entry.Write {
	return entry.Write{Op: op, Document: document, Ref: ref, Payload: entry.MarshalCanonical(payload)}
}

// parsePayload returns a pointer to the payload type of the write's op.
func parsePayload(w entry.Write) (payload any, err error) {
	switch w.Op {
	case OpPropose:
		payload = new(Motion)
	case OpVote:
		payload = new(ballot)
	case OpWithdraw:
		payload = new(withdrawal)
	case OpChangeKeys:
		payload = new(KeyChange)
	case OpSetAddress:
		payload = new(move)
	case OpProveCard:
		payload = new(Card)
	case OpChangeControls:
		payload = new(ControlChange)
	case OpPublishKeys:
		payload = new(SealingKeys)
	default:
		// A later version of apply may know it.
		return nil, rules.NotNow("unknown-op", "op %#x is not a governance op in the version of apply that is in force", byte(w.Op))
	}
	// A proposal's row holds its reference as JSON, which must read back as it was written.
	if w.Ref == "" || !isPlainText(w.Ref) {
		return nil, rules.Refuse("malformed", "a governance write must name a reference, in UTF-8 and without control characters")
	}
	if err := decode(w.Payload, payload, "governance write"); err != nil {
		return nil, rules.Refuse("malformed", "%v", err)
	}
	if m, ok := payload.(*Motion); ok && slices.ContainsFunc(m.Action.Cards(), Card.HasProof) {
		return nil, rules.Refuse("malformed", "a proposal holds its cards without their proofs")
	}
	return payload, nil
}
