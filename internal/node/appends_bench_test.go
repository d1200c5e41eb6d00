//go:build unix

package node

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha512"
	"encoding/base32"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/governance/governancetest"
	"tidewater.example/tidewater/internal/lab/workload"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

var (
	benchWrites  = flag.Uint64("writes", 1_000_000, "writes that BenchmarkFollower applies")
	benchSealed  = flag.Bool("sealed", false, "give the writes the form and the size of sealed ones")
	benchAppends = flag.String("appends", "", "a file that keeps the leader's appends from run to run")
)

// These are about what a leader has at 600,000 writes a second.
const (
	requestWrites = 64
	appendEntries = 512
	roundEntries  = 3072
	openRounds    = 8 // before a member learns of a write, and can build on it
)

func benchConsortium() *governancetest.Consortium { return governancetest.New(1, 12, 4) }

// recorder is a leader that writes its appends to a file.
type recorder struct {
	*state.Machine
	b       *testing.B
	people  *governancetest.Consortium
	tree    merkle.Edge
	now     entry.Time
	pending [][]byte
	out     *bufio.Writer
	payees  map[string]string // by sealed credit
}

// recordedAppends returns the path of a file with the registry's traffic, in appends that each follow their length.
func recordedAppends(b *testing.B) string {
	path := cmp.Or(*benchAppends, filepath.Join(b.TempDir(), "appends"))
	if _, err := os.Stat(path); err == nil {
		return path
	}
	file, err := os.Create(path)
	must(b, err)
	r := &recorder{b: b, people: benchConsortium(), now: 1_800_000_000_000, out: bufio.NewWriterSize(file, 1<<20), payees: map[string]string{}}
	r.Machine, err = state.Open(state.Config{Dir: b.TempDir(), Genesis: r.people.Genesis})
	must(b, err)
	r.follow(r.people.Genesis.Entry())
	r.endRound()
	r.lead()
	must(b, cmp.Or(r.out.Flush(), file.Close(), r.Close()))
	return path
}

func (r *recorder) add(u *state.Unit) {
	for _, leaf := range u.Leaves {
		r.tree.Append(leaf)
	}
	if r.pending = append(r.pending, u.Entries...); len(r.pending) < appendEntries && u.Root == nil {
		return
	}
	frame := entry.AppendUint(nil, uint64(len(r.pending)))
	for _, e := range r.pending {
		frame = entry.AppendBytes(frame, e)
	}
	_, _ = r.out.Write(entry.AppendBytes(nil, frame)) // Flush reports a failure.
	r.pending = nil
}

func (r *recorder) follow(entries ...[]byte) {
	units, err := r.PrepareEntries(entries, false)
	must(r.b, err)
	must(r.b, r.Apply(units[0], &r.tree))
	r.add(units[0])
}

func (r *recorder) endRound() {
	r.now += 5
	before, root, err := r.StageRoot(1, "n1", r.now, &r.tree, r.people.NodeKey)
	must(r.b, err)
	r.follow(r.people.SignRoot(r.Size(), before, root)...)
	must(r.b, r.Advance())
}

func (r *recorder) build(member string, writes ...entry.Write) []state.Outcome {
	u, outcomes := r.Build(r.PrepareRequest(r.people.Request(member, r.now+60_000, writes...)), r.now)
	if u != nil {
		r.add(u)
	}
	for _, o := range outcomes {
		if o.Denial != nil {
			must(r.b, o.Denial)
		}
	}
	return outcomes
}

func (r *recorder) lead() {
	cast, err := workload.NewCast(r.Roster().Members)
	must(r.b, err)
	for _, name := range cast.Names {
		if *benchSealed {
			r.build(name, governance.PublishKeys("keys", governance.SealingKeys{NumberKey: numberKey}))
		}
	}
	traffic, waiting := workload.New(workload.Config{Cast: cast, Seed: 1, Salt: 1}), make([][]workload.Step, len(cast.Names))
	var answers [openRounds][]func()
	for round := 0; r.Size() < *benchWrites; round = (round + 1) % openRounds {
		for _, answer := range answers[round] {
			answer()
		}
		answers[round] = nil
		for end := r.Size() + roundEntries; r.Size() < end; {
			step := traffic.Next()
			if waiting[step.Member] = append(waiting[step.Member], step); len(waiting[step.Member]) == requestWrites {
				answers[round] = append(answers[round], r.submit(traffic, waiting[step.Member]))
				waiting[step.Member] = nil
			}
		}
		r.endRound()
	}
}

// submit builds one member's steps, and returns what tells the traffic their results.
func (r *recorder) submit(traffic *workload.Generator, steps []workload.Step) (answer func()) {
	writes := make([]entry.Write, len(steps))
	for i := range steps {
		if writes[i] = steps[i].Write; *benchSealed {
			writes[i] = r.likeSealed(writes[i])
		}
	}
	outcomes := r.build(traffic.Cast.Names[steps[0].Member], writes...)
	return func() {
		for i, o := range outcomes {
			result := workload.Saved
			if o.Earlier {
				result = workload.Conflict
			}
			must(r.b, traffic.Done(&steps[i], result, o.Position))
		}
	}
}

var numberKey = bytes.Repeat([]byte{1}, governance.NumberKeySize)

// likeSealed gives a write the ids, tokens, label and envelope that a node sees of a sealed one. Nobody could open them.
func (r *recorder) likeSealed(w entry.Write) entry.Write {
	e, err := trade.ParseEvent(w)
	must(r.b, err)
	noise := func(text string) []byte { return new(sha512.Sum512([]byte(text)))[:] }
	token := func(text *string, length int) {
		if *text != "" {
			*text = base32.StdEncoding.EncodeToString(noise(*text))[:length]
		}
	}
	seal := func(id *string) {
		issuer := trade.Issuer(*id)
		token(id, trade.SealedIDLength)
		*id = issuer + "/" + trade.SealedMark + *id
	}
	seal(&e.Document)
	for i := range e.Bills {
		seal(&e.Bills[i].ID)
	}
	for _, text := range []*string{&e.Holder.Customer, &e.Endorsee.Customer, &e.Beneficiary.Customer, &e.Ref} {
		token(text, 40)
	}
	token(&e.Drawing, 48)
	switch e.Op {
	case trade.OpIssueCredit:
		r.payees[e.Document] = e.Beneficiary.Customer
	case trade.OpHonour:
		e.Payees = []string{r.payees[e.Document]}
	}
	if e.Version == 0 && e.Ref == "" {
		e.Label = trade.Label{NumberKey: numberKey, Box: slices.Concat(noise(e.Document), noise(w.Document))[:111]}
	}
	if !e.Holder.IsZero() || !e.Label.IsZero() {
		e.Envelope = noise(string(w.Payload))[:50]
	}
	return e.Write()
}
