package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/member/evidence"
	"tidewater.example/tidewater/internal/member/founding"
	"tidewater.example/tidewater/internal/member/recovery"
	"tidewater.example/tidewater/internal/member/recovery/pool"
	"tidewater.example/tidewater/receipt"
)

func (a *app) planRecoveryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan SOURCE...",
		Short: "Plan a recovery order on the best log that the members have pooled, offline",
		Long: `Plan a recovery order on the best log that the members have pooled, offline.

A source is a stopped node's folder or its data folder, an export, a bucket's URL, a folder of packs, an earlier
plan's base, a receipt or an anchor, a folder of those, or a profile's network.json. None is changed. The command replays
the history, says how much of each source it could read, lists all that the chosen base lacks, and writes plan.json and
base into a new folder. It needs room in TMPDIR for a copy of each disk's log.`,
		Example: "  tidewater recover plan pool/n2 pool/export pool/receipts --voter n8.json --voter n9.json --voter n10.json --genesis genesis.json",
		Args:    cobra.MinimumNArgs(1),
	}
	genesis, flags := a.genesisFlag(cmd), cmd.Flags()
	cards := flags.StringArray("voter", nil, "the signed `card` of a new voter, or its folder; give one for each")
	signers := flags.StringSlice("signer", nil, "`names` of the members whose signatures make the order (default: the fewest that suffice, the owners of the first voters first)")
	replaces := flags.StringArray("replaces", nil, "the `file` of an earlier plan that some members have signed; may be repeated")
	dropped := flags.StringArray("dropped", nil, "a `source` from the side of a fork that the members give up, at best a disk or an export; may be repeated")
	out := flags.String("out", "recovery", "a new `folder` for the plan and the base, with room for the ledger's state meanwhile")
	require(cmd, "voter")
	cmd.RunE = func(cmd *cobra.Command, sources []string) error {
		g, err := genesis()
		if err != nil {
			return err
		}
		var voters []governance.Admission
		if err := readCards(&voters, *cards, "a node", func(c founding.Card) *governance.Admission { return c.Node }); err != nil {
			return err
		}
		inputs := recovery.Inputs{
			Genesis: g.Genesis, Trust: g.trust, Now: entry.TimeOf(time.Now()), Progress: reportProgress("entries"),
			Nodes:   func(*governance.Roster) ([]governance.Admission, error) { return voters, nil },
			Signers: func(*governance.Roster) []string { return *signers },
		}
		for _, path := range *replaces {
			earlier, err := readNamed(path, recovery.ParsePlan)
			if inputs.Earlier = append(inputs.Earlier, earlier); err != nil {
				return err
			} else if earlier.Ledger() != g.ID() {
				return fmt.Errorf("%s: %w", path, receipt.ErrOtherLedger)
			}
		}
		if err := inputs.OpenPool(cmd.Context(), sources...); err != nil {
			return err
		}
		defer inputs.Pool.Close()
		if len(*dropped) > 0 {
			if inputs.Dropped, err = pool.OpenReplacing(cmd.Context(), g.Genesis, inputs.Trust, g.trust, *dropped...); err != nil {
				return err
			}
			defer inputs.Dropped.Close()
		}
		plan, err := inputs.Save(cmd.Context(), *out)
		if err != nil {
			return err
		}
		summary := summarizeRecovery(plan, plan.Objections())
		summary.File = filepath.Join(*out, recovery.PlanFile)
		return a.print(summary, func(w io.Writer) {
			summary.write(w)
			fmt.Fprintf(w, "Send %s and %s to every member, for 'tidewater recover sign'.\n", summary.File, filepath.Join(*out, recovery.BaseFile))
		})
	}
	return cmd
}

// overrulingFlags names the flag that overrules each risk.
var overrulingFlags = map[recovery.Risk]string{recovery.RiskLoss: "accept-loss", recovery.RiskTime: "accept-time", recovery.RiskUnprotected: "unprotected"}

func giveUpFlag(cmd *cobra.Command) *[]string {
	return cmd.Flags().StringArray("give-up", nil, "sign even though this `source` may hold saved writes that could not be read; may be repeated")
}

func (a *app) signRecoveryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sign PLAN",
		Short: "Read a recovery plan, end your old nodes, and sign it with your governance key, offline",
		Long: `Read a recovery plan, end your old nodes, and sign it with your governance key, offline.

It first compares the base with your profile, your old nodes' disks, and whatever --check names. Your
signature declares that none of your old nodes will ever sign again, so it erases the signing key of each
--node. That cannot be undone: read the plan with --dry-run first.`,
		Example: "  tidewater recover sign plan.json --base base --as bank1 --node n1 --check receipts/ --dry-run",
		Args:    cobra.ExactArgs(1),
	}
	var signer recovery.Signer
	flags := cmd.Flags()
	flags.StringArrayVar(&signer.Nodes, "node", nil, "the `folder` of one of your old nodes; may be repeated")
	flags.StringSliceVar(&signer.Destroyed, "destroyed", nil, "`names` of your old voters of whose signing key no copy is left")
	flags.StringArrayVar(&signer.Evidence, "check", nil, "compare the base with this `path` too: receipts, an export or a disk; may be repeated")
	flags.StringVar(&signer.Base, "base", "", "the `file` of the base, from 'tidewater recover plan'")
	givenUp := giveUpFlag(cmd)
	flags.Bool(overrulingFlags[recovery.RiskLoss], false, "sign even though the base lacks entries")
	flags.Bool(overrulingFlags[recovery.RiskTime], false, "sign even though ledger time would be ahead of your clock")
	flags.Bool(overrulingFlags[recovery.RiskUnprotected], false, "sign even though the new voters give up the protection against a dishonest member")
	out := flags.String("out", "", "the `file` to write (default MEMBER.recovery-signature.json)")
	dryRun := flags.Bool("dry-run", false, "check and show the plan, and change nothing")
	require(cmd, "base")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		plan, objections, err := a.reviewPlan(cmd.Context(), args[0], &signer)
		if err != nil {
			return err
		}
		summary := summarizeRecovery(plan, objections)
		if *dryRun {
			return a.print(summary, summary.write)
		}
		if err := recovery.CheckGivenUp(objections, *givenUp); err != nil {
			return err
		}
		for _, objection := range objections {
			if overruled, _ := flags.GetBool(overrulingFlags[objection.Risk]); !overruled && objection.Risk != recovery.RiskUnread {
				return fmt.Errorf("nothing was signed or changed, because %s.\nSee all of the plan with --dry-run. Ask the planner for a better one, or sign with --%s",
					objection.Reason, overrulingFlags[objection.Risk])
			}
		}
		summary.File = cmp.Or(*out, signer.Profile.Name+".recovery-signature.json")
		if err := cmp.Or(evidence.Check(summary.File, nil), evidence.Try(summary.File)); err != nil {
			return wrongCall("nothing was signed or changed: %w", err)
		}
		signature, err := door.Read(a.signingDisk(), func() (*recovery.Signature, error) { return signer.Sign(plan) })
		if err != nil {
			return err
		}
		if err := evidence.Write(summary.File, governance.MarshalFile(signature)); err != nil {
			return fmt.Errorf("your old nodes are ended, but the signature was not written, so run this again with another --out: %w", err)
		}
		return a.print(summary, func(w io.Writer) {
			summary.write(w)
			fmt.Fprintf(w, "Wrote %s. Send it on only if the other members see the same fingerprint.\n", summary.File)
		})
	}
	return cmd
}

func (a *app) reviewPlan(ctx context.Context, path string, signer *recovery.Signer) (*recovery.Plan, []recovery.Objection, error) {
	dir, err := a.profile()
	if err != nil {
		return nil, nil, err
	}
	if signer.Profile, err = a.loadProfileWith(client.Options{Governing: true}); err != nil {
		return nil, nil, err
	}
	if signer.Genesis, err = a.readGenesis(""); err != nil {
		return nil, nil, err
	}
	plan, err := readNamed(path, recovery.ParsePlan)
	if err != nil {
		return nil, nil, err
	}
	signer.Now = entry.TimeOf(time.Now())
	var objections []recovery.Objection
	probe := func() error { _, err := os.ReadDir(dir); return err }
	review := func(ctx context.Context) (err error) { objections, err = signer.Review(ctx, plan); return err }
	if err := a.profileDisk().While(ctx, probe, review); err != nil {
		return nil, nil, err
	}
	return plan, objections, nil
}

// signingDisk leaves time for an HSM, and for ending the old nodes.
func (a *app) signingDisk() door.Limit {
	limit := a.profileDisk()
	limit.Patience = max(limit.Patience, 2*time.Minute)
	return limit
}

func (a *app) orderRecoveryCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "order PLAN SIGNATURE...", Short: "Join a plan and its signers' signatures into the recovery order", Args: cobra.MinimumNArgs(2)}
	out := cmd.Flags().String("out", "order.json", "the `file` to write")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		plan, err := readNamed(args[0], recovery.ParsePlan)
		signatures := make([]*recovery.Signature, len(args)-1)
		for i, path := range args[1:] {
			signatures[i] = new(recovery.Signature)
			err = errors.Join(err, files.ReadJSON(path, signatures[i]))
		}
		if err != nil {
			return err
		}
		order, err := recovery.MakeOrder(plan, signatures)
		if err != nil {
			return err
		}
		if err := evidence.Write(*out, order.Marshal()); err != nil {
			return err
		}
		return a.printf(map[string]any{"file": *out, "fingerprint": plan.Fingerprint(), "position": plan.Base.Size},
			"Wrote %s, the order for position %d.\nIts fingerprint is %s\nSend this very file to every member and auditor, for 'tidewater recover install'.", *out, plan.Base.Size, plan.Fingerprint())
	}
	return cmd
}

func (a *app) installRecoveryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "install ORDER",
		Short: "Give the recovery order to a profile (--as) and to new nodes (--node)",
		Long: `Give the recovery order to a profile and to new nodes. It is safe to repeat.

An order is believed only for its fingerprint. That is the one of the plan that --as has signed, or else you
give it with --fingerprint. For a voter that the order names, the command replays the base from the genesis
on, recounts the order, and fills the node's data folder. A node that joins later needs only the order.`,
		Args: cobra.ExactArgs(1),
	}
	in, flags := recovery.Installation{Progress: reportProgress("entries")}, cmd.Flags()
	flags.StringArrayVar(&in.Nodes, "node", nil, "the `folder` of a new node; may be repeated")
	flags.StringVar(&in.Base, "base", "", "the `file` of the base, from 'tidewater recover plan'")
	flags.StringVar(&in.Scratch, "scratch", "", "a `folder` with room for the ledger's state (default: the system's temporary folder)")
	genesis := flags.String("genesis", "", "the ledger's genesis `file` (default: the copy in --as)")
	fingerprint := flags.String("fingerprint", "", "the order's fingerprint in `hex`, from a member that you trust")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if a.as == "" && (len(in.Nodes) == 0 || *genesis == "") {
			return wrongCall("say where to install it: with --as PROFILE, or with --node FOLDER and --genesis FILE")
		}
		if in.Genesis, err = a.readGenesis(*genesis); err != nil {
			return err
		}
		if *fingerprint == "" {
			if *fingerprint, err = a.signedFingerprint(); err != nil {
				return err
			}
		}
		if in.Order, in.Trust, err = readOrder(args[0], in.Genesis, *fingerprint); errors.Is(err, receipt.ErrFingerprint) && !flags.Changed("fingerprint") {
			return fmt.Errorf("%s is not the order of the plan that %s last signed. If the members confirm it, give its fingerprint with --fingerprint", args[0], a.as)
		} else if err != nil {
			return err
		}
		return a.installRecovery(cmd.Context(), &in)
	}
	return cmd
}

// signedFingerprint returns that of the last plan which the profile has signed.
func (a *app) signedFingerprint() (string, error) {
	if a.as != "" {
		if signed, err := door.Read(a.profileDisk(), func() (*recovery.Plan, error) { return recovery.LastSigned(a.as) }); err != nil {
			return "", err
		} else if signed != nil {
			return signed.Fingerprint(), nil
		}
	}
	return "", wrongCall("anybody can make an order, so name the true one with --fingerprint. Get that from a member that you trust, as you got the ledger's id")
}

func (a *app) installRecovery(ctx context.Context, in *recovery.Installation) error {
	told := client.Recovery{Position: installed.Position(in.Trust)}
	if a.as != "" {
		in.Profiles, in.Patience = []string{a.as}, a.profileDisk().Patience
		before, err := a.installedTrust(in.Genesis)
		if err == nil && before.Fingerprint() != in.Trust.Fingerprint() {
			told, err = door.Read(a.profileDisk(), func() (client.Recovery, error) {
				told, _ := client.JudgeSession(&client.Profile{Dir: a.as}, before, in.Trust.Orders()) // One that cannot be read is in doubt.
				return told, nil
			})
		}
		if errors.Is(err, door.ErrGivenUp) { // Run reports any other error.
			return err
		}
	}
	roles, err := in.Run(ctx)
	if err != nil {
		return err
	}
	signers := in.Trust.Order().Signers()
	return a.print(map[string]any{"fingerprint": in.Trust.Fingerprint(), "position": told.Position, "nodes": roles, "session_past_base": told.PastBase, "signers": signers}, func(w io.Writer) {
		if len(roles) > 0 {
			fmt.Fprintf(w, "The order is signed by %s. Every new node needs the order with just these signers.\n", strings.Join(signers, ", "))
		}
		if a.as != "" {
			fmt.Fprintf(w, "Installed in %s: %s\n", a.as, describeRecovery(told))
		}
		for _, name := range slices.Sorted(maps.Keys(roles)) {
			switch roles[name] {
			case recovery.RoleVoter:
				fmt.Fprintf(w, "Installed in node %s, a new voter. Start it with 'tidewater node run'.\n", name)
			case recovery.RoleEmptyVoter:
				fmt.Fprintf(w, "Installed in node %s, but its data folder is empty, half filled or damaged, and was not filled, since the node may have run. Put its data back if that exists. "+
					"Otherwise it catches up only while a majority of the other voters runs.\n", name)
			case recovery.RoleJoiner:
				fmt.Fprintf(w, "Installed in node %s. The order does not name it, so it joins once the members have voted for it.\n", name)
			}
		}
	})
}
