package receipt_test

import (
	"fmt"
	"slices"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const start entry.Time = 1_800_000_000_000

// history is a ledger whose entries are well formed and signed. No rules have run on it, so its
// state digests are zero, and its node set changes without a vote.
type history struct {
	*governancetest.Consortium
	entries [][]byte
	tree    merkle.Tree
	links   []entry.Link
	waited  entry.Time // added to every later entry's time
}

func found(seed uint64) *history {
	// The stored vectors have this charter, which no later version of the rules may change.
	first := func(c *governance.Charter) { c.ApplyVersion, c.Codes[0].Apply = 0, 1 }
	h := &history{Consortium: governancetest.NewWith(seed, 6, 4, first)}
	for i := 5; i <= 9; i++ {
		h.NewNode(fmt.Sprint("n", i), h.Members[i%6].Name)
	}
	h.add(h.Genesis.Entry())
	return h
}

// fork returns a history that shares the first size entries.
func (h *history) fork(size uint64) *history {
	f := &history{Consortium: h.Consortium}
	for _, e := range h.entries[:size] {
		f.add(e)
	}
	f.links = slices.DeleteFunc(slices.Clone(h.links), func(l entry.Link) bool { return l.Position >= size })
	return f
}

func (h *history) add(e []byte) uint64 {
	h.entries = append(h.entries, e)
	h.tree.Append(merkle.LeafHash(e))
	return h.tree.Size() - 1
}

func (h *history) now() entry.Time { return start + h.waited + entry.Time(h.tree.Size()) }

// write appends one request, of which the last refused writes make no entry, and returns its first position.
func (h *history) write(member string, refused int, writes ...entry.Write) uint64 {
	q, saved, first := h.Request(member, start+60_000, writes...), len(writes)-refused, h.tree.Size()
	header := entry.Header{Time: h.now(), Member: member, Seal: entry.Seal{Entries: saved, Key: q.Key, Expiry: q.Expiry, Signature: q.Signature}}
	for i := saved; i < len(writes); i++ {
		header.Seal.Omitted = append(header.Seal.Omitted, entry.Omitted{Index: i, Hash: merkle.LeafHash(q.Bodies[i])})
	}
	for i, body := range q.Bodies[:saved] {
		header.Sealed = i == 0
		h.add(append(header.Append(nil), body...))
	}
	return first
}

// commit appends a root entry, and has the signers certify it. The first of them leads.
func (h *history) commit(set uint64, joint bool, signers ...string) *entry.Certificate {
	root := &entry.Root{Term: set + 1, Leader: signers[0], Time: h.now(), Tree: h.tree.Root(), Nonces: []entry.Nonce{{1}}}
	root.Signature = h.Node(root.Leader).Key.Sign(root.Message(h.Genesis.ID(), h.tree.Size()))
	h.add(root.Entry())
	return h.Certify(entry.Checkpoint{Size: h.tree.Size(), Root: h.tree.Root(), Set: set, Joint: joint}, signers...)
}

func (h *history) nextSet(names ...string) entry.NodeSet {
	set := entry.NodeSet{Number: uint64(len(h.links) + 1)}
	for _, name := range names {
		set.Voters = append(set.Voters, entry.Voter{Name: name, Owner: h.Node(name).Owner, Key: h.Node(name).Key.Public()})
	}
	return set
}

// change appends a transition, a root entry and the handover, and returns the joint certificate.
func (h *history) change(set entry.NodeSet, signers ...string) *entry.Certificate {
	link := entry.Link{Position: h.add(entry.Transition(set)), Set: set, Certificate: h.commit(set.Number-1, true, signers...)}
	link.Path = must(merkle.ProveInclusion(&h.tree, link.Position, link.Certificate.Size))
	h.links = append(h.links, link)
	h.add(entry.Handover(link))
	return link.Certificate
}

// receipt returns a receipt that shares no memory with the history, with the links that c needs.
func (h *history) receipt(position uint64, c *entry.Certificate) *receipt.Receipt {
	links := c.Set
	if c.Joint {
		links++
	}
	return clone(&receipt.Receipt{
		Position: position, Entry: h.entries[position], Certificate: c, Path: must(merkle.ProveInclusion(&h.tree, position, c.Size)),
		Lineage: receipt.Lineage{Genesis: h.Genesis.Hash(), First: h.Genesis.FirstSet(), Links: h.links[:links]},
	})
}

func clone(r *receipt.Receipt) *receipt.Receipt { return must(receipt.Parse(r.Marshal())) }

func (h *history) consistency(old, size uint64) *receipt.Consistency {
	return &receipt.Consistency{Old: old, New: size, Path: must(merkle.ProveConsistency(&h.tree, old, size))}
}

// story is a history in which a bill is issued, and the node set changes twice:
// n1 n2 n3 n4, then n1 n2 n5, then n6 n7 n8.
type story struct {
	*history
	issue, scan, batch, vote, late     uint64
	salt, scanSalt                     []byte
	early, joint, middle, last, latest *entry.Certificate
}

const (
	billText = `{"transportDocumentReference":"TW-1","isToOrder":true,"goods":"café €","weight":12.5}` + "\n"
	scanText = "Not JSON, so hashed byte for byte.\r\n"
)

func tell(seed uint64) *story {
	s := &story{history: found(seed)}
	issue := func(id, text string) (position uint64, salt []byte) {
		commitment, salt := must(document.Parse([]byte(text))).Commit([]byte("secret"), id)
		return s.write("shipper1", 0, trade.IssueBill(id, 0, trade.BillTerms{Commitment: commitment, Holder: trade.Party{Member: "bank1"}})), salt
	}
	s.commit(0, false, "n1", "n2", "n3")
	s.issue, s.salt = issue("shipper1/TW-1", billText)
	s.scan, s.scanSalt = issue("shipper1/TW-2", scanText)
	s.batch = s.write("bank1", 1,
		trade.Transfer("shipper1/TW-1", 1, trade.Party{Member: "bank2", Customer: "c-17"}),
		trade.AppendRecord("<b>note</b>", "ref-1", []byte("seen"), false), trade.Pledge("shipper1/NONE", 1))
	s.vote = s.write("bank2", 0, governance.Vote(merkle.LeafHash(nil), true))
	s.early = s.commit(0, false, "n1", "n2", "n3")
	s.joint = s.change(s.nextSet("n1", "n2", "n5"), "n1", "n3", "n4", "n5")
	s.middle = s.commit(1, false, "n1", "n5")
	s.change(s.nextSet("n6", "n7", "n8"), "n1", "n2", "n6", "n7")
	s.late = s.write("bank2", 0, trade.Pledge("shipper1/TW-1", 2))
	s.last = s.commit(2, false, "n6", "n7", "n8")
	s.latest = s.commit(2, false, "n6", "n8")
	return s
}
