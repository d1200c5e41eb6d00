package protocol

import (
	"bytes"
	"testing"

	"tidewater.example/tidewater/sig"
)

// A write that follows a repeat must not take the first copy for it, or it would pass all that came between the two.
func TestARepeatBehindOtherRequestsHasAnIDOfItsOwn(t *testing.T) {
	signature := &sig.Signature{1, 2, 3}
	first, behindOne, behindAnother := IDOf(signature, nil), IDOf(signature, RequestIDs{{1}}), IDOf(signature, RequestIDs{{2}})
	if first == behindOne || behindOne == behindAnother {
		t.Errorf("the ids are %x, %x and %x", first, behindOne, behindAnother)
	}
}

func FuzzAfter(f *testing.F) {
	one := RequestIDs{{1}}
	for _, after := range []After{{one, KindWrite, Raw("request")}, {one, KindOldWrite, nil}, {one, KindAfter, nil}, {nil, KindWrite, nil}, {make(RequestIDs, MaxAfter+1), KindWrite, nil}} {
		f.Add(after.Append(nil))
	}
	f.Add([]byte{1, 2, 7, 7, byte(KindWrite)})
	f.Fuzz(func(t *testing.T, data []byte) {
		after, err := ParseAfter(data)
		isWrite := after.Kind == KindWrite || after.Kind == KindOldWrite
		if err == nil && (len(after.Earlier) == 0 || len(after.Earlier) > MaxAfter || !isWrite || !bytes.Equal(after.Append(nil), data)) {
			t.Errorf("%x reads as %+v", data, after)
		}
	})
}
