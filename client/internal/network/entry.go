package network

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// Any node takes writes, and keeps them across a change of leader. So the client sends to one near node, its
// entry node. Leaving that node costs nothing while its writes stay there. They are recalled, and so sent
// twice, only on evidence that the node is stuck while the ledger is not, or when the client comes back to a much nearer node.
// What drove it away has often cost the long path packets too, and TCP then takes seconds there for what it has been given.

const (
	// Nodes are equally near if their round trips differ by less than this and an eighth.
	equallyNear = 10 * time.Millisecond
	// unknownTrip stands for the round trip to a node that the client has never reached.
	unknownTrip = 180 * time.Millisecond
	// newsGrace, and a round trip, is how long a node may take to hear what the client has heard from others.
	newsGrace = 100 * time.Millisecond
	// electionTime is enough for one between regions.
	electionTime = 500 * time.Millisecond
)

// led tells whether the node can serve writes, by its own word.
func (n *Node) led() bool { return n.outlook.Leader != "" }

func nearAs(n *Node, roundTrip time.Duration) bool {
	return n.roundTrip < roundTrip+roundTrip/8+equallyNear
}

// muchNearer needs Network.mu. Two paths of about the same length are as likely to crawl.
func muchNearer(n, other *Node) bool {
	return n.roundTrip > 0 && 2*n.roundTrip+equallyNear < other.roundTrip
}

// lags tells whether another node knows of a leader that n does not. It needs w.mu.
func (w *Network) lags(n *Node) bool {
	for _, other := range w.nodes {
		if other.led() && other.usable() && !other.mute && (other.outlook.Term > n.outlook.Term || other.outlook.Term == n.outlook.Term && !n.led()) {
			return true
		}
	}
	return false
}

// latestTerms returns the highest term that any node has entered, and the highest in which one knows a leader. It needs w.mu.
func (w *Network) latestTerms() (entered, led uint64) {
	for _, n := range w.nodes {
		if !n.usable() {
			continue
		}
		if entered = max(entered, n.outlook.Term); n.led() {
			led = max(led, n.outlook.Term)
		}
	}
	return entered, led
}

// forsaken tells whether most nodes have given up the leader of a term, whatever the rest still say. It needs w.mu.
func (w *Network) forsaken(term uint64) bool {
	count := 0
	for _, n := range w.nodes {
		if n.usable() && n.ledIn == term && !n.led() {
			count++
		}
	}
	return count > len(w.nodes)/2
}

// lost tells whether the calls that n holds should be put to another node. It needs w.mu.
func (w *Network) lost(n *Node) bool {
	if !n.usable() || n.mute || n.stuck || w.nodes[n.Name] != n {
		return true
	}
	if !w.lags(n) {
		return false
	}
	return n.behind > w.grace(n) || n.outlook.Leader == n.Name // a leader that was deposed unawares is most likely silent
}

// grace is how long a node may lag before it is left. It needs w.mu.
func (w *Network) grace(n *Node) time.Duration {
	if _, led := w.latestTerms(); led > n.outlook.Term && n.linked {
		return newsGrace + n.roundTrip // it has missed a whole election
	}
	// It may still be dialling the others, or be the first to have given their leader up.
	grace := newsGrace
	for _, other := range w.nodes {
		if other.usable() {
			grace = max(grace, newsGrace+other.roundTrip)
		}
	}
	if w.forsaken(n.outlook.Term) {
		grace += electionTime
	}
	return grace
}

// pickEntry returns the entry node, or nil. It may be one that knows no leader, during an election. It needs w.mu.
func (w *Network) pickEntry(leader *Node) *Node {
	var fit, spare []*Node
	for _, n := range w.nodes {
		switch {
		case !n.usable() || n.inDoubt && n != w.entry.Load():
		case n.avoidUntil == 0 && !n.away() && !w.lost(n):
			fit = append(fit, n)
		case n.led() && !w.lags(n):
			spare = append(spare, n)
		}
	}
	if len(fit) == 0 {
		if fit = spare; slices.Contains(spare, leader) && !slices.ContainsFunc(spare, (*Node).crowded) {
			return leader
		}
	}
	if len(fit) == 0 {
		return nil
	}
	nearest := slices.MinFunc(fit, func(a, b *Node) int { return cmp.Compare(a.roundTrip, b.roundTrip) }).roundTrip
	demerit := func(n *Node) int {
		switch {
		case !nearAs(n, nearest):
			return 4
		case !n.led() || w.lags(n):
			return 3
		case n.detoured():
			return 2
		case n == w.standby:
			return -1
		case n != leader:
			return 1
		}
		return 0
	}
	return slices.MinFunc(fit, func(a, b *Node) int { return cmp.Or(demerit(a)-demerit(b), cmp.Compare(a.lot, b.lot)) })
}

// route tells the writer where to send, and from where to recall. It needs w.mu.
func (w *Network) route(leader *Node) {
	entry := w.pickEntry(leader)
	if entry != nil && (!entry.led() || w.lags(entry) || w.awaitsLeader(entry)) {
		entry = nil // new writes wait here, where they can still be given up for certain
	}
	if entry != nil && !entry.distant.Load() && entry != w.entry.Load() {
		w.standby = nil
	}
	w.boundClock(entry)
	if path := w.pathFrom(entry); entry != nil && path != w.path {
		w.path = path
		w.config.Writer.SetPath(path)
	}
	var lost []*Node
	for _, n := range w.nodes {
		if n != entry && n.owed.Load() > 0 && (w.lost(n) || entry != nil && muchNearer(entry, n)) {
			lost = append(lost, n)
		}
	}
	w.reader.Store(w.pickReader(entry))
	if w.entry.Swap(entry) != entry || entry != nil && (len(lost) > 0 || entry.outlook != w.routed) {
		if entry != nil {
			w.routed = entry.outlook
		}
		w.config.Writer.Redirect(entry, lost)
	}
}

// pathFrom guesses how long a write takes through a node: at worst, a majority is as far as the farthest node. It needs w.mu.
func (w *Network) pathFrom(entry *Node) (path time.Duration) {
	if entry == nil {
		return 0
	}
	for _, n := range w.nodes {
		if path = max(path, n.roundTrip); !n.up && n.roundTrip == 0 {
			path = max(path, unknownTrip)
		}
	}
	return entry.roundTrip + path
}

// awaitsLeader gives a leader that may be equally near a moment to speak for itself, once in each term. It needs w.mu.
func (w *Network) awaitsLeader(entry *Node) bool {
	named, term := w.nodes[entry.outlook.Leader], entry.outlook.Term
	if w.settled >= term || named == nil || named.outlook == entry.outlook || named.trouble != nil || named.up && !nearAs(named, entry.roundTrip) {
		return false
	}
	if w.settling < term {
		w.settling = term
		time.AfterFunc(equallyNear/2, func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.settled = max(w.settled, term)
			w.update()
		})
	}
	return true
}

// leaderThrough returns the leader's name, or "". A follower may name one that has died, so its word
// counts only while a probe has lately borne it out.
func (w *Network) leaderThrough(entry *Node) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.elapsed()
	if leader := w.leader.Load(); leader != nil && !w.lags(leader) {
		return leader.Name
	}
	if entry.answerAt != 0 && now-entry.answerAt <= StallGrace {
		return entry.outlook.Leader
	}
	w.probe(entry, now)
	return ""
}

// AwaitLeader returns the leader's name once the client has all of its connections to the node that takes its writes.
func (w *Network) AwaitLeader(ctx context.Context) (string, *Failure) {
	for {
		changed := *w.changed.Load()
		if n := w.entry.Load(); n != nil && n.pick() != nil && len(n.openLinks()) >= w.config.Connections {
			if name := w.leaderThrough(n); name != "" {
				return name, nil
			}
		}
		select {
		case <-changed:
		case <-time.After(tick):
		case <-w.config.Life.Done():
			return "", Closed()
		case <-ctx.Done():
			return "", GaveUp(ctx, w.Obstacle(""))
		}
	}
}

// ReachesLeader tells whether the leader itself is in reach.
func (w *Network) ReachesLeader() bool { return w.leader.Load() != nil }
