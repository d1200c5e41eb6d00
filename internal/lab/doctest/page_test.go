package doctest

import (
	"reflect"
	"testing"
)

const samplePage = "<!-- doctest\nhidden\n-->\n```sh\ntidewater bill show x --stale \\\n  --json | jq --raw-output .\nfalse  # exits 1: why\n```\n" +
	"Try `tidewater status` or `--other`.\n<!-- doctest skip: slow -->\n```sh\ntidewater bench --rate 0 # --no\n```\n```json\n{}\n```\n"

func TestAPageBecomesOneScript(t *testing.T) {
	want := "hidden\ntidewater bill show x --stale \\\n  --json | jq --raw-output .\nstatus=0; false || status=$?; test $status = 1\n"
	if got := script(samplePage); got != want {
		t.Errorf("got:\n%s\nwant:\n%s", got, want)
	}
}

func TestMentionsEndWithTheirCommand(t *testing.T) {
	want := []mention{
		{[]string{"bill", "show", "x"}, []string{"--stale", "--json"}},
		{[]string{"status"}, nil},
		{[]string{"bench"}, []string{"--rate"}},
	}
	if got := mentions(samplePage); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
