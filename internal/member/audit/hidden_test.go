package audit

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
)

// The nodes certify a write that its member never signed, and then say that the entries around it are lost.
func TestAFalseLossHidesNoBrokenRule(t *testing.T) {
	l := found().grow("A", 600)
	header := entry.Header{Time: now, Member: "shipper1", Sealed: true, Seal: entry.Seal{Entries: 1, Key: 1, Expiry: now}}
	l.record(append(header.Append(nil), l.Request("shipper1", now, issue("FORGED")).Bodies[0]...))
	l.record(l.rootEntry(func(*entry.Root) {}))
	l.certify()
	audit := func() (*Report, error) {
		dir := t.TempDir()
		l.export(t, dir)
		return l.audit(t, dir, nil)
	}
	if _, err := audit(); !errors.As(err, new(*Fault)) {
		t.Fatalf("the audit of the whole ledger gives %v", err)
	}
	l.lost = lose(590, 601)
	known.Bug(t, "false-loss-hides-fault", func() error {
		report, err := audit()
		if errors.As(err, new(*Fault)) {
			return nil
		} else if err != nil || report.Remainder == nil {
			t.Fatalf("the audit does not report the gap: %+v, %v", report, err)
		}
		return errors.New("the audit reports a gap, and finds no fault")
	})
}
