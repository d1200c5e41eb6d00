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

// repeats holds the finished batches in which a write is refused, or has met an earlier entry. A write of a few bytes can make the
// node read and hash megabytes to answer it. So each line is answered by a goroutine of its own, which takes a turn
// for each such write. The desk bounds what waits here.
type repeats struct {
	mu    sync.Mutex
	lines map[admission.Line][]*batch // a line is listed while its goroutine runs
}

// answerRepeatLater never waits.
func (s *Server) answerRepeatLater(b *batch) {
	b.readUntil = time.Now().Add(turnWait)
	s.repeats.mu.Lock()
	defer s.repeats.mu.Unlock()
	line := admission.Line{Member: b.Line, Old: b.Old}
	waiting, running := s.repeats.lines[line]
	if s.repeats.lines[line] = append(waiting, b); !running {
		s.workers.Go(func() { s.answerRepeats(line) })
	}
}

// next returns a line's oldest batch. If there is none, the line's goroutine must end.
func (r *repeats) next(line admission.Line) *batch {
	r.mu.Lock()
	defer r.mu.Unlock()
	waiting := r.lines[line]
	if len(waiting) == 0 {
		delete(r.lines, line)
		return nil
	}
	b := waiting[0]
	waiting[0], r.lines[line] = nil, waiting[1:]
	return b
}

func (s *Server) answerRepeats(line admission.Line) {
	a := &answerer{Server: s}
	for b := s.repeats.next(line); b != nil; b = s.repeats.next(line) {
		// A batch that begins in time gets a time of its own. Otherwise each of a long line would be cut off as it began.
		now := time.Now()
		if b.late = now.After(b.readUntil); !b.late {
			b.readUntil = now.Add(turnWait)
		}
		a.answer(b)
		s.desk.Lock()
		s.desk.Done(&b.Batch)
		s.desk.Unlock()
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
		reason := fmt.Sprintf("this write is saved at position %d, so fetch the receipt of that position; the entry differs from this copy only in the keys that approved it", position)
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
