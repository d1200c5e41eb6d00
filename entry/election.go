package entry

import (
	"strings"

	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// Mark is the last checkpoint that a voter may have signed. The zero Mark is that of a voter that has signed nothing.
type Mark struct {
	Term uint64 // of the checkpoint's root entry
	Size uint64
	Root merkle.Hash
}

// Append appends the mark.
func (m Mark) Append(b []byte) []byte {
	return append(AppendUint(AppendUint(b, m.Term), m.Size), m.Root[:]...)
}

// Mark reads a mark.
func (r *Reader) Mark() Mark { return Mark{Term: r.Uint(), Size: r.Uint(), Root: r.Hash()} }

// Campaign is one candidate's bid to lead a term, on exactly one log.
type Campaign struct {
	Term      uint64
	Candidate string
	// These describe the candidate's whole log, also any entries past its last root entry.
	Size uint64
	Root merkle.Hash
}

func (c Campaign) append(b []byte) []byte {
	return append(AppendUint(AppendBytes(AppendUint(b, c.Term), c.Candidate), c.Size), c.Root[:]...)
}

// Message returns what a voter with that mark signs to vote for the campaign.
func (c Campaign) Message(id ID, mark Mark) []byte {
	return mark.Append(c.append(append(append(make([]byte, 0, 192), "tidewater vote v1\n"...), id[:]...)))
}

// Vote is a voter's signature over a campaign and its own mark.
type Vote struct {
	Node      string
	Mark      Mark
	Signature sig.Signature
}

// Append appends the vote.
func (v Vote) Append(b []byte) []byte {
	return append(v.Mark.Append(AppendBytes(b, v.Node)), v.Signature[:]...)
}

// Vote reads a vote. The result shares no memory with the input.
func (r *Reader) Vote() Vote {
	return Vote{Node: strings.Clone(r.Name()), Mark: r.Mark(), Signature: r.Signature()}
}

// Election is the proof that a leader was elected on the log before it. The entry is one unit with the root entry that
// follows it, which is the first of its term.
type Election struct {
	Campaign
	Votes []Vote // in ascending order of node
	// Certificate is the newest that the candidate had, or nil. It covers every mark that is no longer.
	Certificate *Certificate
	// Proof is the merkle.ProvePrefixes of the certificate's checkpoint, and of the marks that the log covers only by holding them.
	Proof []merkle.Hash
}

// Entry returns the election entry.
func (e *Election) Entry() []byte {
	b := AppendUint(e.append(begin(nil, KindElection)), uint64(len(e.Votes)))
	for _, vote := range e.Votes {
		b = vote.Append(b)
	}
	if b = AppendBool(b, e.Certificate != nil); e.Certificate != nil {
		b = e.Certificate.Append(b)
	}
	return AppendHashes(b, e.Proof)
}

// ParseElection parses an election entry.
func ParseElection(entry []byte) (*Election, error) {
	r := open(entry, KindElection)
	e := &Election{Campaign: Campaign{Term: r.Uint(), Candidate: r.Name(), Size: r.Uint(), Root: r.Hash()}}
	for i := range r.Count(2 * MaxVoters) {
		if e.Votes = append(e.Votes, r.Vote()); i > 0 && e.Votes[i].Node <= e.Votes[i-1].Node {
			r.Failf("votes are out of order or repeated")
		}
	}
	if r.Bool() {
		e.Certificate = r.Certificate()
	}
	e.Proof = r.Hashes(MaxSize / len(merkle.Hash{}))
	return e, r.Finish("election entry")
}
