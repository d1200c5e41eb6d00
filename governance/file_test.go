package governance_test

import (
	"testing"

	"tidewater.example/tidewater/governance"
)

func TestNothingInAFileIsDroppedUnseen(t *testing.T) {
	for text, valid := range map[string]bool{
		`{"nodes": {"retire": ["n1"]}}`:                   true,
		`{"nodes": {"retire": ["n1"], "retire": ["n2"]}}`: false,
		`{"nodes": {"retire": ["n1"], "Retire": ["n2"]}}`: false,
		`{"nodes": {"retired": ["n1"]}}`:                  false,
		`{"nodes": {"retire": ["n1"]}} {}`:                false,
	} {
		if err := governance.UnmarshalFile([]byte(text), new(governance.Action)); valid != (err == nil) {
			t.Errorf("%s: %v", text, err)
		}
	}
}
