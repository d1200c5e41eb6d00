package main

import (
	"testing"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/trade"
)

func TestEveryEventHasOneCommand(t *testing.T) {
	commands := map[string][]*cobra.Command{}
	for _, group := range new(app).commands() {
		for _, cmd := range group.Commands() {
			name := group.Name() + " " + cmd.Name()
			commands[name] = append(commands[name], cmd)
		}
	}
	for _, d := range trade.Definitions() {
		if found := commands[d.Kind.String()+" "+d.Verb]; len(found) != 1 || found[0].Short != d.Help {
			t.Errorf("%v %s has %d commands, or another help than %q", d.Kind, d.Verb, len(found), d.Help)
		}
	}
}
