package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// This file reads the genesis, receipts, anchors and proofs for every command.

// trusted is all that a command believes without a proof.
type trusted struct {
	*governance.Genesis
	trust *receipt.Trust // by the genesis, and by the recovery order if there is one

	hasProfile bool // --as names a profile of this ledger
}

// complete gives a lineage from a file the recovery orders that it names.
func (t *trusted) complete(l *receipt.Lineage) { *l = l.CompletedBy(t.trust.Lineage()) }

// genesisFlag adds --genesis, --order and --fingerprint, and returns what reads them. A profile's own copies are the default.
func (a *app) genesisFlag(cmd *cobra.Command) func() (*trusted, error) {
	path := cmd.Flags().String("genesis", "", "the ledger's genesis `file`, from a source that you trust (default: the copy in --as)")
	order := cmd.Flags().String("order", "", "the `file` of the newest recovery order, if the ledger has been recovered (default: the one installed in --as)")
	fingerprint := cmd.Flags().String("fingerprint", "", "that order's fingerprint in `hex`, from a member that you trust")
	cmd.MarkFlagsRequiredTogether("order", "fingerprint")
	return func() (*trusted, error) {
		if *path == "" && a.as == "" {
			return nil, wrongCall("say which ledger you trust with --genesis FILE")
		}
		isNamed := cmd.Flags().Changed("as")
		if err := a.profileDisk().Do(func() error { return checkProfile(a.as, isNamed) }); err != nil {
			return nil, err
		}
		genesis, err := a.readGenesis(*path)
		if err != nil {
			return nil, noVerdict(unreadableIsWrongCall(err))
		}
		hasProfile := a.as != "" // of this ledger, for all that is known
		if hasProfile && *path != "" {
			own, err := a.readGenesis("")
			if errors.Is(err, door.ErrGivenUp) {
				return nil, err
			} else if hasProfile = err != nil || own.ID() == genesis.ID(); isNamed && (err != nil || !hasProfile) {
				return nil, wrongCall("--as %s is no profile of the ledger that --genesis names", a.as)
			}
		}
		t := &trusted{Genesis: genesis, hasProfile: hasProfile}
		if *order != "" {
			if _, t.trust, err = readOrder(*order, genesis, *fingerprint); err == nil && hasProfile {
				// An earlier order must not hide the profile's.
				_, err = door.Read(a.profileDisk(), func() (bool, error) { return installed.Has(a.as, genesis, t.trust) })
			}
		} else if t.trust, err = a.installedTrust(genesis); *path != "" && !isNamed && errors.Is(err, receipt.ErrOtherLedger) {
			t.trust, err = installed.Founding(genesis)
		}
		if err != nil {
			return nil, wrongCall("%w", err) // It is no verdict on the evidence.
		}
		return t, nil
	}
}

// profileDisk bounds a command's own use of the profile's files, as the SDK does its own.
func (a *app) profileDisk() door.Limit {
	return door.Limit{Dir: a.as, Patience: max(a.timeout, 10*time.Second)}
}

// readGenesis reads the profile's genesis, unless a path is given.
func (a *app) readGenesis(path string) (*governance.Genesis, error) {
	if path != "" {
		return governance.ReadGenesis(path)
	}
	return door.Read(a.profileDisk(), func() (*governance.Genesis, error) {
		return governance.ReadGenesis(filepath.Join(a.as, client.GenesisFile))
	})
}

func (a *app) installedTrust(genesis *governance.Genesis) (*receipt.Trust, error) {
	return door.Read(a.profileDisk(), func() (*receipt.Trust, error) { return installed.Trust(a.as, genesis) })
}

// checkProfile refuses a profile that is not there. It may hold a recovery order, without which void evidence is valid.
func checkProfile(dir string, isNamed bool) error {
	if dir == "" && isNamed {
		return wrongCall("--as is empty")
	}
	if _, err := os.Stat(filepath.Join(dir, client.GenesisFile)); dir != "" && err != nil {
		return wrongCall("%s, which --as or TIDEWATER_AS names, is no profile: %w", dir, err)
	}
	return nil
}

// readOrder reads the recovery order that the user has named by its file and its fingerprint.
func readOrder(path string, genesis *governance.Genesis, fingerprint string) (*receipt.Order, *receipt.Trust, error) {
	order, err := readNamed(path, receipt.ParseOrder)
	if err != nil {
		return nil, nil, err
	}
	trust, err := order.Verify(genesis.ID(), fingerprint)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return order, trust, nil
}

// noVerdict is for a fault in what the user has brought to judge by, such as a genesis, an anchor or a proof. That says nothing
// against the evidence, unless it proves a fork.
func noVerdict(err error) error {
	if err != nil && exitStatus(err) == exitRefused && !errors.Is(err, receipt.ErrFork) {
		return wrongCall("no verdict: %w", err)
	}
	return err
}

// notValid words the failure of a file's check, which may be no verdict on it.
func notValid(path string, err error) error {
	if exitStatus(err) != exitRefused {
		return fmt.Errorf("no verdict on %s: %w", path, err)
	}
	return fmt.Errorf("%s is not valid: %w", path, err)
}

// readAnchor reads the anchor that the user has pinned, if a path is given. It returns the trust that goes with it.
func (t *trusted) readAnchor(path string) (*receipt.Anchor, *receipt.Trust, error) {
	anchor, err := readIfNamed(path, receipt.ParseAnchor)
	trust := t.trust
	if anchor != nil {
		t.complete(&anchor.Lineage)
		trust, err = trust.WithAnchor(anchor)
	}
	if errors.Is(err, receipt.ErrVoid) {
		err = fmt.Errorf("%w. Keep it as evidence, and pin a new one with 'tidewater anchor'", err)
	}
	if err != nil {
		return nil, nil, noVerdict(fmt.Errorf("the anchor: %w", err))
	}
	return anchor, trust, nil
}

// unjoined is for the check of a consistency proof. Anyone can make one that fails, so that proves nothing.
func unjoined(err error) error {
	if errors.Is(err, merkle.ErrProof) {
		return wrongCall("%w: get a new proof from 'tidewater consistency'", err)
	}
	return err
}

// unreadableIsWrongCall keeps a mistyped path from looking like a forgery or a refusal to a script.
func unreadableIsWrongCall(err error) error {
	if _, ok := errors.AsType[*fs.PathError](err); ok {
		return wrongCall("%w", err)
	}
	return err
}

// readIfNamed is readNamed for an optional flag.
func readIfNamed[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	if path == "" {
		return nil, nil
	}
	return readNamed(path, parse)
}

// readNamed reads the receipt, anchor or proof that the user has named, which may be a pipe.
func readNamed[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	content, err := files.ReadAtMost(path, audit.SizeLimit[T]())
	if err != nil {
		return nil, unreadableIsWrongCall(err)
	}
	parsed, err := parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// fromExport keeps a fault of an export from passing for one of the evidence that it was asked about.
func fromExport(err error) error {
	if err == nil || exitStatus(err) == exitWrongCall && !errors.Is(err, fs.ErrNotExist) || errors.Is(err, receipt.ErrFork) || errors.Is(err, receipt.ErrVoid) {
		return err
	}
	return exitError{exitNotNow, err}
}

// unopenedExport is fromExport for a folder that may be no export at all.
func unopenedExport(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return wrongCall("%w", err)
	}
	return fromExport(err)
}

// orFork returns the fork that is behind a client's failure, if the nodes show one, and otherwise the failure.
func (a *app) orFork(ctx context.Context, c *client.Client, err error, pinned *receipt.Anchor, export *audit.Export) error {
	if _, proved := errors.AsType[*audit.Fork](err); err == nil || proved || errors.Is(err, receipt.ErrVoid) || pinned == nil || ctx.Err() != nil {
		return err
	}
	return cmp.Or(audit.SeekFork(ctx, c, a.timeout, pinned, export), err)
}

// keepFork saves the evidence in dir if err is a fork, and adds where it is.
func keepFork(dir string, err error) error {
	fork, ok := errors.AsType[*audit.Fork](err)
	if !ok {
		return err
	}
	first, second, saveErr := fork.Save(dir)
	if saveErr != nil {
		return exitError{exitRefused, fmt.Errorf("%w; the proof could not be saved: %w", err, saveErr)}
	}
	return fmt.Errorf("%w\nAnyone can check this offline: tidewater consistency %s %s %s", err, shellQuote(first), shellQuote(second), trustFlags(fork.First.Lineage, fork.Second.Lineage))
}

// trustFlags returns the flags with which someone who has no profile checks evidence of these lineages.
func trustFlags(lineages ...receipt.Lineage) string {
	var newest entry.Link
	for _, lineage := range lineages {
		for _, link := range lineage.Links {
			if link.Fingerprint != nil && link.Set.Number > newest.Set.Number {
				newest = link
			}
		}
	}
	if newest.Fingerprint == nil {
		return "--genesis genesis.json"
	}
	return fmt.Sprintf("--genesis genesis.json --order order.json --fingerprint %x", newest.Fingerprint[:])
}
