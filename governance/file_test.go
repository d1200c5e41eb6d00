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

var slips = map[string]string{
	``:                                         "the file is empty",
	`[]`:                                       "the file must be an object",
	`{"nodes": {"retire": "n1"}}`:              `"/nodes/retire" must be a list`,
	`{"nodes": {"retire": [1]}}`:               "must be text",
	`{"nodes": {"Retire": []}}`:                "not a known field",
	`{"nodes": {}, "nodes": {}}`:               "given twice",
	`{"nodes": {"retire": ["n1",]}}`:           `not valid JSON, at ",]}}"`,
	`{"nodes": {"retire": ["n1"]}`:             "ends too soon",
	`{"code": {"apply_version": "3"}}`:         "must be a whole number",
	`{"code": {"apply_version": 3.5}}`:         "must be a whole number",
	`{"code": {"apply_version": null}}`:        "null is not a value",
	`{"platforms": {"accept": ["not a key"]}}`: "32 bytes in base64",
}

func TestASlipIsToldInPlainWords(t *testing.T) {
	for text, words := range slips {
		if err := governance.UnmarshalFile([]byte(text), new(governance.ActionFile)); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func FuzzNoSlipIsToldInGosWords(f *testing.F) {
	for text := range slips {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		err := governance.UnmarshalFile([]byte(text), new(governance.ActionFile))
		for _, words := range []string{"unmarshal", "jsontext", " Go "} {
			if err != nil && strings.Contains(err.Error(), words) && !strings.Contains(text, strings.TrimSpace(words)) {
				t.Fatal(err)
			}
		}
	})
}
