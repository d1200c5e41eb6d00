package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/evidence"
	"tidewater.example/tidewater/internal/member/founding"
)

func (a *app) foundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "found",
		Short: "Found a ledger across organisations",
		Long: `Found a ledger. Only public files pass between the founders.

  1. each founder:  tidewater member create, tidewater node create; send out each card.json
  2. anyone:        tidewater found charter CARD...
  3. each founder:  tidewater found sign charter.json --as PROFILE
  4. anyone:        tidewater found genesis charter.json SIGNATURE...
  5. each founder:  tidewater found install genesis.json --as PROFILE --node FOLDER; tidewater node run FOLDER
  6. each founder:  tidewater member seal --as PROFILE`,
	}
	cmd.AddCommand(a.charterCommand(), a.signCharterCommand(), a.genesisCommand(), a.installCommand())
	return cmd
}

func (a *app) charterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "charter CARD...",
		Short: "Gather the cards of members, auditors and nodes into a charter",
		Long: `Gather cards into a charter for the founders to sign. The flags set one rule for every kind of
action. For different rules, or more platform keys, edit the file before anyone signs it.`,
		Args: cobra.MinimumNArgs(1),
	}
	name := cmd.Flags().String("name", "tidewater", "the ledger's name")
	out := cmd.Flags().String("out", "charter.json", "the `file` to write")
	inClear := clearFlag(cmd)
	rule, checkProtection := addRuleFlags(cmd), addUnprotectedFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, paths []string) (err error) {
		rules := governance.DefaultRules()
		for kind := range rules {
			if rules[kind], err = rule.applyTo(rules[kind]); err != nil {
				return err
			}
		}
		cards := make([]founding.Card, len(paths))
		for i, path := range paths {
			if cards[i], err = founding.ReadCard(path); err != nil {
				return err
			}
		}
		charter, err := founding.NewCharter(*name, rules, cards)
		if err != nil {
			return err
		}
		charter.Sealed = !*inClear
		if err := checkProtection(charter); err != nil {
			return err
		}
		if err := evidence.Write(*out, governance.MarshalFile(charter)); err != nil {
			return err
		}
		return a.printCharter(charter, *out, "Send it to every founder, for 'tidewater found sign'.")
	}
	return cmd
}

// clearFlag is off, since a rival could read a member's whole book. A clear ledger's clients take less processor time, and a benchmark
// of the voters alone needs one. See journal/decisions/sealed-by-default.md.
func clearFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("clear", false, "found a ledger on which every member can read each bill and credit, until its issuer turns sealing on")
}

// addUnprotectedFlag returns a check that refuses a charter whose voters bear no dishonest member, unless the flag is given.
// The drafter and every founder must each give it, so a drafter cannot decide for the others.
func addUnprotectedFlag(cmd *cobra.Command) func(*governance.Charter) error {
	unprotected := cmd.Flags().Bool("unprotected", false, "found the ledger even though one dishonest member could fork it")
	return func(charter *governance.Charter) error {
		if weakness := charter.Weakness(); weakness != "" && !*unprotected {
			return fmt.Errorf("one dishonest member could fork this ledger, because %s; found it with an even number of voters and one for each owner "+
				"(a member that is left over can run an observer), or accept the risk with --unprotected", weakness)
		}
		return nil
	}
}

func (a *app) signCharterCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "sign CHARTER", Short: "Sign a charter with your governance key", Args: cobra.ExactArgs(1)}
	out := cmd.Flags().String("out", "", "the `file` to write (default MEMBER.signature.json)")
	dryRun := cmd.Flags().Bool("dry-run", false, "check and show the charter, and write no signature")
	checkProtection := addUnprotectedFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		founder, err := a.loadProfile()
		if err != nil {
			return err
		}
		charter := new(governance.Charter)
		if err := files.ReadJSON(args[0], charter); err != nil {
			return err
		}
		signature, err := founding.Sign(charter, founder)
		if err != nil {
			return err
		}
		if *dryRun {
			return a.printCharter(charter, "", "It is valid, and lists you with your own keys.")
		}
		if err := checkProtection(charter); err != nil {
			return err
		}
		if *out == "" {
			*out = founder.Name + ".signature.json"
		}
		if err := evidence.Write(*out, governance.MarshalFile(signature)); err != nil {
			return err
		}
		return a.printCharter(charter, *out, "Send it on only if all of the above is right, and the other founders see the same fingerprint.")
	}
	return cmd
}

func (a *app) printCharter(charter *governance.Charter, written, next string) error {
	fingerprint := fmt.Sprintf("%x", sha256.Sum256(charter.Message()))
	weakness := charter.Weakness()
	return a.print(map[string]any{"file": written, "fingerprint": fingerprint, "effects": charter.Describe(), "bears_dishonest_member": weakness == ""}, func(w io.Writer) {
		fmt.Fprintf(w, "The charter of %s, with fingerprint %s, will:\n", charter.Name, fingerprint)
		writeItems(w, charter.Describe())
		fmt.Fprintln(w, governance.DescribeProtection(weakness))
		if written != "" {
			next = fmt.Sprintf("Wrote %s. %s", written, next)
		}
		fmt.Fprintln(w, next)
	})
}

func (a *app) genesisCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "genesis CHARTER SIGNATURE...", Short: "Join a charter and every founder's signature into the genesis", Args: cobra.MinimumNArgs(2)}
	out := cmd.Flags().String("out", "genesis.json", "the `file` to write")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		charter, signatures := new(governance.Charter), make([]founding.Signature, len(args)-1)
		err := files.ReadJSON(args[0], charter)
		for i, path := range args[1:] {
			err = errors.Join(err, files.ReadJSON(path, &signatures[i]))
		}
		if err != nil {
			return err
		}
		genesis, err := founding.Assemble(charter, signatures)
		if err != nil {
			return err
		}
		if err := founding.WriteGenesis(genesis, *out); err != nil {
			return err
		}
		return a.printf(map[string]any{"file": *out, "ledger": genesis.ID()},
			"Wrote %s, for ledger %v.\nSend it to every founder and auditor, for 'tidewater found install'.", *out, genesis.ID())
	}
	return cmd
}

func (a *app) installCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "install GENESIS",
		Short: "Give the genesis to a profile (--as) and to nodes (--node)",
		Long: `Give the genesis to a profile and to nodes. Those who join later do the same, with --seed if the
founding nodes may have gone. It is safe to repeat.`,
		Args: cobra.ExactArgs(1),
	}
	nodes := cmd.Flags().StringArray("node", nil, "a node's `folder`; may be repeated")
	seeds := cmd.Flags().StringSlice("seed", nil, "`addresses` of running nodes")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if a.as == "" && len(*nodes) == 0 {
			return wrongCall("say where to install it, with --as PROFILE or --node FOLDER")
		}
		for _, seed := range *seeds {
			if err := governance.CheckDialable(seed); err != nil {
				return wrongCall("--seed: %w", err)
			}
		}
		genesis, err := governance.ReadGenesis(args[0])
		if err != nil {
			return err
		}
		if a.as != "" {
			if err := a.profileDisk().Do(func() error { return founding.InstallInProfile(genesis, a.as, *seeds...) }); err != nil {
				return err
			}
		}
		for _, dir := range *nodes {
			if err := founding.InstallInNode(genesis, dir, *seeds...); err != nil {
				return err
			}
		}
		return a.printf(map[string]any{"ledger": genesis.ID()}, "Installed the genesis of ledger %v.%s", genesis.ID(),
			onlyIf(a.as != "" && genesis.Charter.Sealed, "\nIt is sealed. A member can issue or be given a bill or credit once it has run 'tidewater member seal'."))
	}
	return cmd
}

func (a *app) printCard(dir, next string) error {
	path := filepath.Join(dir, founding.CardFile)
	return a.printf(map[string]string{"dir": dir, "card": path}, "Made %s. Its keys are secret; only %s is for others.\n%s", dir, path, next)
}
