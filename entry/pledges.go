package entry

// A pledge is a new node's signed word that it has been confirmed, so that it can vote and sign, also after a restart.
// A pledges entry comes directly before a transition that needs such nodes for a majority. It changes no row.

// PledgeMessage returns what a node signs as its pledge.
func PledgeMessage(id ID) []byte { return append([]byte("tidewater pledge v1\n"), id[:]...) }

// Pledges returns the entry that holds some nodes' pledges.
func Pledges(pledges []Signer) []byte {
	b := AppendUint(begin(nil, KindPledges), uint64(len(pledges)))
	for i := range pledges {
		b = append(AppendBytes(b, pledges[i].Node), pledges[i].Signature[:]...)
	}
	return b
}

// ParsePledges parses a pledges entry. It checks no signature.
func ParsePledges(entry []byte) (pledges []Signer, err error) {
	r := open(entry, KindPledges)
	for range r.Count(MaxVoters) {
		pledges = append(pledges, Signer{Node: r.Name(), Signature: r.Signature()})
	}
	return pledges, r.Finish("pledges entry")
}
