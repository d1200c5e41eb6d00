package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/sig"
)

// pendingKeyFile holds a new writer key from before it is sent until it has a number, so that a command
// that is cut short can be repeated, and the ledger never lists a key that nobody has.
const pendingKeyFile = "writer-pending.key"

func (a *app) keyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "key", Short: "Add, rotate and revoke your writer keys; no vote is needed"}
	cmd.AddCommand(a.keyListCommand(), a.keyAddCommand(), a.keyRotateCommand(), a.keyRevokeCommand(), a.keyAdoptCommand())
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
					if key.Public == c.Profile().WriterKey.Public() {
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
	cmd.RunE = write.run(func(ctx context.Context, c *client.Client, args []string) error {
		if _, err := client.LoadProfile(args[0]); err == nil {
			return fmt.Errorf("%s holds a profile already", args[0])
		}
		profile := *c.Profile()
		profile.Dir, profile.GovernanceKey = args[0], nil
		saved, err := write.keep(addWriterKey(ctx, c, &profile, func() error { return client.CreateProfile(&profile, c.Genesis().Marshal()) }))
		if err != nil {
			return err
		}
		return a.printf(map[string]any{"position": saved.Position, "key": profile.WriterKeyNumber},
			"Saved at position %d: %s writes with key %d.", saved.Position, profile.Dir, profile.WriterKeyNumber)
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
	write := a.governanceWrite(cmd, false)
	cmd.RunE = write.run(func(ctx context.Context, c *client.Client, _ []string) error {
		// The profile changes last, so until then a repeat finds the same old key and the same new one.
		profile, old := *c.Profile(), c.Profile()
		saved, err := write.keep(addWriterKey(ctx, c, &profile, func() error {
			_, err := c.RevokeWriterKey(ctx, old.WriterKeyNumber)
			if failure, ok := errors.AsType[*client.Error](err); err != nil && (!ok || failure.Rule != "key-revoked") {
				return err
			}
			return profile.Save()
		}))
		if err != nil {
			return err
		}
		return a.printf(map[string]any{"position": saved.Position, "key": profile.WriterKeyNumber},
			"Saved at position %d: this profile writes with key %d, and key %d is revoked.", saved.Position, profile.WriterKeyNumber, old.WriterKeyNumber)
	})
	return cmd
}

// addWriterKey puts a new key on the ledger and in profile, and calls keep to store that.
func addWriterKey(ctx context.Context, c *client.Client, profile *client.Profile, keep func() error) (saved *client.Saved, err error) {
	pending := filepath.Join(profile.Dir, pendingKeyFile)
	if err := files.MakeDir(profile.Dir); err != nil {
		return nil, err
	}
	if err := sig.WriteKeyFile(pending, sig.GenerateKey()); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := files.SyncDir(profile.Dir); err != nil {
		return nil, err
	}
	if profile.WriterKey, err = sig.ReadKeyFile(pending); err != nil {
		return nil, err
	}
	if profile.WriterKey.Public() == c.Profile().WriterKey.Public() {
		return nil, errors.Join(errors.New("the last change of key did finish; run this again for another"), os.Remove(pending))
	}
	if profile.WriterKeyNumber, saved, err = c.AddWriterKey(ctx, profile.WriterKey); client.ResultOf(err) == client.Refused {
		return nil, errors.Join(err, os.Remove(pending))
	} else if err != nil {
		return nil, err
	}
	if err = keep(); err == nil {
		err = os.Remove(pending)
	}
	if err != nil {
		return nil, savedBut(saved.Position, "the change of key is not finished", err)
	}
	return saved, nil
}

func (a *app) keyRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NUMBER", Short: "Revoke a writer key; what it has saved stands", Args: cobra.ExactArgs(1)}
	write := a.governanceWrite(cmd, false)
	cmd.RunE = write.run(func(ctx context.Context, c *client.Client, args []string) error {
		number, err := strconv.ParseUint(args[0], 10, 32)
		if err != nil {
			return wrongCall("%q is not a key's number: see 'tidewater member key list'", args[0])
		}
		saved, err := write.keep(c.RevokeWriterKey(ctx, uint32(number)))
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
			member, err := ownMember(ctx, c)
			if err != nil {
				return err
			}
			old, profile := c.Profile(), *c.Profile()
			writer, listed := member.Find(profile.WriterKey.Public())
			if !listed || profile.GovernanceKey == nil || member.GovernanceKey().Public != profile.GovernanceKey.Public() {
				return fmt.Errorf("the keys in %s are not those that the ledger has for %s", profile.Dir, profile.Name)
			}
			profile.WriterKeyNumber, profile.GovernanceKeyNumber = writer.Number, member.GovernanceKey().Number
			if err := profile.Save(); err != nil {
				return err
			}
			// Saving copied the keys under their new numbers. A stray copy would stay behind when its owner
			// moves the governance key to a safer place.
			if profile.GovernanceKeyNumber != old.GovernanceKeyNumber {
				if err := errors.Join(os.Remove(old.GovernanceKeyPath()), os.Remove(old.WriterKeyPath())); err != nil {
					return err
				}
			}
			return a.printf(map[string]any{"governance_key": profile.GovernanceKeyNumber, "key": profile.WriterKeyNumber},
				"This profile votes with key %d, and writes with key %d.", profile.GovernanceKeyNumber, profile.WriterKeyNumber)
		}),
	}
}
