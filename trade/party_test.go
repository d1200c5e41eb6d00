package trade

import (
	"strings"
	"testing"
)

func TestAllWithinJudgesEachByteInEachPlace(t *testing.T) {
	for length := 1; length <= 25; length++ {
		for place := range length {
			for c := range 256 {
				for _, others := range []string{"!", "~"} {
					text := []byte(strings.Repeat(others, length))
					if text[place] = byte(c); allWithin(string(text), '!', '~') != ('!' <= c && c <= '~') {
						t.Fatalf("%q is judged wrongly", text)
					}
				}
			}
		}
	}
}

func TestASealedNumberHasOnlyBase32(t *testing.T) {
	for c := range 256 {
		number := SealedMark + strings.Repeat("A", SealedIDLength-1) + string([]byte{byte(c)})
		if isSealedNumber(number) != ('A' <= c && c <= 'Z' || '2' <= c && c <= '7') {
			t.Fatalf("%q is judged wrongly", number)
		}
	}
}
