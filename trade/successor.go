package trade

import (
	"encoding/binary"

	"tidewater.example/tidewater/rules"
)

// checkSuccessor requires that the signer acts for the member that the write names.
func (s *step) checkSuccessor() error {
	name := s.event.For
	leaver, known := s.roster.Member(name)
	if leaver.Successor == s.signer {
		return nil
	}
	signer, _ := s.roster.Member(s.signer)
	denial := rules.NotNow(RuleNotSuccessor, "only the successor of %s may write in its name, and no vote has made %s that", name, s.signer)
	denial.Final = name == s.signer || signer.Left || known && leaver.Class != signer.Class // no vote ever could
	return denial
}

// useInheritedRef uses up a write's reference for the leaver in whose name it acts, as the node does for its signer. It denies the
// write if that name has used the reference on the same document. A use on another is no repeat, since two members' references may meet.
func (s *step) useInheritedRef() error {
	e := &s.event
	key := rules.AppendReferenceKey(nil, e.For, e.Ref)
	row := s.rows.Get(key)
	if row == nil {
		if !s.beforeVersion5() {
			s.sketcher.Put(key, 0).AppendPosition()
		}
		return nil
	}
	return s.denyRepeat(e.For, row)
}

// checkLeaversRefs denies a write in the signer's own name, if a leaver for which it acts has used the reference on the same document.
func (s *step) checkLeaversRefs() (err error) {
	LeaversKeys(s.roster, s.signer, s.write, func(leaver string, key []byte) {
		if row := s.rows.Get(key); row != nil && err == nil {
			err = s.denyRepeat(leaver, row)
		}
	})
	return err
}

// denyRepeat denies the write if a leaver's row for its reference points into its document's history.
func (s *step) denyRepeat(leaver string, row []byte) error {
	e := &s.event
	position, _ := binary.Uvarint(row)
	if !s.hasEventAt(KindOf(e.Op), e.Document, position) {
		return nil
	}
	denial := rules.Refuse(RuleConflict, "a write to %s under reference %q is saved already in the name of %s, at position %d", e.Document, e.Ref, leaver, position)
	denial.Final = !s.beforeVersion5() && e.For != "" // A vote may name another successor, and so free the signer's own name.
	return s.fromVersion5(denial)
}

func (s *step) hasLeft(name string) bool {
	member, _ := s.roster.Member(name)
	return member.Left
}

// oneParty reports whether two members are the same, or one has taken over from the other, or a third
// from both. A later vote can part them again.
func (s *step) oneParty(a, b string) bool { return s.roster.Heir(a) == s.roster.Heir(b) }

// checkApart requires that the write's author is another party than a member.
func (s *step) checkApart(member string, d *Drawing, reason string) error {
	// A write in another's name is only ever saved while its signer is one party with that name.
	if member != s.signer && !s.oneParty(s.Member, member) {
		return nil
	}
	if member != s.Member {
		reason += ", and by succession " + member + " and " + s.Member + " count as one"
	}
	denial := d.refuse(RuleSameParty, reason)
	denial.Final = member == s.Member || member == s.signer
	return denial
}
