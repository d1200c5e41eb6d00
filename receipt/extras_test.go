package receipt_test

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// extrasScenarios are write entries of format 2.
func (s *story) extrasScenarios() []scenario {
	const expiry = start + 30_000
	write := trade.Transfer("shipper1/TW-1", 1, trade.Party{Member: "bank3"})
	certified := func(e []byte) []byte {
		f := s.fork(1)
		return f.receipt(f.add(e), f.commit(0, false, "n1", "n2", "n3")).Marshal()
	}
	header := func(extras entry.Extras) []byte {
		q := s.Request("bank2", expiry, write)
		q.Extras = extras
		q.Sign(s.Genesis.ID(), s.Member("bank2").Writer)
		return new(q.Header(start, nil)).Append(nil)
	}
	signed := func(extras entry.Extras) []byte { return certified(write.Append(header(extras))) }
	// spelled puts any bytes in the place of the extras.
	spelled := func(header []byte, extras ...[]byte) []byte {
		return certified(write.Append(slices.Concat(header[:1], []byte{entry.FormatWithExtras}, header[2:], bytes.Join(extras, nil))))
	}
	plain, unsealed := header(entry.Extras{}), new(entry.Header{Time: start, Member: "bank2"}).Append(nil)
	serial := entry.Serial{Client: entry.ClientID{1, 2, 3, 4, 5, 6, 7, 8}, Number: 1<<64 - 1}
	at := func(t entry.Time) []byte { return binary.AppendVarint(nil, int64(expiry-t)) }
	root := (&entry.Root{Term: 1, Leader: "n1"}).Entry()
	root[1] = entry.FormatWithExtras
	return []scenario{
		{name: "clock", receipt: signed(entry.Extras{Clock: start - 7})},
		{name: "clock-after-expiry", receipt: signed(entry.Extras{Clock: entry.MaxExactNumber})},
		{name: "guard", receipt: signed(entry.Extras{Serial: serial, GuardUntil: expiry - 900})},
		{name: "clock-and-guard", receipt: signed(entry.Extras{Clock: start + 3, Serial: serial, GuardUntil: expiry + 900})},
		{name: "extras-empty", reason: "malformed", receipt: spelled(plain, []byte{0})},
		{name: "extras-unknown-flag", reason: "malformed", receipt: spelled(plain, []byte{17}, at(start))},
		{name: "extras-without-seal", reason: "malformed", receipt: spelled(unsealed, []byte{1, 1})},
		{name: "extras-in-root-entry", reason: "malformed", receipt: certified(root)},
		{name: "clock-zero", reason: "malformed", receipt: spelled(plain, []byte{1}, at(0))},
		{name: "clock-inexact", reason: "malformed", receipt: spelled(plain, []byte{1}, at(entry.MaxExactNumber+1))},
		{name: "serial-without-guard", reason: "malformed", receipt: spelled(plain, []byte{2}, serial.Client[:], []byte{1})},
		{name: "guard-without-serial", reason: "malformed", receipt: spelled(plain, []byte{4}, at(start))},
		{name: "guard-number-zero", reason: "malformed", receipt: spelled(plain, []byte{6}, serial.Client[:], []byte{0}, at(start))},
		{name: "resets", receipt: signed(entry.Extras{Resets: 1})},
		{name: "clock-and-resets", receipt: signed(entry.Extras{Clock: start - 7, Resets: 2})},
		{name: "clock-guard-and-resets", receipt: signed(entry.Extras{Clock: start + 3, Serial: serial, GuardUntil: expiry + 900, Resets: 1<<64 - 1})},
		{name: "resets-zero", reason: "malformed", receipt: spelled(plain, []byte{8, 0})},
	}
}
