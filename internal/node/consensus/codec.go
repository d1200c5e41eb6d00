package consensus

import (
	"math"
	"strings"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// Limits on a message. Its size in bytes is the transport's to bound.
const (
	maxEntries    = 1 << 20
	maxSignatures = 4096
	maxBallast    = 1 << 20
)

// withTraits is set in a message's first byte if its traits follow its term.
const withTraits = 0x80

// Append appends the message as it travels between nodes.
func (m *Message) Append(b []byte) []byte {
	if m.Traits == 0 {
		b = entry.AppendUint(append(b, byte(m.Kind)), m.Term)
	} else {
		b = append(entry.AppendUint(append(b, byte(m.Kind)|withTraits), m.Term), byte(m.Traits))
	}
	switch m.Kind {
	case KindAppend:
		if m.Traits != 0 {
			b = entry.AppendUint(b, m.Trial)
		}
		b = appendUints(m.appendRoute(b), m.Size, m.Commit, m.Round, m.Epoch, m.Number)
		b = appendCertificate(appendBools(append(b, m.Tree[:]...), m.Lacking, m.Vouched, m.Probe), m.Certificate)
		b = entry.AppendUint(entry.AppendBytes(b, m.Supplier), uint64(len(m.Entries)))
		for _, e := range m.Entries {
			b = entry.AppendBytes(b, e)
		}
	case KindAck:
		b = appendUints(b, m.Size, m.Commit, m.Round, m.Epoch, m.Number, m.Stored, uint64(m.Refusal), uint64(m.Reach), uint64(m.Span), uint64(max(m.Clock, 0)))
		b = appendBools(append(b, m.Nonce[:]...), m.Confirmed, m.Whole, m.Reluctant, m.Retired, m.Direct)
		b = appendCertificate(appendSignatures(appendNames(b, m.Unreached), m.Signatures), m.Certificate)
	case KindSignatures:
		b = appendSignatures(m.appendRoute(b), m.Signatures)
	case KindAskPreVote, KindAskVote:
		b = appendBools(append(appendUints(b, m.Size, m.LastTerm, m.Remoteness), m.Nonce[:]...), m.Leaving, m.Invited)
	case KindPreVote:
		b = entry.AppendUint(entry.AppendUint(b, m.AskedTerm), m.Size)
	case KindTakeLead, KindAskEntries:
		b = entry.AppendUint(b, m.Size)
	case KindAskDisown:
		b = entry.AppendUint(m.Stories.Append(b), uint64(len(m.Marks)))
		for _, mark := range m.Marks {
			b = mark.Append(b)
		}
	case KindEnlistment:
		b = append(b, m.Signature[:]...)
	case KindReading:
		b = m.Reading.Append(b)
	case KindMemberClocks:
		b = entry.AppendUint(b, uint64(len(m.MemberClocks)))
		for _, c := range m.MemberClocks {
			b = entry.AppendTime(entry.AppendBytes(b, c.Member), min(max(c.Clock, 0), entry.MaxClock-1))
		}
	case KindDisown:
		b = m.Mark.Append(b)
	case KindPrefix:
		b = entry.AppendHashes(m.Certificate.Append(append(entry.AppendUint(b, m.Size), m.Tree[:]...)), m.Path)
	case KindBallast:
		b = entry.AppendBytes(entry.AppendUint(b, uint64(m.SentAt)), m.Ballast)
	case KindWeighed:
		b = entry.AppendUint(b, uint64(m.SentAt))
	case KindVote:
		b = append(entry.AppendTime(entry.AppendUint(b, m.Size), max(m.Clock, 0)), m.Nonce[:]...)
	case KindAskRead:
		b = append(appendUints(b, uint64(max(m.Deadline, 0)), m.Ticket), m.Nonce[:]...)
	case KindReadIndex:
		b = append(appendUints(b, m.Size, m.Ticket), m.Nonce[:]...)
	case KindPing, KindPong:
		second := m.LastTerm
		if m.Kind == KindPing {
			second = uint64(max(m.Members, 0))
		}
		b = appendBools(appendUints(b, m.Size, second, uint64(m.SentAt), uint64(max(m.Clock, 0))), m.Starting)
		b = appendNames(appendBools(append(b, m.Nonce[:]...), m.Sound), m.Near)
		if m.Kind == KindPing && m.Traits.has(Named) {
			b = entry.AppendTime(appendNames(b, m.Heard), max(m.OwnerClock, 0))
		}
	}
	return m.appendProved(b)
}

// appendProved appends what a message has besides, if it is Proved.
func (m *Message) appendProved(b []byte) []byte {
	switch {
	case !m.Traits.has(Proved):
	case m.Kind == KindPong:
		b = entry.AppendTime(b, m.LogTime)
	case m.Kind == KindAskVote:
		b = append(b, m.Tree[:]...)
	case m.Kind == KindVote:
		b = append(m.Mark.Append(b), m.Signature[:]...)
	case m.Kind == KindPreVote:
		if b = entry.AppendBool(appendCertificate(m.Mark.Append(b), m.Certificate), m.MarkEntry != nil); m.MarkEntry != nil {
			b = entry.AppendBytes(b, m.MarkEntry.Entry())
		}
	}
	return b
}

func (m *Message) readProved(r *entry.Reader) {
	switch {
	case !m.Traits.has(Proved):
	case m.Kind == KindPong:
		m.LogTime = r.Time()
	case m.Kind == KindAskVote:
		m.Tree = r.Hash()
	case m.Kind == KindVote:
		m.Mark, m.Signature = r.Mark(), r.Signature()
	case m.Kind == KindPreVote:
		if m.Mark, m.Certificate = r.Mark(), readCertificate(r); r.Bool() {
			var err error
			if m.MarkEntry, err = entry.ParseRoot(r.Bytes(entry.MaxSize)); err != nil {
				r.Failf("%w", err)
			}
		}
	}
}

func appendUints(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = entry.AppendUint(b, n)
	}
	return b
}

func appendBools(b []byte, values ...bool) []byte {
	for _, v := range values {
		b = entry.AppendBool(b, v)
	}
	return b
}

// Decode parses a message. Its entries share memory with b, which must never change.
func Decode(b []byte) (*Message, error) {
	r := entry.NewReader(b)
	// Sizes and terms stay far enough from the top that adding to them cannot overflow.
	number := func() uint64 { return r.Below(math.MaxInt64) }
	nonce := func() (n entry.Nonce) {
		copy(n[:], r.Take(len(n)))
		return n
	}
	first := r.Byte()
	m := &Message{Kind: Kind(first &^ withTraits), Term: number()}
	if first&withTraits != 0 {
		if m.Traits = Traits(r.Byte()); !m.Traits.has(Said) {
			r.Failf("traits that say nothing")
		}
	}
	switch m.Kind {
	case KindAppend:
		if m.Traits != 0 {
			m.Trial = number()
		}
		m.readRoute(&r)
		m.Size, m.Commit, m.Round, m.Epoch, m.Number = number(), number(), number(), number(), number()
		m.Tree, m.Lacking, m.Vouched, m.Probe = r.Hash(), r.Bool(), r.Bool(), r.Bool()
		m.Certificate, m.Supplier = readCertificate(&r), string(r.Bytes(entry.MaxNameLength))
		m.Entries = make([][]byte, r.Count(maxEntries))
		for i := range m.Entries {
			m.Entries[i] = r.Bytes(entry.MaxSize)
		}
	case KindAck:
		m.Size, m.Commit, m.Round, m.Epoch, m.Number, m.Stored = number(), number(), number(), number(), number(), number()
		m.Refusal, m.Reach, m.Span, m.Clock = Refusal(r.Below(uint64(RefusedForNow)+1)), time.Duration(number()), time.Duration(number()), r.Time()
		m.Nonce, m.Confirmed, m.Whole, m.Reluctant, m.Retired, m.Direct = nonce(), r.Bool(), r.Bool(), r.Bool(), r.Bool(), r.Bool()
		m.Unreached, m.Signatures, m.Certificate = readNames(&r), readSignatures(&r), readCertificate(&r)
	case KindSignatures:
		m.readRoute(&r)
		m.Signatures = readSignatures(&r)
	case KindAskPreVote, KindAskVote:
		m.Size, m.LastTerm, m.Remoteness, m.Nonce, m.Leaving, m.Invited = number(), number(), number(), nonce(), r.Bool(), r.Bool()
	case KindPreVote:
		m.AskedTerm, m.Size = number(), number()
	case KindTakeLead, KindAskEntries:
		m.Size = number()
	case KindAskDisown:
		m.Stories = new(r.TwoStories())
		for range r.Count(maxAskedMarks) {
			m.Marks = append(m.Marks, r.Mark())
		}
	case KindEnlistment:
		m.Signature = r.Signature()
	case KindReading:
		m.Reading = r.Reading()
	case KindMemberClocks:
		for range r.Count(governance.MaxMembers) {
			m.MemberClocks = append(m.MemberClocks, MemberClock{strings.Clone(r.Name()), entry.Time(r.Below(uint64(entry.MaxClock)))})
		}
	case KindDisown:
		m.Mark = r.Mark()
	case KindPrefix:
		m.Size, m.Tree, m.Certificate, m.Path = number(), r.Hash(), r.Certificate(), r.Hashes(2*entry.MaxPathLength)
	case KindBallast:
		m.SentAt, m.Ballast = time.Duration(number()), r.Bytes(maxBallast)
	case KindWeighed:
		m.SentAt = time.Duration(number())
	case KindVote:
		m.Size, m.Clock, m.Nonce = number(), r.Time(), nonce()
	case KindAskRead:
		m.Deadline, m.Ticket, m.Nonce = r.Time(), number(), nonce()
	case KindReadIndex:
		m.Size, m.Ticket, m.Nonce = number(), number(), nonce()
	case KindPing, KindPong:
		if m.Size = number(); m.Kind == KindPing {
			m.Members = r.Time()
		} else {
			m.LastTerm = number()
		}
		m.SentAt, m.Clock, m.Starting, m.Nonce, m.Sound = time.Duration(number()), r.Time(), r.Bool(), nonce(), r.Bool()
		m.Near = readNames(&r)
		if m.Kind == KindPing && m.Traits.has(Named) {
			m.Heard, m.OwnerClock = readNamesUpTo(&r, governance.MaxMembers), r.Time()
		}
	case KindOutdated, KindInvite, KindCanLead, KindResign, KindAskSnapshot, KindOust, KindAskReading:
	default:
		r.Failf("%v", m.Kind)
	}
	m.readProved(&r)
	if err := r.Finish("peer message"); err != nil {
		return nil, err
	}
	return m, nil
}

func (m *Message) appendRoute(b []byte) []byte {
	return appendNames(entry.AppendBytes(b, m.Origin), m.Onward)
}

func (m *Message) readRoute(r *entry.Reader) {
	if m.Origin, m.Onward = string(r.Bytes(entry.MaxNameLength)), readNames(r); m.Origin != "" && m.Onward != nil {
		r.Failf("a relayed message that is to be relayed again")
	}
}

func appendNames(b []byte, names []string) []byte {
	b = entry.AppendUint(b, uint64(len(names)))
	for _, name := range names {
		b = entry.AppendBytes(b, name)
	}
	return b
}

func readNames(r *entry.Reader) []string { return readNamesUpTo(r, 3*entry.MaxVoters) }

func readNamesUpTo(r *entry.Reader, most int) (names []string) {
	for range r.Count(most) {
		names = append(names, string(r.Bytes(entry.MaxNameLength)))
	}
	return names
}

func appendSignatures(b []byte, signatures []Signed) []byte {
	b = entry.AppendUint(b, uint64(len(signatures)))
	for i := range signatures {
		s := &signatures[i]
		b = append(entry.AppendBytes(entry.AppendUint(b, s.Size), s.Node), s.Signature[:]...)
	}
	return b
}

func readSignatures(r *entry.Reader) (signatures []Signed) {
	for range r.Count(maxSignatures) {
		size := r.Below(math.MaxInt64)
		signatures = append(signatures, Signed{size, entry.Signer{Node: string(r.Bytes(entry.MaxNameLength)), Signature: r.Signature()}})
	}
	return signatures
}

func appendCertificate(b []byte, c *entry.Certificate) []byte {
	if b = entry.AppendBool(b, c != nil); c == nil {
		return b
	}
	return c.Append(b)
}

func readCertificate(r *entry.Reader) *entry.Certificate {
	if !r.Bool() {
		return nil
	}
	return r.Certificate()
}
