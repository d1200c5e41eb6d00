package faults

import (
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/node/pipeline"
)

// plot is what a dishonest leader does. It picks its next root entry, and lets nobody learn of a certificate for that.
// It sends nothing that follows the entry, overstates its commit point, and soon falls silent.
type plot struct {
	// Deceived get a rival of the entry. The others may be enough to certify the true one, for the leader's own clients.
	Deceived []string
	// Usurps has the leader then replace the entry for everyone, as the leader of a later term that it has not won.
	Usurps bool
	// Obliges replaces all that: the node, which need not lead, votes for anyone, and signs anything as a voter of Set.
	Obliges bool
	Set     uint64
}

const (
	// storyTime is how long a plot gives the voters to sign, spares included.
	storyTime = 150 * time.Millisecond
	// A usurper repeats itself for this long.
	usurpTime = 150 * time.Millisecond
)

// dishonest has the leader try to undo writes for which it has given receipts, in each of three ways in turn.
func dishonest(l *local, round int) {
	s := l.newSplit(true)
	p := []plot{{Usurps: true}, {Deceived: s.behind}, {Deceived: s.ahead}}[round%3]
	culprit := []string{s.culprit}
	defer l.begin(record.Fault{Kind: "lie", Nodes: culprit, Down: culprit})()
	l.set(s.culprit, hardware{Plot: &p})
	time.Sleep(outlast)
	l.must(l.Kill(s.culprit))
	l.revive(s.culprit)
}

// liar stands between a node and its links, and carries out a plot with the node's key. No release holds this code.
type liar struct {
	dir string

	mutex    sync.Mutex
	mesh     pipeline.Mesh // the newest; a node makes another whenever it reopens its stores
	plot     *plot
	home     *nodedir.Node
	told     entry.SignedRoot // the entry that it has picked; Root is nil until then
	since    time.Time
	audience []string
}

func (l *liar) wrap(mesh pipeline.Mesh) pipeline.Mesh {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.mesh = mesh
	return twistedMesh{mesh, l}
}

type twistedMesh struct {
	pipeline.Mesh
	*liar
}

func (l *liar) begin(p *plot) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.plot = p
	l.home, err = nodedir.Load(l.dir)
	return err
}

// Send passes a frame on, unless the plot has other plans for it.
func (l twistedMesh) Send(to string, lane peer.Lane, build func([]byte) []byte) {
	l.mutex.Lock()
	plotting, mesh := l.plot != nil && !l.plot.Obliges, l.Mesh
	l.mutex.Unlock()
	if !plotting {
		mesh.Send(to, lane, build)
	} else if lane != peer.Forward {
		if m, err := consensus.Decode(build(nil)); err == nil && l.twist(to, m) {
			mesh.Send(to, lane, m.Append)
		}
	}
}

// twist edits a message, and tells whether it is to be sent at all.
func (l *liar) twist(to string, m *consensus.Message) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.told.Root == nil && m.Certificate == nil {
		l.pick(m)
	}
	if l.told.Root == nil {
		return true
	}
	position := l.told.Position
	if m.Kind != consensus.KindAppend || m.Size > position || time.Since(l.since) > storyTime {
		return false
	}
	if !slices.Contains(l.audience, to) {
		l.audience = append(l.audience, to)
	}
	if m.Commit = min(m.Commit, position); time.Since(l.since) > storyTime/2 { // Voters do not sign what is said to be committed.
		m.Commit = position + 1000
	}
	if m.Certificate != nil && m.Certificate.Size > position {
		m.Certificate = nil
	}
	if kept := int(position - m.Size); m.Size > 0 && kept < len(m.Entries) {
		if m.Entries = m.Entries[:kept+1]; slices.Contains(l.plot.Deceived, to) {
			m.Entries[kept] = l.rival(l.told.Root.Term)
		}
	}
	return true
}

// pick takes the root entry with which an append ends, if that holds writes and so is worth undoing.
func (l *liar) pick(m *consensus.Message) {
	if len(m.Entries) == 0 || m.Size+uint64(len(m.Entries)) <= m.Commit {
		return
	}
	if root, err := entry.ParseRoot(m.Entries[len(m.Entries)-1]); err == nil {
		l.told, l.since = entry.SignedRoot{Position: m.Size + uint64(len(m.Entries)) - 1, Root: root}, time.Now()
		if l.plot.Usurps {
			time.AfterFunc(storyTime, l.usurp)
		}
	}
}

// rival returns a root entry that is as valid as the true one in its place.
func (l *liar) rival(term uint64) []byte {
	root := *l.told.Root
	root.Term, root.Nonces = term, []entry.Nonce{{1}}
	root.Signature = l.home.SigningKey.Sign(root.Message(l.home.Genesis.ID(), l.told.Position))
	return root.Entry()
}

func (l *liar) usurp() {
	l.mutex.Lock()
	term, audience, mesh := l.told.Root.Term+1, slices.Clone(l.audience), l.mesh
	m := consensus.Message{Kind: consensus.KindAppend, Term: term, Size: l.told.Position, Tree: l.told.Root.Tree, Entries: [][]byte{l.rival(term)}}
	l.mutex.Unlock()
	for began := time.Now(); time.Since(began) < usurpTime; time.Sleep(usurpTime / 5) {
		m.Number++
		for _, to := range audience {
			mesh.Send(to, peer.Replicate, m.Append)
		}
	}
}
