package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/internal/member/evidence"
	"tidewater.example/tidewater/sig"
	"tidewater.example/tidewater/trade"
)

func (a *app) draftCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "draft",
		Short: "Read, sign and submit what --prepare has drafted for a key that is offline",
		Example: `  tidewater vote 4f1c9a0be27d5583 yes --prepare vote.json --as server/
  tidewater draft show vote.json                  # on the offline machine
  tidewater draft sign vote.json --as vault/      # likewise
  tidewater draft submit vote.json --as server/`,
	}
	cmd.AddCommand(a.draftShowCommand(), a.draftSignCommand(), a.draftSubmitCommand())
	return cmd
}

func (a *app) draftShowCommand() *cobra.Command {
	return &cobra.Command{
		Use: "show FILE", Short: "Say what a draft does; this needs no network and no profile", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			d, err := audit.ReadFile(args[0], client.ParseDraft)
			if err != nil {
				return err
			}
			return a.printDraft(d, args[0], "")
		},
	}
}

func (a *app) draftSignCommand() *cobra.Command {
	return &cobra.Command{
		Use: "sign FILE", Short: "Add your key's signature to a draft; this needs no network", Args: cobra.ExactArgs(1),
		Long: "Add your governance key's signature to a draft. Read it with 'tidewater draft show' first, on the machine that signs.",
		RunE: func(_ *cobra.Command, args []string) error {
			d, err := audit.ReadFile(args[0], client.ParseDraft)
			if err != nil {
				return err
			}
			signer, key, err := a.signerOf(d)
			if err != nil {
				return err
			}
			genesis, err := governance.ReadGenesis(filepath.Join(signer.Dir, client.GenesisFile))
			if err != nil {
				return err
			}
			if err := d.Sign(genesis.ID(), signer.Name, key, entry.TimeOf(time.Now())); err != nil {
				return err
			}
			return a.keepDraft(d, args[0], "")
		},
	}
}

// signerOf returns the profile that --as names, and its key of the kind that a draft needs.
func (a *app) signerOf(d *client.Draft) (*client.Profile, sig.Signer, error) {
	if d.IsApproval() {
		profile, err := a.loadProfile()
		if err != nil {
			return nil, nil, err
		}
		return profile, profile.WriterKey, nil
	}
	profile, err := a.governingProfile()
	if err != nil {
		return nil, nil, err
	}
	return profile, profile.GovernanceKey, nil
}

func (a *app) draftSubmitCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "submit FILE", Short: "Save a signed draft, from any profile of its member; sending it again is safe", Args: cobra.ExactArgs(1)}
	cmd.Long = cmd.Short + ".\nAny member can submit the addition of a key, for a member that has no writer key left."
	receipt := cmd.Flags().String("receipt", "", "write the receipt to this `file`")
	submit := a.connected(func(ctx context.Context, c *client.Client, args []string) error {
		d, err := audit.ReadFile(args[0], client.ParseDraft)
		if err != nil {
			return err
		}
		saved, err := c.SubmitDraft(ctx, d)
		if err != nil {
			return err
		}
		if err := keepReceipt(*receipt, saved.Receipt); err != nil {
			return err
		}
		does, late, err := describeSubmitted(client.Unshown(ctx), c, d, saved)
		if err != nil {
			return savedBut(saved.Position, "what it does could not be read", err)
		}
		return a.print(map[string]any{"position": saved.Position, "duplicate": saved.Duplicate, "does": does, "late": late}, func(w io.Writer) {
			fmt.Fprintf(w, "Saved at position %d%s:\n", saved.Position, onlyIf(saved.Duplicate, " already, and counted once"))
			writeItems(w, does)
		})
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := evidence.CheckReceiptPath(*receipt, ""); err != nil {
			return err
		}
		err := submit(cmd, args)
		if err == nil || exitStatus(err) == exitWrongCall {
			return err
		}
		return a.failedWrite(cmd, err)
	}
	return cmd
}

// describeSubmitted describes a draft by the entry that is saved, which may have another key's approval. It tells too
// whether that is an event of a late drawing.
func describeSubmitted(ctx context.Context, c *client.Client, d *client.Draft, saved *client.Saved) (does []string, late bool, err error) {
	if !d.IsApproval() {
		does, err = d.Describe()
		return does, false, err
	}
	event, err := client.Entry{Position: saved.Position, Bytes: saved.Receipt().Entry}.Event()
	if err != nil {
		return nil, false, err
	}
	asSaved := *d
	asSaved.Writes = []client.DraftWrite{{Body: event.Write.Body()}}
	if does, err = asSaved.Describe(); err != nil || event.Details.Drawing == "" {
		return does, false, err
	}
	credit, number := event.Details.Document, event.Details.Drawing
	rows, err := c.Get(ctx, client.Read{}, trade.DrawingKey(credit, number))
	if err != nil {
		return nil, false, err
	}
	drawing, err := trade.DecodeDrawing(credit, number, rows.Values[0])
	does[0] += onlyIf(drawing.Late, client.LateNote)
	return does, drawing.Late, err
}

func (a *app) keepDraft(d *client.Draft, path, afterwards string) error {
	mode := os.FileMode(0o644)
	if len(d.Keys) > 0 {
		mode = 0o600
	}
	if err := evidence.WriteAs(path, governance.MarshalFile(d), mode); err != nil {
		return err
	}
	return a.printDraft(d, path, afterwards)
}

func (a *app) printDraft(d *client.Draft, path, afterwards string) error {
	does, err := d.Describe()
	if err != nil {
		return err
	}
	signed := d.Signed()
	return a.print(map[string]any{"file": path, "ledger": d.Ledger, "member": d.Member, "expiry": d.Expiry, "does": does, "signed": signed}, func(w io.Writer) {
		fmt.Fprintf(w, "%s is a draft in the name of %s, for ledger %v:\n", path, d.Member, d.Ledger)
		writeItems(w, does)
		if signed {
			fmt.Fprintf(w, "It is signed. Until %v, save it with:\n\n  tidewater draft submit %s\n", d.Expiry, shellQuote(path))
		} else {
			fmt.Fprintf(w, "It is not signed, and can be used until %v. Where its key is, read it and then run:\n\n  tidewater draft sign %s\n", d.Expiry, shellQuote(path))
		}
		fmt.Fprint(w, onlyIf(d.Key == sig.PublicKey{}, "\nThis profile has no key to connect with. Any other profile can submit the signed draft, also another member's.\n"), afterwards)
	})
}
