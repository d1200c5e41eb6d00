package detour

import (
	"bytes"
	"testing"
)

func TestEachPartyLeavesRoomForTheNext(t *testing.T) {
	g := &Guide{Limit: 64}
	for _, want := range []struct {
		party string
		share int
	}{{"", 32}, {"bank1", 16}, {"bank2", 8}} {
		share := 0
		for g.enter(want.party) == nil {
			share++
		}
		if share != want.share {
			t.Errorf("%q got %d detours", want.party, share)
		}
	}
	if g.leave("bank2"); g.enter("bank2") != nil {
		t.Error("a detour that has ended still counts")
	}
}

func FuzzText(f *testing.F) {
	f.Add([]byte("\x02n1"))
	f.Add([]byte("\xffshort"))
	f.Fuzz(func(t *testing.T, input []byte) {
		text, err := readText(bytes.NewReader(input))
		var again bytes.Buffer
		if err == nil && (writeText(&again, text) != nil || !bytes.HasPrefix(input, again.Bytes())) {
			t.Errorf("%q is read as %q", input, text)
		}
	})
}
