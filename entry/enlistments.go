package entry

// An enlistment is a new node's signed word that it has been confirmed, so that it can vote and sign, also after a restart.
// An enlistments entry comes directly before a transition that needs such nodes for a majority. It changes no row.

// EnlistmentMessage returns what a node signs as its enlistment.
func EnlistmentMessage(id ID) []byte { return append([]byte("tidewater enlistment v1\n"), id[:]...) }

// Enlistments returns the entry that holds some nodes' enlistments.
func Enlistments(enlistments []Signer) []byte {
	b := AppendUint(begin(nil, KindEnlistments), uint64(len(enlistments)))
	for i := range enlistments {
		b = append(AppendBytes(b, enlistments[i].Node), enlistments[i].Signature[:]...)
	}
	return b
}

// ParseEnlistments parses an enlistments entry. It checks no signature.
func ParseEnlistments(entry []byte) (enlistments []Signer, err error) {
	r := open(entry, KindEnlistments)
	for range r.Count(MaxVoters) {
		enlistments = append(enlistments, Signer{Node: r.Name(), Signature: r.Signature()})
	}
	return enlistments, r.Finish("enlistments entry")
}
