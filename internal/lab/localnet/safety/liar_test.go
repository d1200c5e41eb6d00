package safety

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/election"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/peer"
	"tidewater.example/tidewater/internal/node/pipeline"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/merkle"
)

// liar is the operator of n1, which runs in the test's process. Once it has turned, the node is deaf and mute, and the test
// speaks on its links with its key. The other nodes are unchanged processes.
type liar struct {
	*rig
	home *nodedir.Node
	stop func()

	mutex  sync.Mutex
	mesh   pipeline.Mesh
	turned bool
	heard  map[word]*consensus.Message // the last of each
	news   chan struct{}

	term, epoch uint64
	entries     [][]byte
	tree        *merkle.Tree
	state       *state.Machine
}

type word struct {
	from string
	kind consensus.Kind
}

func (r *rig) startLiar() *liar {
	home, err := nodedir.Load(r.NodeDir("n1"))
	r.check(err)
	l := &liar{rig: r, home: home, heard: map[word]*consensus.Message{}, news: make(chan struct{}, 1), tree: new(merkle.Tree)}
	options := node.Options{
		Log:      slog.New(slog.DiscardHandler),
		Listener: func(h peer.Handler) peer.Handler { return deafened{h, l} },
		Links: func(mesh pipeline.Mesh) pipeline.Mesh {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.mesh = mesh
			return muted{mesh, l}
		},
	}
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := node.Run(ctx, r.NodeDir("n1"), options); err != nil {
			r.t.Errorf("n1 stopped: %v", err)
		}
	})
	l.stop = func() { cancel(); running.Wait() }
	r.t.Cleanup(l.stop)
	return l
}

type muted struct {
	pipeline.Mesh
	liar *liar
}

func (m muted) Send(to string, lane peer.Lane, build func([]byte) []byte) {
	m.liar.mutex.Lock()
	turned := m.liar.turned
	m.liar.mutex.Unlock()
	if !turned {
		m.Mesh.Send(to, lane, build)
	}
}

type deafened struct {
	peer.Handler
	liar *liar
}

func (d deafened) Receive(from string, lane peer.Lane, frame []byte) error {
	l := d.liar
	l.mutex.Lock()
	turned := l.turned
	if m, err := consensus.Decode(frame); turned && lane != peer.Forward && err == nil {
		l.heard[word{from, m.Kind}] = m
		select {
		case l.news <- struct{}{}:
		default:
		}
	}
	l.mutex.Unlock()
	if turned {
		return nil
	}
	return d.Handler.Receive(from, lane, frame)
}

// turn takes n1's links over, with a copy of the committed log.
func (l *liar) turn(c *client.Client) {
	newest, err := c.Checkpoint(l.within(time.Minute), "")
	l.check(err)
	l.mutex.Lock()
	l.turned = true
	l.mutex.Unlock()
	l.state = state.NewInMemory(l.Genesis, state.NewMemoryStore())
	for l.size() < newest.Size {
		span, err := c.Entries(l.within(time.Minute), client.Query{From: l.size()})
		l.check(err)
		var entries [][]byte
		for _, e := range span.Entries {
			entries = append(entries, e.Bytes)
		}
		l.add(entries...)
	}
	l.term = l.state.Term() + 100 // past any that an honest election begins meanwhile
}

func (l *liar) size() uint64 { return uint64(len(l.entries)) }

func (l *liar) add(entries ...[]byte) {
	units, err := l.state.PrepareEntries(entries, false)
	l.check(err)
	for _, u := range units {
		l.check(l.state.Apply(u, l.tree))
		l.entries = append(l.entries, u.Entries...)
		for _, leaf := range u.Leaves {
			l.tree.Append(leaf)
		}
	}
}

func (l *liar) truncate(size uint64) {
	l.state.Rollback(size)
	l.entries, l.tree = l.entries[:size], new(merkle.Tree)
	for _, e := range l.entries {
		l.tree.Append(merkle.LeafHash(e))
	}
}

// addRoot adds a root entry with so many nonces, and returns its length.
func (l *liar) addRoot(nonces int) int {
	root := l.state.NextRoot(l.term, "n1", l.state.Time(), l.tree)
	root.Nonces = slices.Repeat([]entry.Nonce{{1}}, nonces)
	root.Signature = l.home.SigningKey.Sign(root.Message(l.Genesis.ID(), l.size()))
	l.add(root.Entry())
	return len(root.Entry())
}

// ask sends some voters a message, again whenever a link may have lost it, until each has given an answer that will do.
func (l *liar) ask(voters []string, m *consensus.Message, kind consensus.Kind, willDo func(*consensus.Message) bool) map[string]*consensus.Message {
	answers, limit, again := map[string]*consensus.Message{}, l.within(time.Minute), time.After(0)
	heartbeat := &consensus.Message{Kind: consensus.KindAppend, Term: l.term}
	for m.Term = l.term; len(answers) < len(voters); {
		due := false
		select {
		case <-l.news:
		case <-again:
			due, again = true, time.After(time.Second)
		case <-limit.Done():
			l.t.Fatalf("only %d of %v answer the liar", len(answers), voters)
		}
		for _, voter := range voters {
			l.mutex.Lock()
			answer, mesh := l.heard[word{voter, kind}], l.mesh
			l.mutex.Unlock()
			if answer != nil && answer.Term == l.term && willDo(answer) {
				answers[voter] = answer
			} else if due && m.Kind == consensus.KindAppend { // A voter acknowledges nothing once it has given its leader up.
				heartbeat.Round = uint64(time.Now().UnixMilli())
				mesh.Send(voter, peer.Replicate, heartbeat.Append)
				mesh.Send(voter, peer.Replicate, m.Append)
			} else if due {
				mesh.Send(voter, peer.Replicate, m.Append)
			}
		}
	}
	return answers
}

// tell sends some voters the log from a position on, and returns how much of it they all have taken.
func (l *liar) tell(from uint64, voters ...string) (taken uint64) {
	before, err := merkle.Root(l.tree, from)
	l.check(err)
	l.epoch++
	m := &consensus.Message{Kind: consensus.KindAppend, Epoch: l.epoch, Size: from, Tree: before, Entries: l.entries[from:]}
	taken = l.size()
	for _, ack := range l.ask(voters, m, consensus.KindAck, func(ack *consensus.Message) bool { return ack.Size >= l.size() || ack.Epoch == l.epoch }) {
		taken = min(taken, ack.Size)
	}
	return taken
}

// beginTerm has some voters elect the liar on its log, and gives them the entries that prove it.
func (l *liar) beginTerm(voters ...string) {
	l.term++
	id, campaign := l.Genesis.ID(), entry.Campaign{Term: l.term, Candidate: "n1", Size: l.size(), Root: l.tree.Root()}
	votes := []entry.Vote{{Node: "n1", Signature: l.home.SigningKey.Sign(campaign.Message(id, entry.Mark{}))}}
	m := &consensus.Message{Kind: consensus.KindAskVote, Traits: consensus.Said | consensus.Proved, LastTerm: l.term, Size: campaign.Size, Tree: campaign.Root}
	for voter, vote := range l.ask(voters, m, consensus.KindVote, func(*consensus.Message) bool { return true }) {
		votes = append(votes, entry.Vote{Node: voter, Mark: vote.Mark, Signature: vote.Signature})
	}
	e, err := election.Build(campaign, election.Log{Term: l.state.Term(), Size: l.size(), Nodes: l.tree}, l.state.Roster(), votes)
	l.check(err)
	root, err := l.state.NextElectedRoot(e, l.state.Time(), l.tree)
	l.check(err)
	root.Signature = l.home.SigningKey.Sign(root.Message(id, l.size()+1))
	if l.add(e.Entry(), root.Entry()); l.tell(campaign.Size, voters...) < l.size() {
		l.t.Fatalf("%v do not take the beginning of term %d", voters, l.term)
	}
}
