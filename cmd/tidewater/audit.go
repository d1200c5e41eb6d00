package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/receipt"
)

type auditResult struct {
	Valid bool `json:"valid"`
	*audit.Report
	Anchored bool `json:"anchored"`
}

func (a *app) auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit FOLDER|URL",
		Short: "Replay an export or packs, and check every signature, rule, tally, root and digest",
		Long: `Replay a ledger with no node, and check every signature, rule, tally, root and digest.
It reads an export, a folder of packs, or the packs in the bucket at https://HOST/BUCKET.

It names the position of the first entry that was changed, dropped, added or reordered, or that
breaks a rule. It builds the ledger's state on disk, in --scratch, and removes it afterwards.
With --resume it keeps that state, and the next audit checks only the entries that are new.

After a gap of lost entries it checks hashes and signatures, and says what it could not check.
A gap is a fault unless the export holds the members' votes for its loss. With those votes the
command exits with 3, since later rules went unchecked. So it does if they are too few by the rules
from before the gap, which may have changed in it. It exits with 0 if --lost names the gap.`,
		Example: "  tidewater audit ledger/ --genesis net/genesis.json --anchor anchor.json",
		Args:    cobra.ExactArgs(1),
	}
	options := audit.Options{Progress: reportProgress("entries"), SnapshotProgress: reportProgress("bytes of the snapshot")}
	genesis := a.genesisFlag(cmd)
	anchor := cmd.Flags().String("anchor", "", "a checkpoint that you have pinned, which the export must hold: an anchor or receipt `file`")
	cmd.Flags().StringVar(&options.Scratch, "scratch", "", "a `folder` with room for the ledger's state (default: the system's temporary folder)")
	cmd.Flags().StringVar(&options.Resume, "resume", "", "a `folder` of your own that keeps the ledger's state, so that the next audit goes on from there")
	lost := cmd.Flags().StringSlice("lost", nil, "a `range` FIRST-LAST whose loss you know the members to have accepted, so that the export may lack it")
	since := cmd.Flags().String("since", "", "for packs: begin at the last snapshot before this `day` or RFC 3339 time, and not at the genesis")
	until := cmd.Flags().String("until", "", "for packs: end at a certificate soon after this `day` or time")
	role := cmd.Flags().Bool("role", false, "for a bucket: use the role of this machine, task or pod, if the AWS_ variables and files give no credentials")
	cmd.MarkFlagsMutuallyExclusive("scratch", "resume")
	cmd.MarkFlagsMutuallyExclusive("since", "resume")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		g, err := genesis()
		if err != nil {
			return err
		}
		var anchored *receipt.Trust
		if options.Anchor, anchored, err = g.readAnchor(*anchor); err != nil {
			return err
		}
		if options.Lost, err = parseRanges(*lost); err != nil {
			return err
		}
		if options.Since, options.Until, err = parsePeriod(*since, *until); err != nil {
			return err
		}
		export, err := openAudited(cmd.Context(), args[0], *role, g, anchored, options)
		if err != nil {
			return a.auditFailure(err)
		}
		if _, err := g.trust.WithAnchor(export.Anchor); err != nil {
			return fmt.Errorf("the export's checkpoint: %w", err)
		}
		report, err := export.Audit(cmd.Context(), g.Genesis, options)
		if err != nil {
			return a.auditFailure(err)
		}
		unexcused := copies.Without(export.Gaps(), options.Lost)
		err = a.print(auditResult{len(unexcused) == 0, report, options.Anchor != nil}, func(w io.Writer) {
			if report.Since != nil && report.Since.Snapshot > 0 {
				fmt.Fprintf(w, "Valid: entries %d to %d of ledger %v follow its rules. The earlier ones were not replayed: the audit began with the state that the nodes certified there.\n",
					report.Since.Snapshot, report.Size-1, g.ID())
			} else if export.IsPacks() {
				fmt.Fprintf(w, "Valid: the first %d entries of ledger %v follow its rules.\n", report.Size, g.ID())
			} else if report.Remainder == nil {
				fmt.Fprintf(w, "Valid: all %d entries of ledger %v follow its rules.\n", report.Size, g.ID())
			} else {
				writeRemainder(w, report.Remainder, g.ID())
			}
			fmt.Fprintf(w, "  root\t%v\n  up to\t%v\n  writes\t%d, under %d signatures\n  root entries\t%d\n  changes of node set\t%d\n",
				report.Root, report.Time, report.Writes, report.Requests, report.RootEntries, report.Transitions)
			if report.Since != nil {
				fmt.Fprintf(w, "  since\t%v, from position %d\n", options.Since, report.Since.Position)
			}
			if report.ResumedAt > 0 {
				fmt.Fprintf(w, "  resumed\tat %d; earlier audits checked the entries before that\n", report.ResumedAt)
			}
			for _, r := range report.Recoveries {
				fmt.Fprintf(w, "  recovery\tat position %d and %v, by the order with fingerprint %s\n  \tsigned by %d of %d members, where %d were needed: %s\n  \tnew voters: %s\n",
					r.Position, r.Time, r.Fingerprint, len(r.Signers), r.Members, r.Needs, strings.Join(r.Signers, ", "), strings.Join(r.Voters, ", "))
			}
			for _, lost := range report.Lost {
				fmt.Fprintf(w, "The members have accepted the loss of %v. This export holds them: give it to a node with 'tidewater node fill'.\n", lost)
			}
			if options.Anchor == nil {
				fmt.Fprintln(w, "No anchor was given, so the export could be cut short, or be one side of a fork. Pin one with 'tidewater anchor'.")
			} else {
				fmt.Fprintf(w, "  anchor\theld, at size %d\n", options.Anchor.Certificate.Size)
			}
		})
		if err == nil && len(unexcused) > 0 {
			return exitError{exitNotNow, fmt.Errorf("no verdict on the rules from position %d on: the members have voted to accept the loss of entries %s. "+
				"To accept it too, add --lost FIRST-LAST for each range", report.Remainder.From, copies.Describe(unexcused))}
		}
		return err
	}
	return cmd
}

// auditFailure tells an invalid ledger from an audit that has no verdict.
func (a *app) auditFailure(err error) error {
	if _, judged := errors.AsType[exitError](err); judged {
		return err
	} else if errors.Is(err, audit.ErrUnfinished) || isUnread(err) {
		return exitError{exitNotNow, err}
	} else if fault, ok := errors.AsType[*audit.Fault](err); ok {
		if errors.Is(err, audit.ErrLossUnproved) {
			err = fmt.Errorf("%w, so the nodes may be hiding a broken rule there. Those votes, or the keys that signed them, may be lost too: "+
				"if the members themselves confirm the loss, add --lost %d-%d", err, fault.First, fault.Last)
		}
		return a.invalid(map[string]any{"valid": false, "position": fault.Position, "first": fault.First, "last": fault.Last, "error": err.Error()}, exitError{exitRefused, err})
	} else if errors.Is(err, fs.ErrNotExist) {
		return exitError{exitRefused, err}
	}
	return err
}

func writeRemainder(w io.Writer, r *audit.Remainder, id entry.ID) {
	fmt.Fprintf(w, "Checked in part: nothing is wrong in what could be checked of ledger %v.\n", id)
	for _, gap := range r.Gaps {
		if gap.Within(r.Voted) {
			fmt.Fprintf(w, "The export lacks %v. It holds the members' votes to accept that loss.\n", gap)
		} else {
			fmt.Fprintf(w, "The export lacks %v. Only --lost says that the members accepted all of that loss.\n", gap)
		}
	}
	fmt.Fprintf(w, "The first %d entries follow the rules. The later ones that it holds are those certified, and their root entries and signatures are right.\n", r.From)
	fmt.Fprintf(w, "Not checked from position %d on: the rules of trade, votes and tallies other than those for a loss, state digests,\n"+
		"whether a key was still live, and the signatures on %d writes whose key is newer or whose request a gap cuts.\n", r.From, r.Unverified)
}
