package server

import (
	"bytes"
	"fmt"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/admission"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/trade"
)

// depth is how far back a review must read.
type depth int

const (
	recent   depth = iota // rows, and entries that are in memory
	archived              // entries that are in the archive's files, or in a bucket
	depths
)

func (s *Server) depthOf(position uint64) depth {
	if s.Pipeline.Ledger.InMemory(position) {
		return recent
	}
	return archived
}

// review is the work of one depth that a batch's replies wait for.
type review struct {
	*heldReplies
	depth depth
	until time.Time // nothing is read for it after this
}

// repeats holds the reviews that have yet to begin. A write of a few bytes can make the node read and hash megabytes
// to answer it. So each line is served by a goroutine of its own, which takes a turn for each such write. The desk
// bounds what waits here.
type repeats struct {
	mu    sync.Mutex
	lines map[reviewLine][]*review // a line is listed while its goroutine runs
}

// reviewLine keeps the depths apart, so that the loser of a race for a busy document never waits for a slow archive.
type reviewLine struct {
	admission.Line
	depth depth
}

// reviewLater never waits for the disk. The caller must not hold the desk.
func (s *Server) reviewLater(v *review) {
	line, now := reviewLine{admission.Line{Member: v.Line, Old: v.Old}, v.depth}, time.Now()
	var late []*review // behind a read that hangs they would fill the desk, and keep new writes out
	s.repeats.mu.Lock()
	waiting, running := s.repeats.lines[line]
	for len(waiting) > 0 && now.After(waiting[0].until) {
		late = append(late, waiting[0])
		waiting[0], waiting = nil, waiting[1:]
	}
	if s.repeats.lines[line] = append(waiting, v); !running {
		s.workers.Go(func() { s.serveLine(line) })
	}
	s.repeats.mu.Unlock()
	for _, v := range late {
		s.endReview(v)
	}
}

// next returns a line's oldest review. If there is none, the line's goroutine must end.
func (r *repeats) next(line reviewLine) *review {
	r.mu.Lock()
	defer r.mu.Unlock()
	waiting := r.lines[line]
	if len(waiting) == 0 {
		delete(r.lines, line)
		return nil
	}
	v := waiting[0]
	waiting[0], r.lines[line] = nil, waiting[1:]
	return v
}

func (s *Server) serveLine(line reviewLine) {
	a := &answerer{Server: s}
	for v := s.repeats.next(line); v != nil; v = s.repeats.next(line) {
		// A review that begins in time gets a time of its own. Otherwise each of a long line would be cut off as it began.
		if now := time.Now(); !now.After(v.until) {
			v.until = now.Add(turnWait)
			a.carryOut(v)
		}
		s.endReview(v)
	}
}

func (s *Server) endReview(v *review) {
	if v.end() {
		s.observeWait(v.batch)
		s.desk.Lock()
		defer s.desk.Unlock()
		s.desk.Done(&v.Batch)
	}
}

// compareEarlier tells a duplicate from a conflict. Only a duplicate needs a proof.
func (a *answerer) compareEarlier(c *session, member string, body []byte, position uint64) protocol.Result {
	earlier, err := a.ledger.Entry(position)
	if err != nil {
		return a.unread(c, position, err)
	}
	header, earlierBody, err := entry.ParseHeader(earlier)
	if err != nil {
		return a.unread(c, position, err)
	}
	if header.Member == member && bytes.Equal(earlierBody, body) {
		path, err := merkle.ProveInclusion(a.ledger, position, a.prover.Size)
		if err != nil {
			return a.unread(c, position, err)
		}
		// The header is copied, or a reply would keep a whole bundle alive for each of its results.
		return protocol.Result{Outcome: protocol.Duplicate, Position: position, Header: bytes.Clone(earlier[:len(earlier)-len(body)]), Path: path}
	}
	w, _ := entry.ParseWrite(body) // the rules have read it
	if saved, _ := entry.ParseWrite(earlierBody); header.Member == member && trade.SameButForApproval(saved, w) {
		reason := fmt.Sprintf("this write is saved at position %d, so fetch the receipt of that position; the entry differs from this copy only in the keys that approved it, or in its envelope", position)
		return protocol.Result{Outcome: protocol.NotNow, Rule: trade.RuleOtherApproval, Reason: reason}
	}
	result := protocol.Result{Outcome: protocol.Refused, Rule: trade.RuleConflict, Reason: protocol.ConflictReason(header.Member, position, body)}
	if c.getsRivals() && len(earlier) <= protocol.MaxRivalSize && protocol.AreRivals(earlier, member, body) {
		if path, err := merkle.ProveInclusion(a.ledger, position, a.prover.Size); err == nil {
			result.Rival = &protocol.Rival{Position: position, Size: a.prover.Size, Entry: bytes.Clone(earlier), Path: path}
		}
	}
	return result
}

func (a *answerer) unread(c *session, position uint64, err error) protocol.Result {
	result := protocol.Result{Outcome: protocol.Unknown, Rule: protocol.RuleNoHistory}
	result.Reason = fmt.Sprintf("node %s cannot yet read position %d, which may be this very write: %v", a.Name, position, err)
	if lost, found := a.lossAfter(position); found && lost.First <= position {
		result.Reason = fmt.Sprintf("position %d may be this very write, but %s", position, protocol.AcceptedLoss(lost, lost.End).Reason)
		if c.hello.Load() != nil {
			result.Rule = protocol.RuleLostEntry
		}
	}
	return result
}
