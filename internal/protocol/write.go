package protocol

import (
	"math"
	"time"

	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
)

// Outcome is what became of one write.
type Outcome byte

// The outcomes.
const (
	Saved     Outcome = iota // by this request; WriteReply.Proof covers it
	Duplicate                // by an earlier request, or earlier in this one; it has its own path
	Refused                  // no later state could allow these signed bytes
	NotNow                   // a rule denies it, after WriteReply.Size entries and the Saved results before it
	Unknown                  // this node cannot tell, or the reply is full; send it again
)

// refusedLater is how Refused travels if it has a position of its own. Only a client that has said Hello is sent one.
const refusedLater = Unknown + 1

// withRival comes before a result that has a Rival. Only a client that has asked for those is sent one.
const withRival = refusedLater + 1

// The rules that come with Unknown, apart from that of a denial which another copy of the request may have escaped.
const (
	// RuleCutShort is for a write that the leader has not judged, or whose refusal the node cannot check yet. No copy that the node passed on has saved it.
	RuleCutShort = "cut-short"
	// RuleRepeatWaits is for a write whose version or reference is used up by an entry that the node was too busy to read.
	RuleRepeatWaits = "repeat-waits"
	// RuleNoHistory is the same for an entry that the node lacks.
	RuleNoHistory = "no-history"
	// RuleLostEntry is the same for an entry whose loss the members have accepted. A client that has not said Hello gets RuleNoHistory.
	RuleLostEntry = "lost-entry"
	// RuleDisputed is for a write that the leader has refused, though the node's own state gives no ground for that.
	RuleDisputed = "disputed"
)

// RequestLifetime is the longest, in ledger time, that the SDK lets a request live.
const RequestLifetime = 30 * time.Second

// RuleOtherFormat is the "not now" of a request whose extras do not fit the version of the rules in force.
const RuleOtherFormat = "other-format"

// Result is the answer to one write.
type Result struct {
	Outcome Outcome
	// For Saved and Duplicate. The entry is Header followed by the body that the client sent.
	// For Refused, Position is 0 or else the last entry of the later state in which the node has found Rule.
	Position uint64
	Header   []byte
	Path     []merkle.Hash // only for Duplicate
	// For the other outcomes.
	Rule, Reason string
	Rival        *Rival // may come with a conflict
}

// WriteReply answers a request. Its proofs lead to the last certificate sent on the connection.
type WriteReply struct {
	Size uint64 // the committed size that the first write met
	// Time is the ledger time at which the request was judged, or a later one. A client that sees it
	// past the request's expiry signs the refused writes again.
	Time    entry.Time
	Results []Result      // one for each write, in order; the positions of the Saved ones are consecutive
	Proof   []merkle.Hash // merkle.ProveRange over the Saved ones
}

// Append appends the reply.
func (w *WriteReply) Append(b []byte) []byte {
	b = entry.AppendUint(entry.AppendTime(entry.AppendUint(b, w.Size), w.Time), uint64(len(w.Results)))
	for i := range w.Results {
		result := &w.Results[i]
		if result.Rival != nil {
			b = result.Rival.append(append(b, byte(withRival)))
		}
		if result.Outcome == Refused && result.Position > 0 {
			b = entry.AppendUint(append(b, byte(refusedLater)), result.Position)
		} else {
			b = append(b, byte(result.Outcome))
		}
		if result.Outcome > Duplicate {
			b = appendText(appendText(b, result.Rule), result.Reason)
			continue
		}
		b = entry.AppendBytes(entry.AppendUint(b, result.Position), result.Header)
		if result.Outcome == Duplicate {
			b = entry.AppendHashes(b, result.Path)
		}
	}
	return entry.AppendHashes(b, w.Proof)
}

// ParseWriteReply parses the reply to a KindWrite call. The result shares memory with b.
func ParseWriteReply(b []byte) (WriteReply, error) { return ParseWriteReplyIn([]Result{}, b) }

// ParseWriteReplyIn is ParseWriteReply that puts the results in room, which is empty and zeroed, if they fit.
func ParseWriteReplyIn(room []Result, b []byte) (WriteReply, error) {
	r := entry.NewReader(b)
	w := WriteReply{Size: r.Uint(), Time: r.Time()}
	count := r.Count(entry.MaxWrites)
	w.Results = slices.Grow(room, count)[:count]
	for i := range w.Results {
		result := &w.Results[i]
		if result.Outcome = Outcome(r.Below(uint64(withRival) + 1)); result.Outcome == withRival {
			result.Rival, result.Outcome = readRival(&r), Outcome(r.Below(uint64(withRival)))
		}
		if result.Outcome == refusedLater {
			if result.Outcome, result.Position = Refused, r.Below(math.MaxInt64); result.Position == 0 {
				r.Failf("a later refusal at position 0")
			}
		}
		if result.Outcome > Duplicate {
			result.Rule, result.Reason = r.Text(maxTextLength), r.Text(maxTextLength)
			continue
		}
		result.Position, result.Header = r.Uint(), r.Bytes(entry.MaxSize)
		if result.Outcome == Duplicate {
			result.Path = r.HashesInPlace(entry.MaxPathLength)
		}
	}
	w.Proof = r.HashesInPlace(maxProofLength)
	return w, r.Finish("reply to a write")
}
