package faults

import (
	"slices"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/internal/node/consensus"
	"tidewater.example/tidewater/internal/node/peer"
)

// turncoat has a bare majority save writes. One of its voters then goes over to those that missed them, where it votes for
// any candidate and signs any log. Later one voter that has the writes joins those.
func turncoat(l *local, round int) {
	s, set := l.newSplit(round%2 == 1), l.roster().Current.Number
	culprit := []string{s.culprit}
	hide, part := l.impose("isolate", s.behind, culprit, cut, cut), l.impose("isolate", s.behind, s.ahead, cut, cut)
	time.Sleep(outlast)

	defer l.begin(record.Fault{Kind: "lie", Nodes: culprit, Down: culprit})()
	leave := l.impose("isolate", s.ahead, culprit, cut, cut)
	l.set(s.culprit, hardware{Plot: &plot{Obliges: true, Set: set}})
	hide()
	time.Sleep(outlast)
	l.joinBehind(s, append(culprit, s.behind...), func() {
		allBehind := l.allLackWrites(s) // A liar that led has fed them before it resigned.
		part()
		if allBehind {
			l.expectNoLeaderAmong(s.behind) // The voter that has joined them cannot win until it reaches the liar.
		}
		leave()
	})
	l.must(l.Kill(s.culprit))
	l.revive(s.culprit)
}

// allLackWrites tells whether every voter behind is known to have a shorter log than one ahead has committed.
func (l *local) allLackWrites(s split) bool {
	saved := l.status(s.ahead[0]).Commit
	return !slices.ContainsFunc(s.behind, func(name string) bool {
		size := l.status(name).Size
		return size == 0 || size >= saved
	})
}

// expectNoLeaderAmong watches, for a second, voters that lack saved writes. The record alone would not show that one of
// them had won, since a voter that knows those writes to be committed refuses the winner's entries.
func (l *local) expectNoLeaderAmong(behind []string) {
	for began := time.Now(); time.Since(began) < time.Second; time.Sleep(20 * time.Millisecond) {
		for _, name := range behind {
			if l.status(name).Leader == name {
				l.Incident("%s leads, though it lacks saved writes", name)
				return
			}
		}
	}
}

// listener gives a liar what its node would hear.
type listener struct {
	peer.Handler
	*liar
}

func (l *liar) listen(node peer.Handler) peer.Handler { return listener{node, l} }

// Receive passes a frame on to the node, unless the liar answers in its place.
func (l listener) Receive(from string, lane peer.Lane, frame []byte) error {
	l.mutex.Lock()
	obliges, mesh := l.plot != nil && l.plot.Obliges, l.mesh
	l.mutex.Unlock()
	if !obliges || lane == peer.Forward {
		return l.Handler.Receive(from, lane, frame)
	}
	ask, err := consensus.Decode(frame)
	if err != nil {
		return err
	}
	if answer := l.oblige(from, ask); answer != nil {
		mesh.Send(from, peer.Vital, answer.Append)
		return nil
	}
	return l.Handler.Receive(from, lane, frame)
}

// oblige returns the answer that a peer hopes for, or nil if it hopes for none. Its votes claim that it has signed nothing.
func (l *liar) oblige(from string, ask *consensus.Message) *consensus.Message {
	key, id := l.home.SigningKey, l.home.Genesis.ID()
	switch {
	case ask.Kind == consensus.KindAskPreVote:
		return &consensus.Message{Kind: consensus.KindPreVote, Term: ask.Term, AskedTerm: ask.Term}
	case ask.Kind == consensus.KindAskVote:
		campaign := entry.Campaign{Term: ask.Term, Candidate: from, Size: ask.Size, Root: ask.Tree}
		return &consensus.Message{
			Kind: consensus.KindVote, Term: ask.Term, Nonce: ask.Nonce, Traits: ask.Traits, Clock: entry.TimeOf(time.Now()),
			Signature: key.Sign(campaign.Message(id, entry.Mark{})),
		}
	case ask.Kind == consensus.KindAskDisown && len(ask.Marks) > 0:
		return &consensus.Message{Kind: consensus.KindDisown, Term: ask.Term, Mark: ask.Marks[0]}
	case ask.Kind == consensus.KindAppend: // It has no copy of that log, but the append after a checkpoint names its root.
		checkpoint := entry.Checkpoint{Size: ask.Size, Root: ask.Tree, Set: l.plot.Set}
		signer := entry.Signer{Node: l.home.Settings.Name, Signature: key.Sign(checkpoint.Text(id))}
		return &consensus.Message{Kind: consensus.KindSignatures, Term: ask.Term, Signatures: []consensus.Signed{{Size: ask.Size, Signer: signer}}}
	}
	return nil
}
