package receipt

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/sig"
)

// Why a certificate fails.
var (
	ErrUnknownSet    = errors.New("the certificate names a node set that is not in the lineage")
	ErrOutOfRange    = errors.New("a node set signed outside its range of positions")
	ErrTooFewSigners = errors.New("too few signers")
	ErrSigner        = errors.New("bad signer")
	ErrSignature     = errors.New("bad signature")
)

// CheckCertificate checks that c proves a commit. It returns ErrUnknownSet if c may be valid under
// a longer lineage. One from before a recovery passes unless it is *Void or *Unsettled, so ask Standing too.
func (t *Trust) CheckCertificate(c *entry.Certificate) error {
	return t.CheckCertificateWith(standardChecker, c)
}

// CheckCertificateWith is CheckCertificate with the caller's check of signatures.
func (t *Trust) CheckCertificateWith(check Checker, c *entry.Certificate) error {
	sets, err := t.setsOf(c)
	if err != nil {
		return err
	}
	// A set's range runs from the transition to it up to the next transition. From there on it
	// counts only together with its successor.
	newest, links := sets[len(sets)-1].Number, t.lineage.Links
	if newest > 0 && c.Size <= links[newest-1].Position {
		return fmt.Errorf("%w: set %d began at position %d, but signed size %d", ErrOutOfRange, newest, links[newest-1].Position, c.Size)
	}
	if refusal := refusalBy(t.orderAfter(newest), c, sets); refusal != nil {
		return cmp.Or(CheckSignaturesWith(check, t.id, c, sets...), refusal)
	}
	if newest < uint64(len(links)) && c.Size > links[newest].Position {
		return fmt.Errorf("%w: set %d was replaced at position %d, but signed size %d", ErrOutOfRange, newest, links[newest].Position, c.Size)
	}
	return CheckSignaturesWith(check, t.id, c, sets...)
}

// setsOf returns the one or two sets that c names.
func (t *Trust) setsOf(c *entry.Certificate) ([]entry.NodeSet, error) {
	if c == nil {
		return nil, errors.New("the certificate is missing")
	}
	known, count := uint64(len(t.sets)), setCount(c)
	if c.Set >= known || c.Set+count > known {
		return nil, fmt.Errorf("%w, which ends with set %d", ErrUnknownSet, known-1)
	}
	return t.sets[c.Set : c.Set+count], nil
}

func setCount(c *entry.Certificate) uint64 {
	if c.Joint {
		return 2
	}
	return 1
}

// signers returns the voters behind a certificate that has been checked.
func (t *Trust) signers(c *entry.Certificate) []entry.Voter {
	return signersOf(c, t.sets[c.Set:c.Set+setCount(c)])
}

func signersOf(c *entry.Certificate, sets []entry.NodeSet) []entry.Voter {
	voters := make([]entry.Voter, len(c.Signers))
	for i, signer := range c.Signers {
		voter, ok := sets[0].Voter(signer.Node)
		if !ok {
			voter, _ = sets[len(sets)-1].Voter(signer.Node)
		}
		voters[i] = voter
	}
	return voters
}

// CheckSignatures checks that a majority of each set has signed c. sets must be those that c names,
// the older first. One bad, repeated or outside signer spoils the certificate even beside a good
// majority, so that nobody can be shown as a signer who was not.
func CheckSignatures(id entry.ID, c *entry.Certificate, sets ...entry.NodeSet) error {
	return CheckSignaturesWith(standardChecker, id, c, sets...)
}

// CheckSignaturesWith is CheckSignatures with the caller's check of signatures.
func CheckSignaturesWith(check Checker, id entry.ID, c *entry.Certificate, sets ...entry.NodeSet) error {
	if uint64(len(sets)) != setCount(c) || sets[0].Number != c.Set || c.Joint && sets[1].Number != c.Set+1 {
		return errors.New("the certificate names other node sets than those that must sign it")
	}
	if len(c.Signers) > 2*entry.MaxVoters {
		return fmt.Errorf("%w: there are %d signers", ErrSigner, len(c.Signers))
	}
	text, checks := c.Text(id), make([]sig.Check, len(c.Signers))
	var counts [2]int
	for i, signer := range c.Signers {
		if slices.ContainsFunc(c.Signers[:i], func(s entry.Signer) bool { return s.Node == signer.Node }) {
			return fmt.Errorf("%w: node %.40q is counted twice", ErrSigner, signer.Node)
		}
		for j, set := range sets {
			voter, ok := set.Voter(signer.Node)
			if !ok {
				continue
			}
			if checks[i].Message != nil && checks[i].Key != voter.Key {
				return fmt.Errorf("%w: node %s has another key in each set", ErrSigner, signer.Node)
			}
			checks[i] = sig.Check{Key: voter.Key, Message: text, Signature: signer.Signature}
			counts[j]++
		}
		if checks[i].Message == nil {
			return fmt.Errorf("%w: node %.40q is in no set that the certificate names", ErrSigner, signer.Node)
		}
	}
	for j, set := range sets {
		if counts[j] < set.Majority() {
			return fmt.Errorf("%w: %d of the %d voters of set %d, where %d are needed", ErrTooFewSigners, counts[j], len(set.Voters), set.Number, set.Majority())
		}
	}
	check(checks)
	for i := range checks {
		if !checks[i].OK {
			return fmt.Errorf("%w: node %s did not sign this checkpoint of this ledger", ErrSignature, c.Signers[i].Node)
		}
	}
	return nil
}
