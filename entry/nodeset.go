package entry

import (
	"slices"
	"strings"

	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// MaxVoters bounds a node set.
const MaxVoters = 64

// MaxPathLength bounds a Merkle path, since positions have 64 bits.
const MaxPathLength = 64

// Voter is a node as a verifier knows it.
type Voter struct {
	Name  string        `json:"name"`
	Owner string        `json:"owner"`
	Key   sig.PublicKey `json:"key"`
}

// NodeSet is the voters that run the ledger for a range of positions. The genesis names set 0, and
// each transition the next.
type NodeSet struct {
	Number uint64  `json:"number"`
	Voters []Voter `json:"voters"` // in ascending order of name
}

// Voter finds a voter by name.
func (s NodeSet) Voter(name string) (Voter, bool) {
	for i := range s.Voters {
		if s.Voters[i].Name == name {
			return s.Voters[i], true
		}
	}
	return Voter{}, false
}

// Has tells whether the named node is in the set.
func (s NodeSet) Has(name string) bool {
	_, ok := s.Voter(name)
	return ok
}

// Majority returns how many voters make a quorum.
func (s NodeSet) Majority() int { return len(s.Voters)/2 + 1 }

// Equal tells whether two sets have the same number and voters.
func (s NodeSet) Equal(other NodeSet) bool {
	return s.Number == other.Number && slices.Equal(s.Voters, other.Voters)
}

// Append appends the set.
func (s NodeSet) Append(b []byte) []byte {
	b = AppendUint(AppendUint(b, s.Number), uint64(len(s.Voters)))
	for _, v := range s.Voters {
		b = append(AppendBytes(AppendBytes(b, v.Name), v.Owner), v.Key[:]...)
	}
	return b
}

// NodeSet reads a node set. The result shares no memory with the input.
func (r *Reader) NodeSet() NodeSet {
	s := NodeSet{Number: r.Uint(), Voters: make([]Voter, r.Count(MaxVoters))}
	for i := range s.Voters {
		s.Voters[i] = Voter{Name: strings.Clone(r.Name()), Owner: strings.Clone(r.Name()), Key: sig.PublicKey(r.Hash())}
		if i > 0 && s.Voters[i].Name <= s.Voters[i-1].Name {
			r.Failf("voters are out of order or repeated")
		}
	}
	return s
}

// Transition returns the entry from which both the present set and next must sign.
func Transition(next NodeSet) []byte { return next.Append(begin(nil, KindTransition)) }

// ParseTransition returns the new set in a transition entry.
func ParseTransition(entry []byte) (NodeSet, error) {
	r := open(entry, KindTransition)
	next := r.NodeSet()
	return next, r.Finish("transition entry")
}

// Link is one step of the lineage: the proof that the transition to Set is committed, or the name of the recovery order
// that put Set in charge.
type Link struct {
	Position    uint64        `json:"position"` // of the entry Transition(Set), or of the order
	Set         NodeSet       `json:"set"`
	Path        []merkle.Hash `json:"path"`                 // from the transition to the certificate's root
	Certificate *Certificate  `json:"certificate,omitzero"` // signed by Set and the set before it

	// Fingerprint names the order, in place of a path and a certificate. It proves nothing.
	Fingerprint *merkle.Hash `json:"order,omitzero"`
	// Order is that order, if this program's user has installed it. No file or message can set it.
	Order *Order `json:"-"`
}

// Handover returns the entry from which the link's set alone counts. It holds the whole link, so
// that a node without the history can still hand out the lineage.
func Handover(l Link) []byte {
	b := l.Set.Append(AppendUint(begin(nil, KindHandover), l.Position))
	return l.Certificate.Append(AppendHashes(b, l.Path))
}

// ParseHandover returns the link in a handover entry.
func ParseHandover(entry []byte) (Link, error) {
	r := open(entry, KindHandover)
	l := Link{Position: r.Uint(), Set: r.NodeSet(), Path: r.Hashes(MaxPathLength), Certificate: r.Certificate()}
	return l, r.Finish("handover entry")
}
