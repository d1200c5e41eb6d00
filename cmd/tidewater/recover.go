package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/lab/localnet/drill"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/member/recovery/pool"
)

func (a *app) recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Recover a ledger whose majority of voters is lost, and keep its history",
		Long: `Recover a ledger whose majority of voters is lost, and keep its history. docs/recovery.md is the runbook.

  1. each member:  stop your nodes; tidewater node create, tidewater node sign; send out the card and what you have of the ledger
  2. anyone:       tidewater recover plan SOURCE... --voter CARD...
  3. each member:  tidewater recover sign plan.json --base base --as PROFILE --node OLD-FOLDER
  4. anyone:       tidewater recover order plan.json SIGNATURE...
  5. each member:  tidewater recover install order.json --as PROFILE --node NEW-FOLDER --base base; tidewater node run NEW-FOLDER

With --dir it plays all of that on a stopped local network, with its members' keys, and accepts any known loss.
Every old node is ended for good. 'tidewater up' then starts the new ones.`,
		Example: "  tidewater down --dir net && tidewater recover --dir net && tidewater up --dir net",
		Args:    cobra.NoArgs,
	}
	dir := cmd.Flags().String("dir", "", "the `folder` of a local network")
	sources := cmd.Flags().StringArray("from", nil, "pool this `path` too: an export, a bucket's URL, a folder of packs, a disk or receipts; may be repeated")
	givenUp := giveUpFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *dir == "" { // It has no default, since the drill cannot be undone.
			return wrongCall("name a step, or a local network with --dir (see 'tidewater recover --help')")
		}
		network, err := localnet.Open(*dir, localnet.Options{})
		if err != nil {
			return err
		}
		done, err := drill.RecoverGivingUp(cmd.Context(), network, *sources, *givenUp)
		if err != nil {
			return err
		}
		summary := summarizeRecovery(done.Plan, done.Objections)
		summary.File = done.Order
		return a.print(summary, func(w io.Writer) {
			summary.write(w)
			fmt.Fprintf(w, "%d members have signed. The order is %s, and is installed in every profile and new node.\n\n  tidewater up --dir %s\n",
				len(done.Trust.Order().Consents), done.Order, *dir)
		})
	}
	cmd.AddCommand(a.planRecoveryCommand(), a.signRecoveryCommand(), a.orderRecoveryCommand(), a.installRecoveryCommand())
	return cmd
}

// recoverySummary is a recovery plan as a member reads it.
type recoverySummary struct {
	File        string                 `json:"file,omitempty"` // what the command has written
	Ledger      entry.ID               `json:"ledger"`
	Fingerprint string                 `json:"fingerprint"`
	Base        uint64                 `json:"base"`           // its size, which is the order's position
	From        uint64                 `json:"from,omitempty"` // where the base starts, if not at the genesis
	Fork        uint64                 `json:"fork,omitempty"` // how many entries the base is known to share with a side that is given up
	Certified   uint64                 `json:"certified"`
	Time        entry.Time             `json:"time"`
	Voters      []governance.Admission `json:"voters"`
	Codes       []governance.Code      `json:"codes,omitempty"`
	Ends        []entry.NodeSet        `json:"ends"`
	Needs       governance.Threshold   `json:"needs"`
	Signers     []string               `json:"signers"`
	Bears       bool                   `json:"bears_dishonest_member"`
	Losses      []recovery.Loss        `json:"losses"`
	Sources     []*pool.Source         `json:"sources"`
	Objections  []recovery.Objection   `json:"objections,omitempty"`
}

func summarizeRecovery(p *recovery.Plan, objections []recovery.Objection) *recoverySummary {
	return &recoverySummary{
		From: p.From, Fork: p.Fork,
		Ledger: p.Ledger(), Fingerprint: p.Fingerprint(), Base: p.Base.Size, Certified: p.Base.Certified(), Time: governance.TimeAfter(&p.Plan),
		Voters: p.Recovery.Nodes, Codes: p.Recovery.Codes, Ends: p.Ends(), Needs: p.Threshold, Signers: p.Signers, Bears: governance.BearsDishonestMember(p.Set),
		Losses: append([]recovery.Loss{}, p.Losses...), Sources: p.Sources, Objections: objections,
	}
}

func (s *recoverySummary) write(w io.Writer) {
	steps := []string{
		fmt.Sprintf("keep the first %d entries, of which a certificate covers %d, and make any later ones void", s.Base, s.Certified),
		fmt.Sprintf("go on at ledger time %v, under version %d of apply or a later one, and lapse every open proposal", s.Time, governance.RecoveryOrders.Version()),
	}
	if s.Fork > 0 {
		steps = append(steps, fmt.Sprintf("give up one side of a fork, and have every reader undo what it has read from position %d on", s.Fork))
	}
	for _, set := range s.Ends {
		steps = append(steps, fmt.Sprintf("end node set %d for good: %s", set.Number, strings.Join(governance.Names(set), ", ")))
	}
	steps = append(steps, "retire every observer, and accept the platform key of each new node")
	steps = append(steps, governance.Action{Code: governance.CodeChange{Accept: s.Codes}, Nodes: governance.NodeChange{Add: s.Voters}}.Describe()...)
	fmt.Fprintf(w, "The recovery of ledger %v will:\n", s.Ledger)
	writeItems(w, steps)
	fmt.Fprintf(w, "It takes %v, as signatures of members that own a majority of each set that it ends.\n", s.Needs)
	fmt.Fprintf(w, "The order is made of the signatures of %s.\n", strings.Join(s.Signers, ", "))
	fmt.Fprintf(w, "The new voters %sbear a dishonest member.\n", onlyIf(!s.Bears, "do not "))
	s.writeSources(w)
	var risks []string
	for _, objection := range s.Objections {
		risks = append(risks, objection.Reason)
	}
	if slices.Sort(risks); len(risks) > 0 {
		fmt.Fprintln(w, "Take note:")
		writeItems(w, slices.Compact(risks))
	} else {
		fmt.Fprintln(w, "The base holds everything that it was compared with.")
	}
	fmt.Fprintf(w, "Its fingerprint is %s\n", s.Fingerprint)
}

func (s *recoverySummary) writeSources(w io.Writer) {
	if len(s.Sources) == 0 {
		return
	}
	var accounts []string
	for _, source := range s.Sources {
		accounts = append(accounts, source.String())
	}
	fmt.Fprintln(w, "Of the planner's sources:")
	writeItems(w, accounts)
	if !slices.ContainsFunc(s.Sources, func(source *pool.Source) bool { return source.Disk }) {
		fmt.Fprintln(w, "None is a node's disk. Any write that was saved after these copies were made becomes void, and only its receipt can show that.")
	}
}
