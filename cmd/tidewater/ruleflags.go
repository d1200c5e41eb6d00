package main

import (
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/governance"
)

// ruleFlags are the flags that edit a rule.
type ruleFlags struct {
	changed  func(flag string) bool
	count    int
	moreThan string
	minimums []string
	lapse    time.Duration
}

func addRuleFlags(cmd *cobra.Command) *ruleFlags {
	flags := cmd.Flags()
	f := &ruleFlags{changed: flags.Changed}
	flags.IntVar(&f.count, "count", 0, "need this many yes votes")
	flags.StringVar(&f.moreThan, "more-than", "", "need yes from more than this `fraction` of the members, such as 2/3")
	flags.StringSliceVar(&f.minimums, "minimum", nil, "need so many of them from a class, such as `bank=2`; 0 removes a minimum")
	flags.DurationVar(&f.lapse, "lapse", 0, "how long a proposal stays open")
	cmd.MarkFlagsMutuallyExclusive("count", "more-than")
	return f
}

func (f *ruleFlags) applyTo(rule governance.Rule) (governance.Rule, error) {
	if f.changed("count") {
		rule.Count, rule.MoreThan = f.count, governance.Fraction{}
	}
	if f.changed("more-than") {
		above, below, _ := strings.Cut(f.moreThan, "/")
		numerator, numeratorErr := strconv.Atoi(above)
		denominator, denominatorErr := strconv.Atoi(below)
		if numeratorErr != nil || denominatorErr != nil {
			return rule, wrongCall("--more-than: %q is not a fraction such as 2/3", f.moreThan)
		}
		rule.Count, rule.MoreThan = 0, governance.Fraction{Numerator: numerator, Denominator: denominator}
	}
	if f.changed("lapse") {
		rule.LapseSeconds = int64(f.lapse.Seconds())
	}
	minimums := map[governance.Class]int{}
	for _, pair := range f.minimums {
		class, number, _ := strings.Cut(pair, "=")
		least, err := strconv.Atoi(number)
		if err != nil {
			return rule, wrongCall("--minimum: %q is not a class and a number, such as bank=2", pair)
		}
		if _, twice := minimums[governance.Class(class)]; twice {
			return rule, wrongCall("--minimum: %s is given twice, and takes only one value", class)
		}
		minimums[governance.Class(class)] = least
	}
	for class, least := range rule.Minimums {
		if _, given := minimums[class]; !given {
			minimums[class] = least
		}
	}
	maps.DeleteFunc(minimums, func(_ governance.Class, least int) bool { return least == 0 })
	rule.Minimums = minimums
	return rule, nil
}
