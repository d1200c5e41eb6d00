package network

import (
	"bytes"
	"testing"

	"tidewater.example/tidewater/client/internal/verifier"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

// FuzzProofs tries the replies that are JSON. They come from a node, which may lie.
func FuzzProofs(f *testing.F) {
	people := governancetest.New(1, 3, 3)
	genesis := people.Genesis
	directory := genesis.Roster().Directory()
	root := (&entry.Root{Term: 1, Leader: "n1", Directory: directory.Hash()}).Entry()
	checkpoint := entry.Checkpoint{Size: 2, Root: merkle.NodeHash(genesis.Hash(), merkle.LeafHash(root))}
	inclusion := protocol.Inclusion{Position: 1, Entry: root, Path: []merkle.Hash{genesis.Hash()}, Certificate: people.Certify(checkpoint, "n1", "n2")}
	link := entry.Link{Position: 1, Set: entry.NodeSet{Number: 1, Voters: genesis.FirstSet().Voters}, Certificate: inclusion.Certificate}
	history := [][]byte{genesis.Entry(), root}

	believes := func(t testing.TB, body []byte) (believed bool) {
		trust, err := installed.Founding(genesis)
		if err != nil {
			t.Fatal(err)
		}
		w := &Network{config: Config{Verifier: verifier.New(trust)}}
		if reply, err := w.extend(body); err == nil {
			if listed, err := w.verify(reply); err == nil {
				if believed = true; listed.Hash() != directory.Hash() {
					t.Fatalf("a false directory verifies: %s", body)
				}
			}
		}
		if reply, err := protocol.ParseJSON[protocol.Inclusion](body); err == nil && w.config.Verifier.CheckInclusion(reply) == nil {
			if believed = true; !bytes.Equal(reply.Entry, history[reply.Position]) {
				t.Fatalf("a false entry verifies: %s", body)
			}
		}
		if len(w.links()) > 0 {
			t.Fatalf("a false change of nodes verifies: %s", body)
		}
		return believed
	}
	for _, seed := range []struct {
		reply  any
		honest bool
	}{
		{inclusion, true},
		{protocol.DirectoryReply{Directory: directory.Encode(), Root: inclusion}, true},
		{protocol.DirectoryReply{Directory: directory.Encode(), Root: inclusion, Links: []entry.Link{link}}, false},
		{protocol.DirectoryReply{Links: []entry.Link{{}}}, false},
	} {
		body := protocol.JSON(seed.reply)
		if believes(f, body) != seed.honest {
			f.Fatalf("the wrong verdict on %s", body)
		}
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) { believes(t, body) })
}
