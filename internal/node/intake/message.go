package intake

import (
	"math"
	"slices"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
)

// Forward is one copy of a batch on its way to the leader.
type Forward struct {
	ID       uint64   // no other copy from its node has it
	Line     string   // whose line it waits in
	Old      bool     // its writes come out of a client's backlog, and wait apart from that line's new ones
	Writes   int      // in all its requests
	Requests [][]byte // each an encoded entry.Request, whose signature the leader must check
	Fences   bool     // its client counts on fences: see "Stray copies" in docs/wire.md
	// After has, for each request, the earlier ones that it follows. It may be shorter than Requests.
	After []protocol.RequestIDs
	// Settled is nil, or has a bit for each id of After. It is set if an earlier leader has settled that request in the log up to SettledAt.
	Settled   []uint16
	SettledAt Point
	// Hurries has, in ascending order, the IDs of the old copies in flight that this one follows, directly or not. They count as new from now on.
	Hurries []uint64
}

// oldSuffix ends the name of the line under which old writes travel.
const oldSuffix = " old"

// renewsSuffix comes before oldSuffix, and carries Forward.Fences. Nodes of release 0.5.0 need that said twice.
const renewsSuffix = " renews"

// weightBytes is how many bytes count as much as a write, so that one figure bounds both.
const weightBytes = 512

// Weight is what the batch counts for against a limit.
func (f *Forward) Weight() int { return WeightOf(f.Writes, f.bytes()) }

// WeightOf is the weight of so many writes, with so many bytes in all.
func WeightOf(writes, bytes int) int { return writes + bytes/weightBytes }

func (f *Forward) bytes() (sum int) {
	for _, request := range f.Requests {
		sum += len(request)
	}
	return sum
}

// Point names a root entry.
type Point struct {
	Term, Size uint64 // Size is that of the log which it ends
	Root       merkle.Hash
}

func (p Point) before(q Point) bool { return p.Term < q.Term || p.Term == q.Term && p.Size < q.Size }

func (p Point) append(b []byte) []byte {
	return append(entry.AppendUint(entry.AppendUint(b, p.Term), p.Size), p.Root[:]...)
}

func readPoint(r *entry.Reader) Point { return Point{Term: r.Uint(), Size: r.Uint(), Root: r.Hash()} }

// Fate is what became of a copy of a batch, or of all its copies.
type Fate byte

// The fates. After Busy and NoLeader nothing of it is in any log.
const (
	Judged Fate = iota
	Busy
	NoLeader
	Unknown // only a Desk says so
)

// Verdict is the leader's answer to one Forward. Every write that is no exception has a new entry, and
// those entries follow each other from Before on.
type Verdict struct {
	ID         uint64
	Fate       Fate
	Before     uint64     // the size of the log just before the batch was judged
	Time       entry.Time // the ledger time then, which is the date of its entries
	Exceptions []Exception
}

// Why is the reason that a write made no entry.
type Why byte

// The reasons.
const (
	Refused   Why = iota // by a rule, for good
	NotNow               // by a rule, in the state that it met
	Earlier              // the entry at Position has used its version or reference; only that entry tells if it is this very write
	Invalid              // its whole request is wrongly signed
	Unreached            // the batch's turn ended before it, so no rule has seen it
	Disputed             // Review finds no ground for the leader's refusal, so the client is told "unknown"
)

// nowhere is a position that no ledger has. Unreached travels as Earlier at this position, as nodes of release 0.5.0 expect.
const nowhere = math.MaxInt64

// Exception is a write that made no entry.
type Exception struct {
	Write        int // its place in the batch, counted over all requests
	Why          Why
	Position     uint64
	Rule, Reason string // with Earlier, Reason is the document's present state
}

// Message is what travels between a Desk and a Judge: forwards one way, and verdicts the other.
type Message struct {
	Forwards []Forward
	Verdicts []Verdict
	// At is the root entry on which the verdicts rest whose fate is Judged. Nobody may be told of one
	// before that very entry has committed.
	At      Point
	Excerpt *Excerpt // or nil
}

// Limits on a message.
const (
	// MaxBatchWrites is the most that a batch may hold: one whole request may follow others.
	MaxBatchWrites = 2 * entry.MaxWrites
	maxItems       = 4096
	maxLineLength  = 2 * entry.MaxNameLength
	maxTextLength  = 2048 // longer reasons are cut
	maxRequestSize = 2 * entry.MaxRequestSize
)

// Append appends the message.
func (m *Message) Append(b []byte) []byte {
	if b = entry.AppendBool(b, m.Excerpt != nil); m.Excerpt != nil {
		b = m.Excerpt.append(b)
	}
	b = entry.AppendUint(b, uint64(len(m.Forwards)))
	for i := range m.Forwards {
		f := &m.Forwards[i]
		line := f.Line
		if f.Fences {
			line += renewsSuffix
		}
		if f.Old {
			line += oldSuffix
		}
		b = entry.AppendBytes(entry.AppendUint(b, f.ID), line)
		b = entry.AppendUint(entry.AppendUint(b, uint64(f.Writes)), uint64(len(f.Requests)))
		for _, request := range f.Requests {
			b = entry.AppendBytes(b, request)
		}
	}
	b = m.appendVerdicts(b)
	// This part comes last and may be missing.
	if slices.ContainsFunc(m.Forwards, func(f Forward) bool { return f.Fences || f.After != nil }) {
		for i := range m.Forwards {
			f := &m.Forwards[i]
			b = entry.AppendUint(entry.AppendBool(b, f.Fences), uint64(len(f.After)))
			for _, ids := range f.After {
				b = ids.Append(b)
			}
			if len(f.After) > 0 {
				b = entry.AppendUint(b, uint64(len(f.Hurries)))
				for _, id := range f.Hurries {
					b = entry.AppendUint(b, id)
				}
				b = entry.AppendBool(b, f.Settled != nil)
			}
			if f.Settled != nil {
				b = f.SettledAt.append(b)
			}
			for _, bits := range f.Settled {
				b = entry.AppendUint(b, uint64(bits))
			}
		}
	}
	return b
}

func (m *Message) appendVerdicts(b []byte) []byte {
	if b = entry.AppendUint(b, uint64(len(m.Verdicts))); len(m.Verdicts) == 0 {
		return b
	}
	b = m.At.append(b)
	for i := range m.Verdicts {
		v := &m.Verdicts[i]
		b = entry.AppendUint(append(entry.AppendUint(b, v.ID), byte(v.Fate)), v.Before)
		b = entry.AppendUint(entry.AppendTime(b, v.Time), uint64(len(v.Exceptions)))
		for _, e := range v.Exceptions {
			if e.Why == Unreached {
				e.Why, e.Position = Earlier, nowhere
			}
			b = entry.AppendUint(append(entry.AppendUint(b, uint64(e.Write)), byte(e.Why)), e.Position)
			b = appendText(appendText(b, e.Rule), e.Reason)
		}
	}
	return b
}

func appendText(b []byte, text string) []byte {
	return entry.AppendBytes(b, text[:min(len(text), maxTextLength)])
}

// Decode parses a message, which shares memory with b.
func Decode(b []byte) (*Message, error) {
	r, m := entry.NewReader(b), new(Message)
	if r.Bool() {
		m.Excerpt = readExcerpt(&r)
	}
	m.Forwards = listOf[Forward](&r, maxItems)
	for i := range m.Forwards {
		f := &m.Forwards[i]
		f.ID, f.Line, f.Writes = r.Uint(), r.Text(maxLineLength), int(r.Below(MaxBatchWrites+1))
		f.Line, f.Old = strings.CutSuffix(f.Line, oldSuffix)
		f.Line, f.Fences = strings.CutSuffix(f.Line, renewsSuffix)
		f.Requests = listOf[[]byte](&r, f.Writes)
		for j := range f.Requests {
			f.Requests[j] = r.Bytes(maxRequestSize)
		}
	}
	if m.Verdicts = listOf[Verdict](&r, maxItems); len(m.Verdicts) > 0 {
		m.At = readPoint(&r)
	}
	for i := range m.Verdicts {
		v := &m.Verdicts[i]
		v.ID, v.Fate, v.Before, v.Time = r.Uint(), Fate(r.Below(uint64(Unknown))), r.Below(math.MaxInt64), r.Time()
		v.Exceptions = listOf[Exception](&r, MaxBatchWrites)
		for j := range v.Exceptions {
			e := &v.Exceptions[j]
			e.Write, e.Why, e.Position = int(r.Below(MaxBatchWrites)), Why(r.Below(uint64(Invalid)+1)), r.Uint()
			e.Rule, e.Reason = r.Text(maxTextLength), r.Text(maxTextLength)
			if e.Why == Earlier && e.Position == nowhere {
				e.Why, e.Position = Unreached, 0
			}
		}
	}
	if r.Len() > 0 {
		for i := range m.Forwards {
			f := &m.Forwards[i]
			r.Bool() // as renewsSuffix has said
			f.After = listOf[protocol.RequestIDs](&r, len(f.Requests))
			for j := range f.After {
				f.After[j] = protocol.ReadRequestIDs(&r)
			}
			if len(f.After) > 0 {
				f.Hurries = listOf[uint64](&r, maxItems)
			}
			for j := range f.Hurries {
				f.Hurries[j] = r.Uint()
			}
			if len(f.After) > 0 && r.Bool() {
				f.SettledAt, f.Settled = readPoint(&r), make([]uint16, len(f.After))
			}
			for j := range f.Settled {
				f.Settled[j] = uint16(r.Below(1 << protocol.MaxAfter))
			}
		}
	}
	return m, r.Finish("message about forwarded writes")
}

// listOf reads a count, and returns that many zero values, or nil.
func listOf[T any](r *entry.Reader, limit int) []T {
	if count := r.Count(limit); count > 0 {
		return make([]T, count)
	}
	return nil
}
