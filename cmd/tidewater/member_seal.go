package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

func (a *app) sealCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "seal",
		Short: "Seal your new bills and credits, so that only their parties can read them",
		Long: "Seal your new bills and credits, so that only their parties can read their numbers, customers and references. You cannot go back.\n" +
			"A sealed document takes customers and drawings of up to 36 bytes, and references of up to 72.\n" +
			"This stores your secrets in the profile's " + client.SeedsFile + ", and publishes their keys. Run it again after a vote for new keys, or a recovery.",
		Args: cobra.NoArgs,
	}
	var change client.SealingChange
	cmd.Flags().BoolVar(&change.OnlyRead, "only-read", false, "take sealed documents from others, and go on issuing clear ones")
	cmd.Flags().BoolVar(&change.NewSeed, "new-seed", false, "replace a seed that has been stolen or lost")
	cmd.Flags().BoolVar(&change.NewNumberSecret, "new-number-secret", false, "begin to seal after --only-read, or replace a lost number secret after a vote for new keys")
	cmd.MarkFlagsMutuallyExclusive("only-read", "new-number-secret")
	write := a.governanceWrite(cmd, false)
	cmd.RunE = write.run(func(ctx context.Context, c *client.Client, _ []string) error {
		keys, saved, err := c.Seal(ctx, change)
		if err != nil {
			return err
		} else if saved == nil {
			return a.printf(keys, "The ledger has this profile's keys already.%s", onlyIf(keys.NumberKey == nil, " Any bills or credits that you issue are clear; --new-number-secret seals them."))
		} else if _, err := write.keep(saved, nil); err != nil {
			return err
		}
		return a.printf(struct {
			Position uint64 `json:"position"`
			governance.SealingKeys
		}{saved.Position, keys}, "Saved at position %d: %s.\nBack up %s, and add it to each other profile of yours with 'tidewater member seeds --add'.",
			saved.Position, keys.Describe(), filepath.Join(c.Profile().Dir, client.SeedsFile))
	})
	return cmd
}

func (a *app) seedsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "seeds [--out FILE | --add FILE]",
		Short: "List whose sealed documents this profile can read, or pass seeds to another profile, an auditor or a successor",
		Long: "List whose seeds this profile has. --out writes your own to a file, and whoever gets that can read all your sealed documents for good.\n" +
			"--add takes in such a file, or another profile's " + client.SeedsFile + ". It asks no node.",
		Args: cobra.NoArgs,
	}
	out, add := cmd.Flags().String("out", "", "write your member's seeds to this `file`"), cmd.Flags().String("add", "", "take in the seeds in this `file`")
	cmd.MarkFlagsMutuallyExclusive("out", "add")
	cmd.RunE = a.connected(func(_ context.Context, c *client.Client, _ []string) error {
		if *add != "" {
			text, err := files.ReadAtMost(*add, sealing.MaxSeedsSize)
			if err != nil {
				return unreadableIsWrongCall(err)
			}
			more, err := sealing.ParseSeeds(text, c.Genesis().ID())
			if err != nil {
				return wrongCall("%s: %w", *add, err)
			} else if err := c.Profile().AddSeeds(more); err != nil {
				return err
			}
		}
		seeds, err := c.Profile().ReadSeeds(c.Genesis().ID())
		if err != nil {
			return err
		} else if *out != "" {
			return a.handOutSeeds(*out, seeds, c.Profile().Name)
		}
		return a.listSeeds(seeds)
	})
	return cmd
}

// handOutSeeds leaves out those that other members have handed to this one.
func (a *app) handOutSeeds(path string, seeds *sealing.Seeds, member string) error {
	own := sealing.NewSeeds(seeds.Ledger)
	if own.Add(seeds.Of(member)) != nil {
		return wrongCall("this profile has no seeds of %s", member)
	} else if err := writePrivate(path, own.Marshal()); err != nil {
		return err
	}
	return a.printf(map[string]string{"file": path}, "Wrote %s. Whoever gets it can read the sealed documents of %s for good, and new ones until 'tidewater member seal --new-seed'.", path, member)
}

func (a *app) listSeeds(seeds *sealing.Seeds) error {
	type held struct {
		Member     string `json:"member"`
		Seeds      int    `json:"seeds"`
		ReadingKey string `json:"reading_key"` // the fingerprint of the newest
		Numbers    bool   `json:"number_secret"`
	}
	all, keyring := []held{}, sealing.NewKeyring(seeds)
	for _, m := range seeds.Members {
		all = append(all, held{m.Member, len(m.Seeds), governance.Fingerprint(keyring.Newest(m.Member).ReadingKey), len(m.NumberSecrets) > 0})
	}
	return a.print(map[string]any{"members": all}, func(w io.Writer) {
		fmt.Fprintln(w, "MEMBER\tSEEDS\tNEWEST READING KEY\tNUMBER SECRET")
		for _, m := range all {
			fmt.Fprintf(w, "%s\t%d\t%s\t%t\n", m.Member, m.Seeds, m.ReadingKey, m.Numbers)
		}
	})
}

// writePrivate writes a file that only its owner can read, and replaces no other.
func writePrivate(path string, content []byte) error {
	if err := files.CheckReplaceable(path); err != nil {
		return err
	}
	if old, err := files.ReadAtMost(path, len(content)); !errors.Is(err, fs.ErrNotExist) && !bytes.Equal(old, content) {
		return wrongCall("%s is another file, and would be lost: name a new one", path)
	}
	return files.Replace(path, content, 0o600)
}

func (a *app) grantCommand(note entry.Op) *cobra.Command {
	e := a.event(note, "grant ID --to MEMBER")
	e.Short = fmt.Sprintf("Let a member read a sealed %v for good, by a note that holds its key", trade.KindOf(note))
	e.Flags().StringVar(&e.action.GrantTo, "to", "", "the `member`, such as an insurer, or a party that has lost its seed")
	require(e.Command, "to")
	e.complete = func([]string) error {
		if e.action.GrantTo == "" {
			return wrongCall("--to names no member")
		}
		return nil
	}
	return e.Command
}

func writeSealed(w io.Writer, s client.Sealed) {
	if s.SealedID != "" {
		fmt.Fprintf(w, "Sealed\tas %s%s\n", s.SealedID, onlyIf(s.Unreadable, ", and this profile cannot read all of it"))
	}
}
