package server

import (
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/sig"
)

// A member's proposals, votes and changes of keys pass its other writes, in lines whose names end as follows. A
// writer key must not be able to fill those, or it could hold off its own revocation.
const (
	// governingLine is for connections under the governance key.
	governingLine = " governing"
	// signedLine is for what that key has signed, and a gateway or another program sends under a writer key.
	signedLine = " signed"
)

// replayGap spaces the copies of one request in signedLine. Any member can read a saved request, and send it again.
const replayGap = 250 * time.Millisecond

// partyOf returns whose share of the node a connection's calls use up. A governance key has one apart from its
// member's writer keys, since it must read before it votes or revokes.
func partyOf(roster *governance.Roster, key sig.PublicKey) (party string, known bool) {
	party, known = roster.Reader(key)
	if member, isMember := roster.Member(party); isMember && member.GovernanceKey().Public == key {
		party += governingLine
	}
	return party, known
}

// lineFor returns the line in which a request of this connection waits.
func (c *session) lineFor(request *entry.Request) string {
	if first := request.Bodies[0]; len(first) == 0 || entry.Op(first[0]) < entry.FirstGovernanceOp {
		return c.reader // the request's own name is not checked yet
	}
	return c.governanceLineFor(request, c.Pipeline.Time(), c.now())
}

func (c *session) governanceLineFor(request *entry.Request, date entry.Time, now time.Duration) string {
	member, known := c.roster.Member(c.reader)
	key := member.GovernanceKey()
	switch {
	case !known:
		return c.reader
	case c.key == key.Public:
		return c.reader + governingLine
	case request.Member != c.reader || request.Key != key.Number || request.Expiry < date:
		return c.reader
	}
	if !sig.Verify(key.Public, request.AppendMessage(nil, c.roster.Ledger), request.Signature) || !c.desk.recent.add(request.Signature, now) {
		return c.reader
	}
	return c.reader + signedLine
}

// recentRequests holds the signatures of the requests that have joined a signedLine in the present replayGap.
type recentRequests struct {
	mu    sync.Mutex
	until time.Duration
	seen  map[sig.Signature]bool
}

// add tells whether a signature is new.
func (r *recentRequests) add(signature sig.Signature, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now >= r.until {
		r.until, r.seen = now+replayGap, map[sig.Signature]bool{}
	}
	isNew := !r.seen[signature]
	r.seen[signature] = true
	return isNew
}
