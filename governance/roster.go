// Package governance is the rules by which members run the ledger together: who the members,
// auditors and nodes are, and how recorded votes change that. It is pure, so the leader, every
// follower and every auditor reach the same result from the same entries.
//
// Its rows, all canonical JSON, are the Roster, one Proposal for each ever made, a mark for each card that
// has been proved, and one entry.Link for each finished change of nodes and each recovery. docs/governance.md is the manual.
package governance

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/sig"
)

// The keys of this package's rows. Callers must not change them.
var (
	RosterKey      = []byte{rules.GovernancePrefix, 'r'}
	LinkPrefix     = []byte{rules.GovernancePrefix, 'l'}
	ProposalPrefix = []byte{rules.GovernancePrefix, 'p'}
	// SwitchKey holds the position of the vote for proved elections, until the first election entry whose certificate covers it.
	SwitchKey    = []byte{rules.GovernancePrefix, 's'}
	provedPrefix = []byte{rules.GovernancePrefix, 'c'}
	pacePrefix   = []byte{rules.GovernancePrefix, 'q'}
)

// LinkKey returns the key of the link that leads to a node set. Keys sort by set number.
func LinkKey(set uint64) []byte { return binary.BigEndian.AppendUint64(slices.Clone(LinkPrefix), set) }

// DecodeLink decodes the row at a LinkKey.
func DecodeLink(row []byte) (link entry.Link, err error) {
	err = decode(row, &link, "link")
	return link, err
}

// Links reads the lineage up to the roster's current set from a state's rows.
func (r *Roster) Links(get func(key []byte) ([]byte, error)) (links []entry.Link, err error) {
	for set := range r.Current.Number {
		row, err := get(LinkKey(set + 1))
		if err != nil {
			return nil, err
		}
		link, err := DecodeLink(row)
		if err != nil {
			return nil, fmt.Errorf("the link to node set %d: %w", set+1, err)
		}
		links = append(links, link)
	}
	return links, nil
}

// Roster is who takes part, and under which rules, at one position. It never changes once built:
// a change gives a new Roster, so any goroutine may keep one.
type Roster struct {
	Ledger       entry.ID `json:"ledger"`
	ApplyVersion int      `json:"apply_version"`
	Sealed       bool     `json:"sealed,omitempty"` // as the charter says
	// Epoch counts changes of the rules or the membership, and from version 2 of apply the drops of code
	// versions and platform keys. A proposal is open only in its own epoch.
	Epoch uint64 `json:"epoch"`
	Rules Rules  `json:"rules"`

	// Those who have left stay listed, so that no name is used twice.
	Members   []Member        `json:"members"`
	Auditors  []Auditor       `json:"auditors,omitempty"`
	Nodes     []Peer          `json:"nodes"`
	Platforms []sig.PublicKey `json:"platforms"`
	Codes     []Code          `json:"codes"`

	Current entry.NodeSet  `json:"current"`
	Next    *entry.NodeSet `json:"next,omitempty"`   // between a transition and its handover
	Target  *entry.NodeSet `json:"target,omitempty"` // voted for, and not begun
	// The proposals that count as applied once Next, or Target, has taken over.
	NextProposals   []string `json:"next_proposals,omitempty"`
	TargetProposals []string `json:"target_proposals,omitempty"`
	DecidedAt       uint64   `json:"decided_at"` // position of the last vote that changed Target
	ChangedAt       uint64   `json:"changed_at"` // position of the last transition or handover

	// Lost is the history whose loss the members have accepted, in order and with gaps between the spans.
	Lost []Span `json:"lost,omitempty"`
	// TimeResets counts the votes to take ledger time back. The next clock entry carries out each.
	TimeResets uint64 `json:"time_resets,omitempty"`

	index map[string]int // of Members, by name: every request looks up its member
	// guesses has a place in Members for each nameHint. The rules look up about six names for a write, and a right guess spares the map.
	guesses   [256]uint8
	directory *Directory
}

// DecodeRoster decodes the row at RosterKey.
func DecodeRoster(row []byte) (*Roster, error) {
	r := new(Roster)
	if err := decode(row, r, "roster"); err != nil {
		return nil, err
	}
	return r.seal(), nil
}

// Encode returns the row at RosterKey.
func (r *Roster) Encode() []byte { return entry.MarshalCanonical(r) }

// Member finds a member by name, also one that has left.
func (r *Roster) Member(name string) (Member, bool) {
	if m := r.member(name); m != nil {
		return *m, true
	}
	return Member{}, false
}

// SetOf returns the set with only one member, or rules.Others if the name is no member's.
func (r *Roster) SetOf(name string) rules.MemberSet {
	if place, known := r.placeOf(name); known {
		return rules.MemberAt(place)
	}
	return rules.Others
}

// Key finds one of a member's keys by its number.
func (r *Roster) Key(member string, number uint32) (Key, bool) {
	if m := r.member(member); m != nil {
		for _, key := range m.Keys {
			if key.Number == number {
				return key, true
			}
		}
	}
	return Key{}, false
}

// Reader tells whose credential a TLS key is: a member's unrevoked key, or a present auditor's.
// A member that has left keeps its credential, since it may still pass on what it holds.
func (r *Roster) Reader(key sig.PublicKey) (name string, ok bool) {
	for _, m := range r.Members {
		if k, ok := m.Find(key); ok && !k.Revoked {
			return m.Name, true
		}
	}
	for _, a := range r.Auditors {
		if a.Key == key && !a.Left {
			return a.Name, true
		}
	}
	return "", false
}

// Electorate returns the members that have a vote.
func (r *Roster) Electorate() []Member {
	return slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool { return m.Left })
}

// NodesOf returns a member's nodes that are not retired.
func (r *Roster) NodesOf(member string) []Peer {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(n Peer) bool { return n.Owner != member || n.Role == Retired })
}

// Directory returns the part of the roster that nodes need to accept each other.
func (r *Roster) Directory() *Directory { return r.directory }

// Intended returns the node set that will be in force once every change voted so far is done.
func (r *Roster) Intended() entry.NodeSet {
	if r.Target != nil {
		return *r.Target
	}
	return r.begun()
}

// begun returns the newest set that a later vote can no longer replace.
func (r *Roster) begun() entry.NodeSet {
	if r.Next != nil {
		return *r.Next
	}
	return r.Current
}

// nameHint mostly differs from one member to the next.
func nameHint(name string) uint8 {
	if name == "" {
		return 0
	}
	return uint8(len(name))*61 + name[0]*19 + name[len(name)/2]*7 + name[len(name)-1]
}

func (r *Roster) placeOf(name string) (place int, known bool) {
	if place = int(r.guesses[nameHint(name)]); place < len(r.Members) && r.Members[place].Name == name {
		return place, true
	}
	place, known = r.index[name]
	return place, known
}

func (r *Roster) member(name string) *Member {
	if i, ok := r.placeOf(name); ok {
		return &r.Members[i]
	}
	return nil
}

// draft returns a copy that may be changed until it is sealed. Node sets, single rules, controls, limits, published keys and Lost are
// shared with r, so they are replaced whole.
func (r *Roster) draft() *Roster {
	d := *r
	d.Rules, d.index, d.directory = maps.Clone(r.Rules), maps.Clone(r.index), nil
	d.Members, d.Auditors, d.Nodes = slices.Clone(r.Members), slices.Clone(r.Auditors), slices.Clone(r.Nodes)
	d.Platforms, d.Codes = slices.Clone(r.Platforms), slices.Clone(r.Codes)
	d.TargetProposals = slices.Clone(r.TargetProposals)
	for i := range d.Members {
		d.Members[i].Keys = slices.Clone(d.Members[i].Keys)
	}
	return &d
}

// seal builds what is derived from the stored fields.
func (r *Roster) seal() *Roster {
	r.index = make(map[string]int, len(r.Members))
	for i, m := range r.Members {
		r.index[m.Name], r.guesses[nameHint(m.Name)] = i, uint8(i)
	}
	d := &Directory{Nodes: r.Nodes, Platforms: r.Platforms, Codes: r.Codes}
	d.hash, d.hashOf = d.Hash(), d
	r.directory = d
	return r
}

// store seals a draft and makes it the state's roster.
func (r *Roster) store(tx rules.Txn) *Roster {
	tx.Put(RosterKey, r.Encode())
	return r.seal()
}

func decode(row []byte, into any, what string) error {
	if err := entry.UnmarshalCanonical(row, into); err != nil {
		return fmt.Errorf("malformed %s: %w", what, err)
	}
	return nil
}
