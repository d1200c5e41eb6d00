package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tidewater.example/tidewater/governance"
)

func TestNoFlagOfAnyCommandKeepsTheLastOfTwoValues(t *testing.T) {
	var visit func(cmd *cobra.Command)
	visit = func(cmd *cobra.Command) {
		flags := cmd.LocalFlags()
		flags.VisitAll(func(flag *pflag.Flag) {
			flag.Changed = true
			err := flags.Set(flag.Name, "1")
			isList := strings.HasSuffix(flag.Value.Type(), "Slice") || flag.Value.Type() == "stringArray"
			if refused := err != nil && strings.Contains(err.Error(), "--"+flag.Name+" is given twice"); refused == isList {
				t.Errorf("%s: a second --%s gives %v", cmd.CommandPath(), flag.Name, err)
			}
		})
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	visit(new(app).root())
}

func TestWhichRepeatsOfAFlagAreWrongCalls(t *testing.T) {
	for line, wrong := range map[string]bool{
		"bill transfer A --to bank3 --to bank5":    true,
		"--as a bill transfer A --to bank3 --as b": true,
		"bill issue --blank --blank=false":         true,
		"--json bill show A --json":                false,
		"credit present A --bill B --bill C":       false,
	} {
		cmd, args, err := new(app).root().Find(strings.Fields(line))
		if err == nil {
			err = cmd.ParseFlags(args)
		}
		if (err != nil) != wrong {
			t.Errorf("%s gives %v", line, err)
		}
	}
	twice := ruleFlags{changed: func(string) bool { return false }, minimums: []string{"bank=2", "bank=3"}}
	if _, err := twice.applyTo(governance.Rule{}); err == nil || exitStatus(err) != exitWrongCall {
		t.Errorf("two minimums for one class give %v", err)
	}
}
