package entry_test

import (
	"bytes"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// FuzzFormats checks that each value has one encoding: whatever parses is written back as it was.
func FuzzFormats(f *testing.F) {
	body := entry.Write{Op: 1, Document: "shipper1/1", Version: 3, Payload: []byte("payload")}.Body()
	set := entry.NodeSet{Number: 1, Voters: []entry.Voter{{Name: "n1", Owner: "bank1"}, {Name: "n2", Owner: "bank2"}}}
	sealed := entry.Header{Time: 5, Member: "bank1", Sealed: true, Seal: entry.Seal{Entries: 2, Omitted: []entry.Omitted{{Index: 0}, {Index: 3}}}}
	f.Add(body)
	f.Add(append(sealed.Append(nil), body...))
	f.Add((&entry.Request{Member: "bank1", Key: 1, Expiry: 9, Bodies: [][]byte{body, nil}}).Append(nil))
	serial := entry.Serial{Client: entry.ClientID{7}, Number: 300}
	for _, extras := range []entry.Extras{{Clock: 4}, {Serial: serial}, {Serial: serial, GuardUntil: 70}, {Clock: 12, Serial: serial, GuardUntil: 8}} {
		q := entry.Request{Member: "bank1", Key: 1, Expiry: 9, Bodies: [][]byte{body}, Extras: extras}
		header := q.Header(5, nil)
		f.Add(q.Append(nil))
		f.Add(append(header.Append(nil), body...))
	}
	f.Add((&entry.Root{Term: 1, Leader: "n1", Nonces: []entry.Nonce{{1}}}).Entry())
	f.Add(entry.Genesis([]byte("{}")))
	f.Add(entry.Transition(set))
	f.Add((&entry.Clocks{Held: true, Readings: []entry.Reading{{Node: "n1", Size: 300, Clock: 5}, {Node: "n2"}}}).Entry())
	f.Add(entry.Enlistments([]entry.Signer{{Node: "n1"}}))
	f.Add(entry.Handover(entry.Link{Set: set, Path: []merkle.Hash{{}}, Certificate: &entry.Certificate{Signers: []entry.Signer{{Node: "n1"}}}}))
	root := entry.SignedRoot{Position: 3, Root: &entry.Root{Term: 1, Leader: "n1"}}
	f.Add(entry.TwoStories{First: root, Second: root, Path: []merkle.Hash{{}}}.Append(nil))
	election := entry.Election{Campaign: entry.Campaign{Term: 2, Candidate: "n1"}, Votes: []entry.Vote{{Node: "n1"}, {Node: "n2", Mark: entry.Mark{Term: 1, Size: 300}}}}
	f.Add(election.Entry())
	election.Certificate, election.Proof = &entry.Certificate{Signers: []entry.Signer{{Node: "n1"}}}, []merkle.Hash{{1}}
	f.Add(election.Entry())
	f.Fuzz(func(t *testing.T, data []byte) {
		same := func(what string, again []byte) {
			if !bytes.Equal(again, data) {
				t.Fatalf("the %s %x is written back as %x", what, data, again)
			}
		}
		length := entry.UnitLength(data)
		if w, err := entry.ParseWrite(data); err == nil {
			same("write", w.Body())
		}
		if h, rest, err := entry.ParseHeader(data); err == nil {
			if same("write entry", append(h.Append(nil), rest...)); length != h.Seal.Entries {
				t.Fatalf("a unit of %d entries has the length %d", h.Seal.Entries, length)
			}
			h.Seal.WritesRoot(make([]merkle.Hash, length))
		}
		if q, err := entry.ParseRequest(data); err == nil {
			same("request", q.Append(nil))
		}
		if root, err := entry.ParseRoot(data); err == nil {
			same("root entry", root.Entry())
		}
		if document, err := entry.ParseGenesis(data); err == nil {
			same("genesis entry", entry.Genesis(document))
		}
		if next, err := entry.ParseTransition(data); err == nil {
			same("transition entry", entry.Transition(next))
		}
		if enlistments, err := entry.ParseEnlistments(data); err == nil {
			same("enlistments entry", entry.Enlistments(enlistments))
		}
		if clocks, err := entry.ParseClocks(data); err == nil {
			same("clock entry", clocks.Entry())
		}
		if election, err := entry.ParseElection(data); err == nil {
			same("election entry", election.Entry())
		}
		r := entry.NewReader(data)
		if stories := r.TwoStories(); r.Finish("two stories") == nil {
			same("two stories", stories.Append(nil))
		}
		if link, err := entry.ParseHandover(data); err == nil {
			same("handover entry", entry.Handover(link))
		}
	})
}
