package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
)

func (a *app) keyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "key", Short: "Add, limit, rotate and revoke your writer keys; no vote is needed"}
	cmd.AddCommand(a.keyListCommand(), a.keyAddCommand(), a.keyRotateCommand(), a.keyRevokeCommand(), a.keyLimitCommand(), a.keyAdoptCommand())
	return cmd
}

func ownMember(ctx context.Context, c *client.Client) (governance.Member, error) {
	roster, err := c.Roster(ctx, client.Read{})
	if err != nil {
		return governance.Member{}, err
	}
	member, ok := roster.Member(c.Profile().Name)
	if !ok {
		return member, fmt.Errorf("%s is not a member", c.Profile().Name)
	}
	return member, nil
}

func (a *app) keyListCommand() *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "Show your keys as the ledger has them", Args: cobra.NoArgs,
		RunE: a.governing(func(ctx context.Context, c *client.Client, _ []string) error {
			member, err := ownMember(ctx, c)
			if err != nil {
				return err
			}
			return a.print(member, func(w io.Writer) {
				fmt.Fprintln(w, "NUMBER\tUSE\tKEY\tSTATE")
				for _, key := range member.Keys {
					use, state := "writer", "live"
					if key.Governance {
						use = "governance"
					}
					if key.Revoked {
						state = "revoked"
					}
					if own := c.Profile().WriterKey; own != nil && key.Public == own.Public() {
						state += ", this profile's"
					}
					fmt.Fprintf(w, "%d\t%s\t%s\t%s\n", key.Number, use, governance.KeyText(key.Public), state)
				}
			})
		}),
	}
}

func (a *app) keyAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add FOLDER",
		Short: "Make a profile with a writer key of its own and no governance key, for a server",
		Args:  cobra.ExactArgs(1),
	}
	write := a.governanceWrite(cmd, false)
	write.newKey = placeFlag(cmd, "hsm", "the new key", "where this profile's writer key is")
	cmd.RunE = write.run(func(ctx context.Context, c *client.Client, args []string) error {
		change, err := c.AddProfile(ctx, args[0])
		if err := write.keepKeyChange(change, err); err != nil {
			return err
		}
		if change.Revoked {
			return a.printKeyChange(change, fmt.Sprintf("%s got key %d, which has been revoked since. For a live key, name a new folder.", args[0], change.New))
		}
		member, _ := ownMember(ctx, c) // only for a hint
		hint := onlyIf(member.Controls != nil, fmt.Sprintf(" Say what it may write with 'tidewater member key limit %d'.", change.New))
		return a.printKeyChange(change, fmt.Sprintf("%s writes with key %d.%s", args[0], change.New, hint))
	})
	return cmd
}

func (a *app) keyRotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate",
		Short: "Give this profile a new writer key, and revoke its old one",
		Long:  "Give this profile a new writer key, and revoke its old one. Programs that have the profile open must open it again.",
		Args:  cobra.NoArgs,
	}
	old := cmd.Flags().Uint32("replace", 0, "the `number` of the key to replace, with which the command can be run again (default: the profile's present key)")
	write := a.governanceWrite(cmd, false)
	write.newKey = placeFlag(cmd, "hsm", "the new key", "where the old one is")
	cmd.RunE = write.run(func(ctx context.Context, c *client.Client, _ []string) error {
		if !cmd.Flags().Changed("replace") {
			var err error
			if *old, err = c.KeyToRotate(ctx); err != nil {
				return err
			}
		}
		write.picked = []string{"replace", fmt.Sprint(*old)}
		change, err := c.ReplaceWriterKey(ctx, *old)
		if err := write.keepKeyChange(change, err); err != nil {
			return err
		}
		if change.OnlyReads {
			progress("Key %d may only read, since the ledger has no limits of key %d to give it. Say what it may write with 'tidewater member key limit %[1]d'.", change.New, change.Old)
		}
		return a.printKeyChange(change, fmt.Sprintf("this profile got key %d, and key %d is revoked.", change.New, change.Old))
	})
	return cmd
}

func (a *app) printKeyChange(change client.KeyChanged, outcome string) error {
	result, where := map[string]any{"key": change.New}, "Saved in a range whose loss the members have accepted"
	if change.Saved != nil {
		result["position"], where = change.Saved.Position, fmt.Sprint("Saved at position ", change.Saved.Position)
	}
	if change.Revoked {
		result["revoked"] = true
	}
	return a.printf(result, "%s: %s", where, outcome)
}

func (w *governanceWrite) keepKeyChange(change client.KeyChanged, err error) error {
	switch lost := errors.Is(err, client.ErrReceiptLost); {
	case lost && w.receipt == "":
		return nil
	case lost:
		return afterSaving{fmt.Errorf("the change of key is finished, but %w", err)}
	case err != nil && change.Saved != nil && !errors.As(err, new(*client.Unsigned)):
		return savedBut(change.Saved.Position, "the change of key is not finished", err)
	}
	_, err = w.keep(change.Saved, err)
	return err
}

func (a *app) keyRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NUMBER", Short: "Revoke a writer key; what it has saved stands", Args: cobra.ExactArgs(1)}
	write := a.governanceWrite(cmd, false)
	cmd.RunE = write.run(func(ctx context.Context, c *client.Client, args []string) error {
		number, err := parseKeyNumber(args[0])
		if err != nil {
			return err
		}
		saved, err := write.keep(c.RevokeWriterKey(ctx, number))
		if err != nil {
			return err
		}
		return a.printf(map[string]any{"position": saved.Position}, "Saved at position %d: key %d is revoked.", saved.Position, number)
	})
	return cmd
}

func (a *app) keyAdoptCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "adopt",
		Short: "After a vote has replaced your keys, record their numbers in the new profile",
		Args:  cobra.NoArgs,
		RunE: a.governing(func(ctx context.Context, c *client.Client, _ []string) error {
			profile, err := c.AdoptKeys(ctx)
			if client.ResultOf(err) == client.WrongCall {
				return wrongCall("%w", err)
			} else if err != nil {
				return err
			}
			if profile.GovernanceKey == nil {
				return a.printf(map[string]any{"key": profile.WriterKeyNumber},
					"This profile writes with key %d, and has no governance key. If you put that back as %s, run this command again.", profile.WriterKeyNumber, profile.GovernanceKeyPath())
			}
			return a.printf(map[string]any{"governance_key": profile.GovernanceKeyNumber, "key": profile.WriterKeyNumber},
				"This profile votes with key %d, and writes with key %d.", profile.GovernanceKeyNumber, profile.WriterKeyNumber)
		}),
	}
}
