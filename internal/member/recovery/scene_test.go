package recovery_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

const now entry.Time = 1_800_000_000_000

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error, want string) {
	t.Helper()
	if want == "" && err != nil || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
		t.Fatalf("got %v; want %q", err, want)
	}
}

// scene is one node's disk, written without a network. Six members run n1 to n4, and n5 to n8 are to take over.
type scene struct {
	*governancetest.Consortium
	t       *testing.T
	ledger  *ledger.Ledger
	machine *state.Machine
	time    entry.Time
}

func newScene(t *testing.T) *scene { return newSceneOf(t, 6, 4) }

func newSceneOf(t *testing.T, members, voters int) *scene {
	s := &scene{Consortium: governancetest.New(1, members, voters), t: t, time: now}
	for i := range 8 {
		s.NewNode(fmt.Sprint("n", 5+i), s.Members[i%4].Name)
	}
	s.ledger, s.machine = must(ledger.Open(vfs.NewMem(), "ledger", ledger.Tiny())), s.emptyState()
	s.append(s.Genesis.Entry())
	s.seal()
	return s
}

func (s *scene) emptyState() *state.Machine {
	return state.NewInMemory(s.Genesis, state.NewMemoryStore())
}

func (s *scene) append(entries ...[]byte) {
	unit := must(s.machine.PrepareEntries(entries, false))[0]
	check(s.t, s.machine.Apply(unit, s.ledger), "")
	s.ledger.Append(unit.Entries, unit.Leaves)
}

func (s *scene) write(member string, w entry.Write) {
	q := s.Request(member, s.time.Add(time.Minute), w)
	header := q.Header(s.time, nil)
	s.append(append(header.Append(nil), q.Bodies[0]...))
}

// seal appends a root entry, and returns its certificate, which the disk does not get.
func (s *scene) seal() *entry.Certificate {
	before, root, err := s.machine.StageRoot(1, "n1", s.time, s.ledger, s.NodeKey)
	check(s.t, err, "")
	s.append(s.SignRoot(s.ledger.Size(), before, root)...)
	return s.Certify(entry.Checkpoint{Size: s.ledger.Size(), Root: s.ledger.Root()}, "n1", "n2", "n3")
}

// save returns the file of a new write's receipt.
func (s *scene) save(key string) string {
	position := s.ledger.Size()
	s.write("bank1", trade.AppendRecord(key, key, nil, false))
	r := &receipt.Receipt{Position: position, Entry: must(s.ledger.Entry(position)), Certificate: s.seal(), Lineage: s.founding().Lineage()}
	r.Path = must(merkle.ProveInclusion(s.ledger, position, s.ledger.Size()))
	path := filepath.Join(s.t.TempDir(), key+".json")
	check(s.t, os.WriteFile(path, r.Marshal(), 0o600), "")
	return path
}

func (s *scene) founding() *receipt.Trust { return must(installed.Founding(s.Genesis)) }

var (
	newVoters   = []string{"n5", "n6", "n7", "n8"}
	otherVoters = []string{"n9", "n10", "n11", "n12"}
	owners      = []int{0, 1, 2, 3}
)

// inputs pools the disk and some files.
func (s *scene) inputs(voters []string, files ...string) *recovery.Inputs {
	d := &recovery.Inputs{Genesis: s.Genesis, Trust: s.founding(), Pool: must(pool.Open(s.t.Context(), s.Genesis, s.founding(), files...)), Now: now}
	d.Nodes = func(*governance.Roster) ([]governance.Admission, error) {
		return s.ChangeNodes(voters, nil).Nodes.Add, nil
	}
	check(s.t, d.Pool.AddLedger("disk", s.ledger), "")
	return d
}

// plan returns the plan of some inputs as its readers get it, and the base.
func (s *scene) plan(d *recovery.Inputs) (*recovery.Plan, []byte) {
	var base bytes.Buffer
	return must(recovery.ParsePlan(must(d.Plan(s.t.Context(), &base)).Marshal())), base.Bytes()
}

func (s *scene) signatures(p *recovery.Plan, members []int) (all []*recovery.Signature) {
	for _, i := range members {
		consent := entry.Consent{Member: s.Members[i].Name, Signature: s.Members[i].Governance.Sign(p.Message(s.Genesis.ID()))}
		all = append(all, &recovery.Signature{Fingerprint: p.Fingerprint(), Consent: consent})
	}
	return all
}

// install has members sign a plan, and checks the order as the operator of a new node does.
func (s *scene) install(p *recovery.Plan, base []byte, members []int) error {
	order, err := recovery.Assemble(p, s.signatures(p, members))
	if err != nil {
		return err
	}
	return recovery.CheckBase(s.t.Context(), state.Config{Genesis: s.Genesis}, must(order.Verify(s.Genesis.ID(), p.Fingerprint())), bytes.NewReader(base), nil)
}

// installation has members sign a plan, and is ready to put the order into some profiles.
func (s *scene) installation(p *recovery.Plan, members []int, profiles ...string) *recovery.Installation {
	order := must(recovery.Assemble(p, s.signatures(p, members)))
	return &recovery.Installation{Genesis: s.Genesis, Order: order, Trust: must(order.Verify(s.Genesis.ID(), p.Fingerprint())), Profiles: profiles}
}

// newVoter makes a folder that names the key of one of the scene's nodes. An installation needs no secret of it.
func (s *scene) newVoter(name string) *nodedir.Node {
	host := must(platform.OpenOrCreate(s.t.TempDir()))
	n := must(nodedir.Create(filepath.Join(s.t.TempDir(), name), nodedir.Settings{Name: name, Owner: "bank1", Listen: "127.0.0.1:7405", Platform: host.Dir}))
	check(s.t, os.Remove(filepath.Join(n.Dir, "signing.key")), "")
	check(s.t, nodedir.EditSettings(n.Dir, func(settings *nodedir.Settings) { settings.Key = s.NodeKey(name).Public() }), "")
	return n
}

// review has a member read a plan and its base.
func (s *scene) review(signer *recovery.Signer, p *recovery.Plan, base []byte) ([]recovery.Objection, error) {
	signer.Base = filepath.Join(s.t.TempDir(), recovery.BaseFile)
	check(s.t, os.WriteFile(signer.Base, base, 0o600), "")
	return signer.Review(s.t.Context(), p)
}

// signer is bank1, whose node n1 is gone.
func (s *scene) signer() *recovery.Signer {
	m := s.Members[0]
	p := &client.Profile{Dir: s.t.TempDir(), Name: m.Name, WriterKey: m.Writer, GovernanceKey: m.Governance, WriterKeyNumber: 1}
	check(s.t, client.CreateProfile(p, s.Genesis.Marshal()), "")
	return &recovery.Signer{Profile: p, Genesis: s.Genesis, Destroyed: []string{"n1"}, Now: now}
}
