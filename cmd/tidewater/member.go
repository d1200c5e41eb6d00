package main

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/localnet"
	"tidewater.example/tidewater/internal/member/founding"
)

func (a *app) memberCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "member", Short: "Make the profile of a member or an auditor, and look after its keys"}
	cmd.AddCommand(a.memberAddCommand(), a.memberCreateCommand(), a.keyCommand(), a.controlsCommand(), a.sealCommand(), a.seedsCommand())
	return cmd
}

// classFlags returns the class that the flags choose, which is empty for an auditor.
func classFlags(cmd *cobra.Command) *string {
	cmd.Flags().Bool("auditor", false, "make an auditor, who only reads")
	class := cmd.Flags().String("class", "", "bank, shipper or insurer")
	cmd.MarkFlagsOneRequired("class", "auditor")
	cmd.MarkFlagsMutuallyExclusive("class", "auditor")
	return class
}

func (a *app) memberAddCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "add NAME", Short: "Make one more profile in a local network, for a vote to admit", Args: cobra.ExactArgs(1)}
	dir, class := networkFlag(cmd), classFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		network, err := localnet.Open(*dir, localnet.Options{})
		if err != nil {
			return err
		}
		name, kind := args[0], "member"
		if err := entry.CheckName(name); err != nil {
			return wrongCall("%w", err)
		}
		if *class == "" {
			kind = "auditor"
			_, err = network.AddAuditor(name)
		} else {
			_, err = network.AddMember(name, governance.Class(*class))
		}
		if err != nil {
			return err
		}
		folder := filepath.Join(*dir, kind+"s", name)
		return a.printCard(folder, fmt.Sprintf("A member can now run:\n\n  tidewater propose %s --add %s", kind, folder))
	}
	return cmd
}

func (a *app) memberCreateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "create FOLDER", Short: "Make a profile with new keys, and its card", Args: cobra.ExactArgs(1)}
	name, class := cmd.Flags().String("name", "", "the organisation's name on the ledger"), classFlags(cmd)
	saltFrom := cmd.Flags().String("salt-from", "", "when replacing a member's keys: its old `profile`, whose salt secret and seeds must be kept")
	placeOfKeys, placeOfGovernanceKey := placeFlag(cmd, "hsm", "the keys", "files"), placeFlag(cmd, "governance-hsm", "the governance key", "as --hsm says")
	cmd.MarkFlagsMutuallyExclusive("governance-hsm", "auditor")
	require(cmd, "name")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		writer, err := placeOfKeys()
		if err != nil {
			return err
		}
		governing, err := placeOfGovernanceKey()
		if err != nil {
			return err
		}
		writer = cmp.Or(writer, &client.KeyPlace{})
		places := founding.Places{Writer: *writer, Governance: *cmp.Or(governing, writer)}
		var old *founding.OldProfile
		if *saltFrom != "" {
			old = &founding.OldProfile{Dir: *saltFrom}
			if old.SaltSecret, err = client.ReadSaltSecret(*saltFrom, *name); err != nil {
				return wrongCall("--salt-from: %w", err)
			}
		}
		if *class == "" {
			_, err = founding.NewAuditor(args[0], *name, places.Writer, old)
		} else {
			_, err = founding.NewMember(args[0], *name, governance.Class(*class), places, old)
		}
		if err != nil {
			return err
		}
		return a.printCard(args[0], "It goes into 'tidewater found charter', or to a member who will propose it.")
	}
	return cmd
}
