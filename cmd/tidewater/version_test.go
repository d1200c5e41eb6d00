package main

import (
	"os/exec"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/version"
)

func TestTheFlagVersionIsTheCommand(t *testing.T) {
	effort.Medium(t)
	printed := func(args ...string) string {
		output, err := exec.CommandContext(t.Context(), localnettest.Binary(t), args...).Output()
		if err != nil {
			t.Fatal(args, err)
		}
		return string(output)
	}
	for _, format := range []string{"--json=false", "--json"} {
		if got, want := printed("--version", format), printed("version", format); got != want || !strings.Contains(got, version.Code) {
			t.Errorf("--version prints %q, and the command %q", got, want)
		}
	}
}
