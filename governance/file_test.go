package governance_test

import (
	"fmt"
	"strings"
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

func TestNullIsNeverReadAsZero(t *testing.T) {
	const rule = `{"rules": {"nodes": {"lapse_seconds": 60, %s}}}`
	for text, words := range map[string]string{
		fmt.Sprintf(rule, `"more_than": {"numerator": null, "denominator": 3}`): "numerator",
		fmt.Sprintf(rule, `"more_than": {"denominator": 3}`):                    "numerator",
		fmt.Sprintf(rule, `"count": 3, "minimums": {"bank": null}`):             "/rules/nodes/minimums/bank",
		`{"code": {"drop": ["0.1.0"], "apply_version": null}}`:                  "null is not a value",
		`{"lost": [{"first": null, "end": 9}]}`:                                 "first",
		`{"lost": [{"end": 9}]}`:                                                "first",
	} {
		if err := governance.UnmarshalFile([]byte(text), new(governance.ActionFile)); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%s: %v", text, err)
		}
	}
}
