package consensus

import (
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// Fetch asks the owner to read committed entries for a follower that lags, away from the ordered
// goroutine. The follower is fed from the ledger's files, so no queue grows for it.
//
// One Fetch is for as many messages as the follower's window has room for. Its answer waits behind the
// leader's other inputs, so under a backlog a message for each would be a trickle.
type Fetch struct {
	From, End uint64
	MaxBytes  int // of the first message

	number      uint64
	follower    string
	supplied    bool // this node reads as that follower's supplier
	inFlight    int  // bytes before the first message
	limits      Limits
	certificate *entry.Certificate // a supplier's newest
}

// Rest returns the Fetch for the messages after one with these entries, and whether any is wanted.
func (f Fetch) Rest(entries [][]byte) (rest Fetch, wanted bool) {
	f.From, f.inFlight = f.From+uint64(len(entries)), f.inFlight+sizeOf(entries)
	f.MaxBytes = f.limits.messageBytes(min(f.inFlight, f.limits.WindowBytes-f.inFlight))
	return f, f.From < f.End && f.inFlight < f.limits.WindowBytes
}

// Loaded answers a Fetch.
type Loaded struct {
	Entries       [][]byte // whole units from Fetch.From on, at least one
	Before, After merkle.Hash
	// Waypoint is a certificate that ends within the entries, if the ledger has kept one. It lets the
	// follower commit as it goes, in bounded memory.
	Waypoint *entry.Certificate
	Err      error
	// With Err, Resume is the first unit past the hole, and After the root there. It is 0 if there is none.
	Resume uint64
	// Next is the message for Fetch.Rest, if that was wanted and could be read.
	Next *Loaded
}

// lackingAfter is how many loads in a row must fail before a follower is sent to fetch a snapshot.
// A hole from damage is usually repaired sooner.
const lackingAfter = 3

// fetchFor has a follower wait for entries from the ledger's files. A read holds megabytes and cannot be called off, so
// a follower has one at a time, however often its stream restarts or this node is elected again.
func (r *replicator) fetchFor(p *progress) {
	if p.fetching = true; r.host.readsFor(p.name) {
		return
	}
	f := Fetch{
		From: p.next, End: r.commit, MaxBytes: p.fitting(r.limits.messageBytes(p.windowBytes)),
		follower: p.name, inFlight: p.windowBytes, limits: r.limits,
	}
	if !p.onShortLink() { // reads are too far apart for that link's window to open
		f.limits.WindowBytes = r.windowFor(p)
	}
	if r.host.awaitsSnapshot(p) {
		f.limits.WindowBytes = 0 // one message
	} else if p.width.narrow() || p.width.Crowded {
		f.limits.WindowBytes = min(f.limits.WindowBytes, p.windowBytes+p.width.Room)
	}
	r.host.fetch(f)
}

func (r *replicator) fetched(now head, f Fetch, loaded Loaded) {
	r.head = now
	p := r.byName[f.follower]
	if p == nil || !p.fetching {
		return
	}
	if p.fetching = false; p.next != f.From || p.windowBytes > f.inFlight {
		return // its stream has restarted elsewhere, or it has had those entries together with a neighbour
	}
	if loaded.Err == nil {
		if r.sendEntries(p, loaded); r.host.awaitsSnapshot(p) {
			p.pausedUntil = r.clock.now + r.timing.ElectionTimeout/2
			return
		}
		for next := loaded.Next; next != nil; next = next.Next {
			r.sendEntries(p, *next)
		}
		return
	}
	p.pausedUntil = r.clock.now + r.timing.ElectionTimeout/2
	if loaded.Resume > p.match {
		// A follower vouches only for what it knows to be committed, and may hold far more. If it has all that
		// this node lacks, it now learns so. If not, it stays silent: it never rejects epoch 0.
		r.host.send(p.name, &Message{Kind: KindAppend, Size: loaded.Resume, Tree: loaded.After, Probe: true})
	}
	if p.failedLoads++; p.failedLoads == 1 && r.log.Whole() {
		p.failedLoads = lackingAfter // The entries are in a bucket or lost for good, so no repair will come.
	}
	if p.failedLoads == lackingAfter {
		r.host.eventf("%s needs a snapshot, or another leader: cannot read from position %d: %v", p.name, f.From, loaded.Err)
	}
}
