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
