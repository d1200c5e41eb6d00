package governance_test

import (
	"bytes"
	"testing"

	"tidewater.example/tidewater/governance"
)

func TestANumberKeyChangesOnlyAfterAVoteForNewKeys(t *testing.T) {
	w := newWorld(t, 12, 4)
	key := func(n byte) []byte { return bytes.Repeat([]byte{n}, governance.NumberKeySize) }
	publish := func(reading, number []byte) error {
		return w.write("bank1", governance.PublishKeys("r", governance.SealingKeys{ReadingKey: reading, NumberKey: number}))
	}
	want := func(reading, number []byte) {
		t.Helper()
		if got := w.roster.SealingOf("bank1"); !bytes.Equal(got.ReadingKey, reading) || !bytes.Equal(got.NumberKey, number) {
			t.Fatalf("bank1 has published %+v", got)
		}
	}
	w.wantDenied(publish(nil, nil), "malformed", "")
	w.wantDenied(publish(make([]byte, governance.MaxReadingKeySize+1), nil), "malformed", "")
	w.wantDenied(publish(nil, []byte{1}), "malformed", "")
	w.must(publish(key(1), key(2)))
	before := w.roster
	w.must(publish(key(3), key(2)))
	w.wantDenied(publish(key(4), key(5)), governance.RuleNumberKey, "only after a vote")
	want(key(3), key(2))

	w.pass(rekey(w.Consortium, "bank1"))
	want(nil, key(2))
	w.must(publish(key(4), key(2))) // which does not use up the new governance key's turn
	w.must(publish(nil, key(5)))
	w.wantDenied(publish(nil, key(6)), governance.RuleNumberKey, "only after a vote")
	want(key(4), key(5))
	if !bytes.Equal(before.SealingOf("bank1").ReadingKey, key(1)) {
		t.Error("an earlier roster has changed")
	}

	older := *w.roster
	older.ApplyVersion, w.roster = 5, &older
	w.wantDenied(publish(key(7), nil), "apply-version", "version 6")
}
