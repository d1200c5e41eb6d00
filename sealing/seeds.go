package sealing

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// SeedsFormat is what a file of seeds calls itself.
const SeedsFormat = "tidewater seeds v1"

// Limits on a file of seeds. A reader tries each seed on each grant.
const (
	MaxSeeds     = 256
	MaxSeedsSize = 1 << 20 // bytes
)

// Secret is a seed or a number secret.
type Secret [32]byte

// MarshalText returns the secret in base64.
func (s Secret) MarshalText() ([]byte, error) { return base64.StdEncoding.AppendEncode(nil, s[:]), nil }

// UnmarshalText reads what MarshalText gives. Its error shows nothing of the text.
func (s *Secret) UnmarshalText(text []byte) error {
	b, err := base64.StdEncoding.DecodeString(string(text))
	if err != nil || len(b) != len(s) {
		return errors.New("a secret is 32 bytes in base64")
	}
	*s = Secret(b)
	return nil
}

// Dated is a secret with the time at which it was drawn. That keeps an old one, which may have been stolen, from becoming the newest when a backup is added.
type Dated struct {
	Secret Secret     `json:"secret"`
	Drawn  entry.Time `json:"drawn"`
}

// Draw adds a new secret to a list, as its newest.
func Draw(list []Dated, now entry.Time) []Dated {
	added := Dated{Drawn: now}
	_, _ = rand.Read(added.Secret[:]) // never fails
	for _, had := range list {
		added.Drawn = max(added.Drawn, had.Drawn+1)
	}
	return append(slices.Clip(list), added)
}

// Secrets are one member's, oldest first.
type Secrets struct {
	Member        string  `json:"member"`
	Seeds         []Dated `json:"seeds"`
	NumberSecrets []Dated `json:"number_secrets,omitempty"`
}

// Seeds is the file in which a profile keeps its member's secrets, and those that other members have handed to it.
type Seeds struct {
	Format  string    `json:"format"`
	Ledger  entry.ID  `json:"ledger"`
	Members []Secrets `json:"members"`
}

// NewSeeds returns a file with no secrets.
func NewSeeds(ledger entry.ID) *Seeds { return &Seeds{Format: SeedsFormat, Ledger: ledger} }

// ParseSeeds reads a file of seeds for a ledger.
func ParseSeeds(file []byte, ledger entry.ID) (*Seeds, error) {
	s := new(Seeds)
	if len(file) > MaxSeedsSize {
		return nil, fmt.Errorf("a file of seeds has at most %d bytes", MaxSeedsSize)
	} else if err := governance.UnmarshalFile(entry.FileText(file), s); err != nil || s.Format != SeedsFormat {
		return nil, fmt.Errorf("it is not a whole file of the format %q", SeedsFormat) // The parser's own words could quote a secret.
	} else if s.Ledger != ledger {
		return nil, fmt.Errorf("its seeds are for another ledger, %v", s.Ledger)
	}
	merged := NewSeeds(ledger)
	return merged, merged.Add(s.Members...)
}

// Marshal returns the file.
func (s *Seeds) Marshal() []byte { return governance.MarshalFile(s) }

// Of returns one member's secrets, of which there may be none.
func (s *Seeds) Of(member string) Secrets {
	if i := slices.IndexFunc(s.Members, func(m Secrets) bool { return m.Member == member }); i >= 0 {
		return s.Members[i]
	}
	return Secrets{Member: member}
}

// Add takes in more secrets, and drops none.
func (s *Seeds) Add(more ...Secrets) error {
	for _, added := range more {
		if err := entry.CheckName(added.Member); err != nil {
			return err
		}
		had := s.Of(added.Member)
		all := Secrets{added.Member, merge(had.Seeds, added.Seeds), merge(had.NumberSecrets, added.NumberSecrets)}
		s.Members = append(slices.DeleteFunc(s.Members, func(m Secrets) bool { return m.Member == added.Member }), all)
		count := 0
		for _, m := range s.Members {
			count += max(len(m.Seeds), len(m.NumberSecrets))
		}
		if len(all.Seeds) == 0 || count > MaxSeeds {
			return fmt.Errorf("a file of seeds has at least one for each of its members, and at most %d in all", MaxSeeds)
		}
	}
	return nil
}

func merge(had, added []Dated) (all []Dated) {
	for _, s := range slices.Concat(had, added) {
		if len(all) <= MaxSeeds && !slices.ContainsFunc(all, func(other Dated) bool { return other.Secret == s.Secret }) {
			all = append(all, s)
		}
	}
	slices.SortStableFunc(all, func(a, b Dated) int { return cmp.Compare(a.Drawn, b.Drawn) })
	return all
}
