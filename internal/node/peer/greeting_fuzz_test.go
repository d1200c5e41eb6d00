package peer

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

// FuzzGreeting checks that no greeting panics, passes for another node, or changes the directory.
func FuzzGreeting(f *testing.F) {
	people := governancetest.New(1, 4, 4)
	genesis, caller := people.Genesis, people.Node("n2")
	directory := genesis.Roster().Directory()
	root := (&entry.Root{Term: 1, Leader: "n1", Directory: directory.Hash()}).Entry()
	checkpoint := entry.Checkpoint{Size: 2, Root: merkle.NodeHash(genesis.Hash(), merkle.LeafHash(root))}
	proof := &protocol.DirectoryReply{Directory: directory.Encode(), Root: protocol.Inclusion{
		Position: 1, Entry: root, Path: []merkle.Hash{genesis.Hash()}, Certificate: people.Certify(checkpoint, "n1", "n2", "n3"),
	}}
	linked := *proof
	linked.Links = []entry.Link{{Set: entry.NodeSet{Number: 1, Voters: genesis.FirstSet().Voters}, Certificate: &entry.Certificate{Checkpoint: entry.Checkpoint{Joint: true}}}}

	path := filepath.Join(f.TempDir(), "directory.json")
	greet := func(t testing.TB, body []byte) error {
		register, err := OpenRegister(genesis, path, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		_, _ = readGreeting(bytes.NewReader(body)) // with whatever length it begins with
		g, err := readGreeting(bytes.NewReader(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)))
		if err == nil {
			err = (&Mesh{Config: Config{Report: people.Node("n1").Admission.Report, Register: register}}).admit(g, caller.TLSKey.Public())
		}
		if err == nil && g.Report != caller.Admission.Report || register.Directory().Hash() != directory.Hash() {
			t.Fatalf("a greeting was believed for more than it proves: %s", body)
		}
		return err
	}
	for _, p := range []*protocol.DirectoryReply{nil, proof, &linked, {}} {
		body := entry.MarshalCanonical(greeting{Ledger: genesis.ID(), Report: caller.Admission.Report, Proof: p})
		if err := greet(f, body); (err == nil) != (p == nil || p == proof) {
			f.Fatalf("%s: %v", body, err)
		}
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) { _ = greet(t, body) })
}

// FuzzPages checks that no run of pages panics, or teaches a node more than it proves.
func FuzzPages(f *testing.F) {
	people := governancetest.New(1, 12, 3)
	proof := prove(f, people, 2, withRetirees(people, 1))
	var honest bytes.Buffer
	for _, page := range []*protocol.DirectoryReply{{Links: proof.Links[:1], More: true}, proof} {
		if err := writeFrame(&honest, page); err != nil {
			f.Fatal(err)
		}
	}
	f.Add(honest.Bytes())
	f.Fuzz(func(t *testing.T, pages []byte) {
		m, _ := meshOf(t, people, people.Node("n1"))
		before := m.Register.Directory()
		err := m.fetchPages(bufio.NewReadWriter(bufio.NewReader(bytes.NewReader(pages)), bufio.NewWriter(io.Discard)), 0)
		if after := m.Register.Directory(); after != before && !bytes.Equal(after.Encode(), proof.Directory) || len(m.Register.trust.Load().Sets()) > 3 {
			t.Fatalf("pages were believed for more than they prove: %q", pages)
		}
		if bytes.Equal(pages, honest.Bytes()) && (err != nil || !m.Register.Retired("gone0")) {
			t.Fatalf("honest pages were not believed: %v", err)
		}
	})
}
