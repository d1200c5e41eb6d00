package consensus

import (
	"bytes"
	"reflect"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

func sampleMessages() []*Message {
	nonce := entry.Nonce{1, 2, 3}
	certificate := &entry.Certificate{
		Checkpoint: entry.Checkpoint{Size: 1 << 33, Root: merkle.Hash{7}, Set: 2, Joint: true},
		Signers:    []entry.Signer{{Node: "n1", Signature: sig.Signature{9}}},
	}
	signatures := []Signed{{9, certificate.Signers[0]}, {10, entry.Signer{Node: "n2"}}}
	mark, root := entry.Mark{Term: 1, Size: 2, Root: merkle.Hash{3}}, &entry.Root{Term: 1, Leader: "n1"}
	return []*Message{
		{Kind: KindSignatures, Term: 2, Signatures: signatures},
		{Kind: KindPing, Near: []string{"n2", "n3"}},
		{
			Kind: KindAppend, Term: 3, Size: 1 << 40, Commit: 5, Round: 6, Epoch: 7, Tree: merkle.Hash{8},
			Lacking: true, Certificate: certificate, Entries: [][]byte{{1}, {2, 3}},
		},
		{Kind: KindAppend, Vouched: true, Entries: [][]byte{}},
		{
			Kind: KindAck, Term: 1, Size: 2, Commit: 3, Round: 4, Epoch: 5, Stored: 6, Refusal: RefusedForNow, Reach: 7, Span: 9, Clock: 8,
			Nonce: nonce, Confirmed: true, Reluctant: true, Signatures: signatures, Certificate: certificate,
		},
		{Kind: KindAppend, Supplier: "n5", Entries: [][]byte{}},
		{Kind: KindAskEntries, Term: 1, Size: 2},
		{Kind: KindAck, Whole: true, Reluctant: true},
		{Kind: KindAck, Retired: true},
		{Kind: KindAck, Direct: true, Number: 4},
		{Kind: KindAppend, Probe: true, Number: 5, Entries: [][]byte{}},
		{Kind: KindAppend, Onward: []string{"n2", "n3"}, Entries: [][]byte{}},
		{Kind: KindSignatures, Origin: "n1"},
		{Kind: KindAck, Unreached: []string{"n1", "n2"}},
		{Kind: KindAskPreVote, Term: 1, Size: 2, LastTerm: 3, Invited: true},
		{Kind: KindAskPreVote, Remoteness: 1, Leaving: true},
		{Kind: KindPreVote, Term: 1, AskedTerm: 2, Size: 3},
		{Kind: KindAskVote, Term: 1, Size: 2, LastTerm: 3, Nonce: nonce},
		{Kind: KindAskVote, Nonce: nonce, Leaving: true},
		{Kind: KindVote, Term: 1, Size: 3, Clock: 2, Nonce: nonce},
		{Kind: KindOutdated, Term: 1},
		{Kind: KindInvite, Term: 1},
		{Kind: KindCanLead, Term: 1},
		{Kind: KindTakeLead, Term: 1, Size: 2},
		{Kind: KindResign, Term: 1},
		{Kind: KindAskRead, Ticket: 1, Nonce: nonce},
		{Kind: KindAskRead, Ticket: 1, Deadline: 1 << 40},
		{Kind: KindPing, Members: 1 << 40},
		{Kind: KindPing, Traits: Said | Named, Members: 1 << 40, Heard: []string{"bank1", "bank2"}, OwnerClock: 1 << 39},
		{Kind: KindReadIndex, Ticket: 1, Size: 2, Nonce: nonce},
		{Kind: KindAskSnapshot},
		{Kind: KindAck, Traits: Said | Fetching, Size: 2},
		{Kind: KindAppend, Traits: Said | Stalled, Trial: 5, Entries: [][]byte{}},
		{Kind: KindOust, Term: 1},
		{Kind: KindAskReading, Term: 1},
		{Kind: KindReading, Reading: entry.Reading{Node: "n1", Size: 2, Clock: 3, Signature: sig.Signature{4}}},
		{Kind: KindMemberClocks, MemberClocks: []MemberClock{{"bank1", 1 << 40}, {"bank2", 5}}},
		{Kind: KindAskPreVote, Traits: Said | Proved},
		{Kind: KindPreVote, Traits: Said | Proved, Mark: mark},
		{Kind: KindPreVote, Traits: Said | Proved, Mark: mark, MarkEntry: root, Certificate: certificate},
		{Kind: KindAskVote, Traits: Said | Proved, Tree: merkle.Hash{1}},
		{Kind: KindVote, Traits: Said | Proved, Mark: mark, Signature: sig.Signature{2}},
		{Kind: KindPong, Traits: Said | Proved, LogTime: 5},
		{Kind: KindDisown, Term: 2, Mark: mark},
		{Kind: KindEnlistment, Term: 2, Signature: [64]byte{1}},
		{Kind: KindAskDisown, Marks: []entry.Mark{mark, mark}, Stories: &entry.TwoStories{
			First: entry.SignedRoot{Position: 1, Root: root}, Second: entry.SignedRoot{Position: 2, Root: root}, Path: []merkle.Hash{{1}},
		}},
		{Kind: KindPrefix, Size: 2, Tree: merkle.Hash{3}, Certificate: certificate, Path: []merkle.Hash{{4}, {5}}},
		{Kind: KindPing, Traits: Said | Late},
		{Kind: KindResign, Traits: Said | Beside},
		{Kind: KindBallast, SentAt: 3, Ballast: []byte{0, 0}},
		{Kind: KindWeighed, SentAt: 3},
		{Kind: KindPing, SentAt: 1, Nonce: nonce},
		{Kind: KindPong, Sound: true, Size: 3, LastTerm: 4, SentAt: 1, Clock: 2, Starting: true},
	}
}

func TestMessagesSurviveTheWireWholeOrNotAtAll(t *testing.T) {
	for _, m := range sampleMessages() {
		frame := m.Append(nil)
		if decoded, err := Decode(frame); err != nil || !reflect.DeepEqual(decoded, m) {
			t.Errorf("%v came back as %+v, %v", m.Kind, decoded, err)
		}
		for length := range frame {
			if _, err := Decode(frame[:length]); err == nil {
				t.Errorf("%v cut to %d bytes is accepted", m.Kind, length)
			}
		}
		if _, err := Decode(append(frame, 0)); err == nil {
			t.Errorf("%v with a byte to spare is accepted", m.Kind)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range sampleMessages() {
		f.Add(m.Append(nil))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if m, err := Decode(frame); err == nil && !bytes.Equal(m.Append(nil), frame) {
			t.Errorf("%x is a second encoding of %+v", frame, m)
		}
	})
}
