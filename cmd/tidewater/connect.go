package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/member/founding"
)

type (
	runFunc       = func(cmd *cobra.Command, args []string) error
	connectedFunc = func(ctx context.Context, c *client.Client, args []string) error
)

// connected returns the body of a command that asks the network, as --as and within --timeout.
func (a *app) connected(run connectedFunc) runFunc { return a.connectedWith(client.Options{}, run) }

func (a *app) connectedWith(options client.Options, run connectedFunc) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		if options.Governing {
			if _, err := a.governingProfile(); err != nil {
				return err
			}
		}
		return a.usingWith(options, func(c *client.Client) error {
			ctx, cancel := a.bounded(cmd)
			defer cancel()
			return run(ctx, c, args)
		})
	}
}

// governing is connected under the governance key, which still works when the writer key is revoked or lost. It is for
// commands that only read, so a profile whose governance key is offline uses its writer key.
func (a *app) governing(run connectedFunc) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		_, err := a.governingProfile()
		if client.ResultOf(err) == client.NotNow { // The key may well be there.
			return err
		}
		return a.connectedWith(client.Options{Governing: err == nil}, run)(cmd, args)
	}
}

// governingProfile returns the profile that --as names, if that has its governance key.
func (a *app) governingProfile() (*client.Profile, error) {
	profile, err := a.loadProfileWith(client.Options{Governing: true})
	if client.ResultOf(err) == client.NotNow {
		return nil, err
	} else if err == nil {
		err = founding.CheckGovernanceKey(profile)
	}
	if err != nil {
		return nil, wrongCall("%w", err)
	}
	return profile, nil
}

// using runs work with a client for the profile that --as names, and turns its result into an exit status.
// node is the one to read from, or empty for any.
func (a *app) using(node string, work func(c *client.Client) error) error {
	return a.usingWith(client.Options{Node: node}, work)
}

// writing is using for a write, whose work reports its own failures. If the key cannot sign, that work never begins,
// and picked is what makes every run of the repeat the same write: see commandLine.
func (a *app) writing(cmd *cobra.Command, picked []string, work func(c *client.Client) error) error {
	begun := false
	err := a.using("", func(c *client.Client) error {
		begun = true
		return work(c)
	})
	if !begun && client.ResultOf(err) == client.NotNow {
		return a.failedWrite(cmd, err, picked...)
	}
	return err
}

func (a *app) usingWith(options client.Options, work func(c *client.Client) error) error {
	dir, err := a.profile()
	if err != nil {
		return err
	}
	options.Timeout, options.Recovered = a.timeout, func(r client.Recovery) { progress("tidewater: %s", describeRecovery(r)) }
	options.Ephemeral = a.ephemeral
	c, err := client.Open(dir, options)
	if missing, ok := errors.AsType[*fs.PathError](err); ok && errors.Is(err, fs.ErrNotExist) && filepath.Base(missing.Path) == client.GenesisFile {
		return wrongCall("%s has no genesis yet: run 'tidewater found install genesis.json --as %[1]s'", dir)
	}
	if client.ResultOf(err) == client.NotNow {
		return err
	} else if err != nil {
		return wrongCall("%w", err)
	}
	err = work(c)
	if closeErr := c.Close(); closeErr != nil {
		progress("tidewater: the session's position was not stored: %v", closeErr)
	}
	if result := client.ResultOf(withoutVerdict(err)); result == client.NotNow || result == client.Unknown {
		return exitError{exitNotNow, err}
	}
	return err
}

func describeRecovery(r client.Recovery) string {
	seen := "later entries, which are void"
	if r.InDoubt {
		seen = "entries that the base is not shown to hold"
	}
	return fmt.Sprintf("the profile goes on from the recovery order at position %d.", r.Position) +
		onlyIf(r.PastBase, " Its session had seen "+seen+": check your last receipts with 'tidewater verify', and make the void writes again.")
}

func (a *app) loadProfile() (*client.Profile, error) { return a.loadProfileWith(client.Options{}) }

func (a *app) loadProfileWith(options client.Options) (*client.Profile, error) {
	dir, err := a.profile()
	if err != nil {
		return nil, err
	}
	options.Timeout = a.timeout
	return client.LoadProfileWith(dir, options)
}

// reading gives a command the flags of every read, and runs it with a client, within --timeout.
func (a *app) reading(cmd *cobra.Command, run func(ctx context.Context, c *client.Client, read client.Read, args []string) error) *cobra.Command {
	var read client.Read
	readFlags(cmd, &read)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return a.using(read.Node, func(c *client.Client) error {
			ctx, cancel := a.bounded(cmd)
			defer cancel()
			return run(ctx, c, read, args)
		})
	}
	return cmd
}

func readFlags(cmd *cobra.Command, read *client.Read) {
	cmd.Flags().BoolVar(&read.Stale, "stale", false, "take any node's answer that is not behind this profile's session")
	cmd.Flags().StringVar(&read.Node, "node", "", "the node to ask")
}

// profile returns the folder that --as names.
func (a *app) profile() (string, error) {
	if a.as == "" {
		return "", wrongCall("say who you are with --as DIR or TIDEWATER_AS, such as --as net/members/bank1")
	}
	return a.as, nil
}

// bounded returns the context for one exchange with the network, which ends after --timeout.
func (a *app) bounded(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	return context.WithTimeout(cmd.Context(), a.timeout)
}
