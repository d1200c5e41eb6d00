package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// prove makes up a ledger whose set of n1 to n3 has changed so often, and which then has the given directory.
func prove(t testing.TB, c *governancetest.Consortium, changes uint64, directory *governance.Directory) *protocol.DirectoryReply {
	t.Helper()
	var tree merkle.Tree
	tree.Append(c.Genesis.Hash())
	add := func(e []byte, set uint64, joint bool) protocol.Inclusion {
		tree.Append(merkle.LeafHash(e))
		path, err := merkle.ProveInclusion(&tree, tree.Size()-1, tree.Size())
		if err != nil {
			t.Fatal(err)
		}
		checkpoint := entry.Checkpoint{Size: tree.Size(), Root: tree.Root(), Set: set, Joint: joint}
		return protocol.Inclusion{Position: tree.Size() - 1, Entry: e, Path: path, Certificate: c.Certify(checkpoint, "n1", "n2")}
	}
	proof := &protocol.DirectoryReply{Directory: directory.Encode()}
	for number := range changes {
		set := entry.NodeSet{Number: number + 1, Voters: c.Genesis.FirstSet().Voters}
		in := add(entry.Transition(set), number, true)
		proof.Links = append(proof.Links, entry.Link{Position: in.Position, Set: set, Path: in.Path, Certificate: in.Certificate})
	}
	proof.Root = add((&entry.Root{Term: 1, Leader: "n2", Directory: directory.Hash()}).Entry(), changes, false)
	return proof
}

// withRetirees returns the founding directory, after so many more nodes have come and gone.
func withRetirees(c *governancetest.Consortium, count int) *governance.Directory {
	founding := c.Genesis.Roster().Directory()
	later := &governance.Directory{Platforms: founding.Platforms, Codes: founding.Codes, Nodes: slices.Clone(founding.Nodes)}
	for i := range count {
		gone := founding.Nodes[0]
		gone.Name, gone.Role = fmt.Sprint("gone", i), governance.Retired
		later.Nodes = append(later.Nodes, gone)
	}
	return later
}

func learn(t *testing.T, proof *protocol.DirectoryReply, meshes ...*Mesh) {
	t.Helper()
	for _, m := range meshes {
		if err := m.Register.Learn(proof); err != nil {
			t.Fatal(err)
		}
	}
}

func TestLinksOpenHoweverLongTheProof(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	huge := withRetirees(c, 1)
	huge.Nodes[3].Address = strings.Repeat("x", maxGreetingSize) // stands for many retirees, and is quicker to parse
	paged := prove(t, c, 140, withRetirees(c, 1200))
	if len(protocol.JSON(paged)) <= longestShortProof {
		t.Fatal("the proof fits in a greeting")
	}
	for lagging, proof := range map[string]*protocol.DirectoryReply{"neither": prove(t, c, 1, huge), "caller": paged, "called": paged} {
		t.Run(lagging+" lags", func(t *testing.T) {
			one, heard := meshOf(t, c, c.Node("n1"))
			two, _ := meshOf(t, c, c.Node("n2"))
			learn(t, proof, map[string][]*Mesh{"neither": {one, two}, "caller": {two}, "called": {one}}[lagging]...)
			address, _ := listen(t, answer(two, two.Accept))
			runAgainst(t, one, address)
			heard.await(t, "n2 up")
			if late := map[string]*Mesh{"caller": one, "called": two}[lagging]; late != nil {
				unsaved := late.Register.Save()
				restarted, err := OpenRegister(c.Genesis, late.Register.path, late.Log)
				if err = errors.Join(unsaved, err); err != nil || !restarted.Retired("gone0") {
					t.Errorf("it has not kept the whole proof (%v)", err)
				}
			}
		})
	}
}

func TestOnlyARetireeIsHeardOnADroppedPlatformAndItGetsNoLink(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	for _, role := range []governance.Role{governance.Retired, governance.Voter} {
		one, _ := meshOf(t, c, c.Node("n1"))
		two, _ := meshOf(t, c, c.Node("n2"))
		one.Report = one.Report.Sign(c.NewKey("dropped"))
		directory := withRetirees(c, 1)
		directory.Nodes[0].Role = role
		learn(t, prove(t, c, 0, directory), one, two)
		verdicts := make(chan error, 1)
		address, _ := listen(t, answer(two, func(ctx context.Context, conn *tls.Conn, key sig.PublicKey) {
			_, err := two.Greet(ctx, conn, key)
			verdicts <- err
		}))
		one.Dial = map[string]string{"n2": address}
		conn, _, err := one.greetBulk(t.Context(), "n2")
		if theirs := <-verdicts; (err == nil) != (role == governance.Retired) || (theirs == nil) != (err == nil) {
			t.Errorf("a %s node's bulk connection: it says %v, and the other %v", role, err, theirs)
		}
		if err == nil {
			_ = conn.Close()
		}
		if two.admit(greeting{Ledger: c.Genesis.ID(), Report: one.Report}, one.Report.TLSKey) == nil {
			t.Errorf("a %s node on a dropped platform gets a link", role)
		}
	}
}

func TestAProofThatCouldNotBeSavedIsSavedLater(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	m, _ := meshOf(t, c, c.Node("n1"))
	m.Register.path = filepath.Join(t.TempDir(), "late", "directory.json")
	learn(t, prove(t, c, 1, withRetirees(c, 1)), m)
	if m.Register.Save() == nil {
		t.Fatal("the proof passes for saved")
	}
	if err := os.Mkdir(filepath.Dir(m.Register.path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := m.Register.Save(); err != nil {
		t.Fatal(err)
	}
	if restarted, err := OpenRegister(c.Genesis, m.Register.path, m.Log); err != nil || !restarted.Retired("gone0") {
		t.Fatalf("the proof is not on disk (%v)", err)
	}
}

func TestADiskThatHangsKeepsNoDirectoryFromBeingLearned(t *testing.T) {
	c := governancetest.New(1, 12, 3)
	m, _ := meshOf(t, c, c.Node("n1"))
	proof, learned := prove(t, c, 1, withRetirees(c, 1)), make(chan error, 1)
	m.Register.saving.Lock() // as a save does that never ends
	go func() { learned <- m.Register.Learn(proof) }()
	select {
	case err := <-learned:
		if err != nil || !m.Register.Retired("gone0") {
			t.Errorf("it is not learned (%v)", err)
		}
	case <-time.After(time.Minute):
		t.Error("learning waits for the disk")
	}
}
