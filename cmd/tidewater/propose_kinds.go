package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/founding"
	"tidewater.example/tidewater/sig"
)

const unprotectedUsage = "give up the protection against a dishonest member, which takes an even number of voters and one for each owner"

func proposeNodes() (*cobra.Command, actionMaker) {
	cmd := &cobra.Command{
		Use:     "nodes",
		Short:   "Add, retire or replace nodes, several at once",
		Example: "  tidewater propose nodes --add net/nodes/n8 --retire n5,n6,n7",
		Args:    cobra.NoArgs,
	}
	var change governance.NodeChange
	add := cmd.Flags().StringSlice("add", nil, "new voters: their `folders`, or their signed cards")
	observe := cmd.Flags().StringSlice("observer", nil, "new observers, which replicate and serve reads: `folders` or cards")
	cmd.Flags().StringSliceVar(&change.Promote, "promote", nil, "`names` of observers to make voters, or of voters to keep after all")
	cmd.Flags().StringSliceVar(&change.Retire, "retire", nil, "`names` of nodes to retire for good")
	cmd.Flags().BoolVar(&change.Unprotected, "unprotected", false, unprotectedUsage)
	return cmd, func(basis, []string) (governance.Action, error) {
		node := func(card founding.Card) *governance.Admission { return card.Node }
		err := errors.Join(readCards(&change.Add, *add, "a node", node), readCards(&change.Observe, *observe, "a node", node))
		return governance.Action{Nodes: change}, err
	}
}

func proposeMember() (*cobra.Command, actionMaker) {
	cmd := &cobra.Command{
		Use:   "member",
		Short: "Admit or remove members, name a successor, or replace a member's keys",
		Long: `Admit or remove members, name a successor, or replace a member's keys. Removing a member also retires its nodes.
A successor acts in the leaver's name, and must itself vote yes. The leaver's own keys are then revoked for good.`,
		Example: "  tidewater propose member --remove bank5 --successor bank5=bank1",
		Args:    cobra.NoArgs,
	}
	var action governance.Action
	add := cmd.Flags().StringSlice("add", nil, "new members: their `cards`")
	rekey := cmd.Flags().StringSlice("rekey", nil, "new `cards` of members whose governance key is lost or stolen")
	cmd.Flags().StringSliceVar(&action.Members.Remove, "remove", nil, "`names` of members that leave")
	successors := cmd.Flags().StringSlice("successor", nil, "`LEAVER=SUCCESSOR`: who takes over the business of a member that leaves, or has left")
	retire := cmd.Flags().StringSlice("retire", nil, "`names` of other members' nodes to retire as well, to keep the number of voters even")
	cmd.Flags().BoolVar(&action.Nodes.Unprotected, "unprotected", false, unprotectedUsage)
	return cmd, func(from basis, _ []string) (governance.Action, error) {
		for _, pair := range *successors {
			leaver, successor, ok := strings.Cut(pair, "=")
			if !ok {
				return action, wrongCall("--successor: %q is not LEAVER=SUCCESSOR, such as bank5=bank1", pair)
			}
			action.Members.Succeed = append(action.Members.Succeed, governance.Succession{Leaver: leaver, Successor: successor})
		}
		action.Nodes.Retire = from.retiring(action.Members.Remove, *retire)
		member := func(card founding.Card) *governance.Card { return card.Member }
		err := errors.Join(readCards(&action.Members.Admit, *add, "a member", member), readCards(&action.Members.Rekey, *rekey, "a member", member))
		return action, err
	}
}

func proposeAuditor() (*cobra.Command, actionMaker) {
	cmd := &cobra.Command{Use: "auditor", Short: "Admit or remove auditors", Args: cobra.NoArgs}
	var change governance.AuditorChange
	add := cmd.Flags().StringSlice("add", nil, "new auditors: their `cards`")
	cmd.Flags().StringSliceVar(&change.Remove, "remove", nil, "`names` of auditors that may read no more")
	return cmd, func(basis, []string) (governance.Action, error) {
		err := readCards(&change.Admit, *add, "an auditor", func(card founding.Card) *governance.Auditor { return card.Auditor })
		return governance.Action{Auditors: change}, err
	}
}

func proposeRules() (*cobra.Command, actionMaker) {
	cmd := &cobra.Command{
		Use:     "rules",
		Short:   "Change what proposals need in order to pass",
		Long:    "Change the rule for some or all kinds of proposal. What no flag sets stays as it is.",
		Example: "  tidewater propose rules --kind member,rules --more-than 2/3 --minimum bank=2,shipper=2 --lapse 720h",
		Args:    cobra.NoArgs,
	}
	var all []string
	for _, kind := range governance.Kinds {
		all = append(all, string(kind))
	}
	kinds, rule := cmd.Flags().StringSlice("kind", all, "the `kinds` of proposal whose rule changes"), addRuleFlags(cmd)
	cmd.MarkFlagsOneRequired("count", "more-than", "minimum", "lapse")
	return cmd, func(from basis, _ []string) (action governance.Action, err error) {
		action.Rules = governance.Rules{}
		for _, name := range *kinds {
			if !slices.Contains(all, name) {
				return action, wrongCall("--kind: %q is not one of %s", name, strings.Join(all, ", "))
			}
			kind := governance.Kind(name)
			if action.Rules[kind], err = rule.applyTo(from.rule(kind)); err != nil {
				return action, err
			}
		}
		return action, nil
	}
}

func proposePlatform() (*cobra.Command, actionMaker) {
	cmd := &cobra.Command{Use: "platform", Short: "Accept or drop the keys that sign nodes' reports", Args: cobra.NoArgs}
	add := cmd.Flags().StringSlice("add", nil, "`keys` in base64, as in the \"platform\" field of a node's card")
	remove := cmd.Flags().StringSlice("remove", nil, "`keys` to accept no more")
	return cmd, func(basis, []string) (action governance.Action, err error) {
		err = errors.Join(parseKeys(&action.Platforms.Accept, *add), parseKeys(&action.Platforms.Drop, *remove))
		return action, err
	}
}

func proposeCode() (*cobra.Command, actionMaker) {
	cmd := &cobra.Command{
		Use:   "code",
		Short: "Accept or drop code versions, or raise the version of apply",
		Long: `To upgrade: accept the new code version, restart the nodes with it one at a time, then drop the old one.
Only after that can a vote put a new version of apply, the rules that judge entries, in force.`,
		Args: cobra.NoArgs,
	}
	var change governance.CodeChange
	add := cmd.Flags().StringSlice("add", nil, "code `versions` to accept")
	supports := cmd.Flags().Int("supports", governance.MaxApplyVersion, "the newest `version` of apply that those can run")
	cmd.Flags().StringSliceVar(&change.Drop, "remove", nil, "code `versions` to accept no more")
	cmd.Flags().IntVar(&change.ApplyVersion, "apply", 0, "the `version` of apply to put in force")
	return cmd, func(basis, []string) (governance.Action, error) {
		for _, version := range *add {
			change.Accept = append(change.Accept, governance.Code{Version: version, Apply: *supports})
		}
		return governance.Action{Code: change}, nil
	}
}

func proposeLoss() (*cobra.Command, actionMaker) {
	cmd := &cobra.Command{
		Use:   "loss FIRST-LAST...",
		Short: "Accept that a range of the history is lost everywhere",
		Long: `Accept that no node and no export holds the entries at some positions, which 'tidewater status' names.
Nothing then waits for them. It needs the votes both for a change of nodes and for a change of rules.`,
		Example: "  tidewater propose loss 1-131071",
		Args:    cobra.MinimumNArgs(1),
	}
	return cmd, func(_ basis, args []string) (action governance.Action, err error) {
		action.Lost, err = parseRanges(args)
		return action, err
	}
}

func proposeTime() (*cobra.Command, actionMaker) {
	cmd := &cobra.Command{
		Use:   "time",
		Short: "Take ledger time back, after it has followed wrong clocks",
		Long: `Take ledger time back to the voters' clocks, if it is over 5 minutes past them. Set those clocks right first.
Credits and offers that have lapsed early are then open again, unless a write has ended them. All other proposals lapse.
It needs the votes both for a change of nodes and for a change of rules.`,
		Args: cobra.NoArgs,
	}
	return cmd, func(basis, []string) (governance.Action, error) { return governance.Action{ResetTime: true}, nil }
}

func parseRanges(args []string) (spans []governance.Span, err error) {
	for _, arg := range args {
		from, to, _ := strings.Cut(arg, "-")
		first, badFirst := strconv.ParseUint(from, 10, 63)
		last, badLast := strconv.ParseUint(to, 10, 63)
		if badFirst != nil || badLast != nil || last < first {
			return nil, wrongCall("%q is not a range: give its first and last position, such as 1-131071", arg)
		}
		spans = append(spans, governance.Span{First: first, End: last + 1})
	}
	return spans, nil
}

func proposeFile() (*cobra.Command, actionMaker) {
	cmd := &cobra.Command{
		Use:   "file ACTION.json",
		Short: "Propose several kinds of change that pass or fail together",
		Long:  "Propose the action in a file. That is what the other kinds print with --dry-run --json, or its \"action\" alone.",
		Args:  cobra.ExactArgs(1),
	}
	return cmd, func(_ basis, args []string) (governance.Action, error) {
		var file governance.ActionFile
		if err := files.ReadJSON(args[0], &file); err != nil {
			return governance.Action{}, err
		}
		return file.Chosen()
	}
}

func readCards[T any](into *[]T, paths []string, what string, part func(founding.Card) *T) error {
	for _, path := range paths {
		card, err := founding.ReadCard(path)
		if err != nil {
			return err
		}
		if part(card) == nil {
			return fmt.Errorf("%s is not the card of %s", path, what)
		}
		*into = append(*into, *part(card))
	}
	return nil
}

func parseKeys(into *[]sig.PublicKey, texts []string) error {
	*into = make([]sig.PublicKey, len(texts))
	for i, text := range texts {
		if err := (*into)[i].UnmarshalText([]byte(text)); err != nil {
			return wrongCall("%q is not a key: %w", text, err)
		}
	}
	return nil
}
