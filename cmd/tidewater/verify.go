package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// verification is what receipts are checked against. All but trust is optional.
type verification struct {
	trust    *receipt.Trust
	anchor   *receipt.Anchor
	newest   entry.Checkpoint // that the profile has verified
	proof    *receipt.Consistency
	export   *audit.Export
	document *document.Document
	salt     []byte // for the document, in place of the receipt's own
	demand   dossier.Demand
	inFolder bool // a certification is then only an entry, like any other
	// voidEvidence is set if a recovery has made the anchor or the export void. Only a receipt that is void too then gets a verdict.
	voidEvidence error
}

var errNoBill = wrongCall("%w: add --bill, since the sender chooses the file", dossier.ErrNoBill)

func (v *verification) lacksBill() bool { return v.demand.Bill == "" && !v.demand.IsZero() }

func (a *app) verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify RECEIPT|DOSSIER|FOLDER",
		Short: "Check a receipt, a dossier, or every receipt under a folder, offline",
		Long: `Check a receipt, a dossier, or every *.json under a folder as a receipt, offline.

A valid receipt proves that its entry is in the ledger. It says nothing of later events.
With --as it is also held to the recovery order, the changes of nodes and the newest checkpoint that
the profile knows.
With --anchor, a receipt that is older than the anchor needs --proof or --ledger, or a fresh copy
from 'tidewater receipt'.

A dossier, or the receipt of 'bill certify', exits 0 only for good title: it is of the bill that
--bill names, that is live and free, and a certification that meets --ref or --max-age shows so.
It exits 3 if it is true but not shown to be up to date, or if the bill is locked, and otherwise 1.`,
		Example: "  tidewater verify r.json --genesis net/genesis.json --file bill.json\n  tidewater verify dossier.json --genesis net/genesis.json --bill shipper1/B-1 --ref NONCE",
		Args:    cobra.ExactArgs(1),
	}
	genesis, flags := a.genesisFlag(cmd), cmd.Flags()
	paths := flags.StringArray("file", nil, "check that the entry commits to this `document`; repeat the flag for more files of a presentation")
	saltFrom := flags.String("salt-from", "", "for the receipt of 'bill certify': take the document's salt from this `file`, the receipt of its issue")
	anchor := flags.String("anchor", "", "a checkpoint that you have pinned: an anchor or receipt `file`")
	proof := flags.String("proof", "", "the `file` from 'tidewater consistency' that joins the receipt to the anchor")
	ledger := flags.String("ledger", "", "check that the export in this `folder` holds the receipt, and the anchor")
	bill := flags.String("bill", "", "demand a dossier or certification of the bill with this `id`")
	ref := flags.String("ref", "", "demand a certification under this reference, a `nonce` that you have made up for this one check")
	maxAge := flags.Duration("max-age", 0, "demand that the entry, or a dossier's certification, is no older than this by your clock")
	extract := flags.String("extract", "", "write a live dossier's document to this new `file`, or a copy of a receipt that opens only what --file names")
	cmd.MarkFlagsMutuallyExclusive("proof", "ledger")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		info, err := os.Stat(args[0])
		switch {
		case err != nil:
			return wrongCall("%w", err)
		case *saltFrom != "" && len(*paths) == 0:
			return wrongCall("--salt-from needs --file")
		case info.IsDir() && (len(*paths) > 0 || *proof+*bill != ""):
			return wrongCall("--file, --proof and --bill go with one file, not a folder")
		case *ref != "" && *bill == "":
			return errNoBill
		case flags.Changed("max-age") && *maxAge <= 0:
			return wrongCall("--max-age must be above 0, such as 5m")
		}
		g, err := genesis()
		if err != nil {
			return err
		}
		newest, err := a.learnFromProfile(g)
		if err != nil {
			return err
		}
		v, err := newVerification(g, *anchor, *ledger)
		if err != nil {
			return err
		}
		if v.proof, err = readIfNamed(*proof, receipt.ParseConsistency); err != nil {
			return noVerdict(err)
		}
		if v.newest = newest; v.proof != nil && *anchor == "" && v.proof.New != newest.Size {
			return wrongCall("--proof needs --anchor, unless it ends at the newest checkpoint of the profile that --as names")
		}
		if *bill != "" {
			if v.demand.Bill, err = trade.NormalizeID(*bill); err != nil {
				return wrongCall("--bill: %w", err)
			}
		}
		if v.document, err = readTogether(*paths, document.ReadToCheck); err != nil {
			return err
		}
		if issue, err := readIfNamed(*saltFrom, receipt.Parse); err != nil {
			return wrongCall("--salt-from: %w", err)
		} else if issue != nil {
			if v.salt = issue.Salt; len(v.salt) == 0 {
				return wrongCall("%s holds no salt: use the receipt that the bill's issuer got", *saltFrom)
			}
		}
		v.demand.Freshness = dossier.Freshness{Ref: *ref, MaxAge: *maxAge, Now: entry.TimeOf(time.Now())}
		if v.inFolder = info.IsDir(); v.inFolder && *extract == "" {
			return a.verifyFolder(cmd, v, args[0])
		}
		return a.verifyFile(v, args[0], *extract)
	}
	return cmd
}

// verifyFile reads a receipt or a dossier once, since it may be a pipe.
func (a *app) verifyFile(v *verification, path, extract string) error {
	var r *receipt.Receipt
	content, err := files.ReadAtMost(path, dossier.MaxFileSize)
	v.demand.Now = entry.TimeOf(time.Now()) // a pipe may have been slow
	switch err = unreadableIsWrongCall(err); {
	case exitStatus(err) == exitWrongCall:
		return err
	case err != nil:
	case dossier.Is(content):
		return a.verifyDossier(v, path, content, extract)
	default:
		if r, err = receipt.Parse(content); err != nil {
			err = fmt.Errorf("%s: %w", path, err)
		} else if extract != "" && (v.document == nil || document.FilesIn(r.Salt) < 2) {
			return wrongCall("%s is a receipt, and only a dossier holds a document to --extract; a presentation's receipt for several files takes it with --file", path)
		}
	}
	result := v.verdict(path, r, err)
	if result.unjudged != nil {
		return result.unjudged
	}
	if !result.Valid && result.Verdict != "" {
		return cmp.Or(a.print(result, result.write), titleError(path, result.Judgement))
	}
	if !result.Valid {
		return a.invalid(result, errors.New(result.Error))
	}
	if extract != "" {
		r.Salt = v.document.OwnSalt(r.Salt)
		if err := extractDocument(extract, r.Marshal()); err != nil {
			return err
		}
	}
	return a.print(result, result.write)
}

func newVerification(genesis *trusted, anchorPath, ledger string) (*verification, error) {
	v, err := readAnchorAndExport(genesis, anchorPath, ledger)
	if errors.Is(err, receipt.ErrVoid) {
		return &verification{trust: genesis.trust, voidEvidence: noVerdict(err)}, nil
	}
	return v, err
}

func readAnchorAndExport(genesis *trusted, anchorPath, ledger string) (v *verification, err error) {
	v = new(verification)
	if v.anchor, v.trust, err = genesis.readAnchor(anchorPath); err != nil {
		return nil, err
	}
	if ledger == "" {
		return v, nil
	}
	if v.export, err = audit.OpenUnder(ledger, genesis.trust); err != nil {
		return nil, unopenedExport(err)
	}
	if _, err := genesis.trust.WithAnchor(v.export.Anchor); errors.Is(err, receipt.ErrVoid) {
		return nil, wrongCall("no verdict: keep %s as evidence, and export into a new folder, since it ends past the base of a recovery: %w", ledger, err)
	}
	if v.anchor != nil {
		if err := v.export.Admits(v.anchor); err != nil {
			return nil, fmt.Errorf("the anchor: %w", fromExport(err))
		}
	}
	v.trust, err = v.trust.WithAnchor(v.export.Anchor)
	return v, noVerdict(err)
}

// historyAt returns what the export, or a later anchor and its proof, show of the present history at a certificate's size.
func (v *verification) historyAt(c *entry.Certificate) receipt.History {
	return func(size uint64) (merkle.Hash, error) {
		switch {
		case v.export != nil && size <= v.export.Size():
			return merkle.Root(v.export, size)
		case v.anchor != nil && size <= v.anchor.Certificate.Size && size == c.Size:
			return c.Root, v.anchor.Admits(c.Checkpoint, v.proof)
		}
		return merkle.Hash{}, audit.ErrNotHeld
	}
}

func (v *verification) check(r *receipt.Receipt) (*receipt.Proved, error) {
	proved, err := v.trust.VerifyIn(r, v.historyAt(r.Certificate))
	switch {
	case v.voidEvidence != nil && !errors.Is(err, receipt.ErrVoid):
		return nil, v.voidEvidence
	case errors.Is(err, receipt.ErrNeedsAnchor):
		err = fmt.Errorf("%w: add --ledger, or --anchor from 'tidewater anchor'", err)
	case errors.Is(err, receipt.ErrNeedsOrder):
		err = fmt.Errorf("%w; then add --order and --fingerprint, or --as with a profile in which the order is installed", err)
	case err != nil, proved.KeptByOrder:
	case v.export != nil:
		// The export holds the anchor too, so the two are consistent.
		if err = v.export.Holds(proved.Checkpoint); err == nil {
			_, err = v.export.Receipt(r.Position)
		}
		if err == nil && proved.Member != "" && proved.Key == nil {
			if key, keyErr := v.export.Key(r.Position); keyErr == nil {
				proved.Key = &key
			} else if !errors.Is(keyErr, audit.ErrNotHeld) { // a gap may cut the request, and the key is only a detail
				err = keyErr
			}
		}
		err = fromExport(err)
	case v.anchor != nil:
		if err = unjoined(v.anchor.Admits(proved.Checkpoint, v.proof)); errors.Is(err, receipt.ErrNeedsProof) {
			err = wrongCall("%w: add --ledger, or --proof from 'tidewater consistency'", err)
		}
	}
	if err == nil && v.joinsProfile(proved) {
		if err = unjoined(receipt.CheckConsistent(proved.Checkpoint, v.newest, v.proof)); err != nil {
			err = fmt.Errorf("against the profile's newest checkpoint: %w", err)
		}
	}
	return proved, err
}

// holdToDemand returns a finding if the receipt is judged as evidence of a title.
func (v *verification) holdToDemand(p *receipt.Proved) (*dossier.Finding, error) {
	switch certifies := dossier.Certifies(p); {
	case certifies && v.lacksBill():
		return nil, errNoBill
	case certifies && !v.inFolder, v.demand.Bill != "":
		return dossier.VerifyCertification(p, v.demand)
	}
	return nil, v.demand.Check(p)
}

func (v *verification) verdict(path string, r *receipt.Receipt, readErr error) verdict {
	if isUnread(readErr) || errors.Is(readErr, receipt.ErrOtherKind) {
		return verdict{File: path, Error: readErr.Error(), unjudged: readErr}
	}
	if readErr != nil {
		return verdict{File: path, Error: readErr.Error()}
	}
	proved, err := v.check(r)
	var matched *document.Document
	salt := r.Salt
	if v.salt != nil {
		salt = v.salt
	}
	if err == nil && v.document != nil {
		if matched, err = v.document.Match(proved.Write, salt); errors.Is(err, document.ErrSaltInIssue) {
			err = fmt.Errorf("%w: name that with --salt-from", err)
		} else if errors.Is(err, document.ErrWrapped) {
			err = nil // It gets a verdict below.
		}
	}
	var title *dossier.Finding
	if err == nil {
		title, err = v.holdToDemand(proved)
	}
	switch {
	case title != nil, err == nil:
		result := v.verdictOnProved(path, proved, matched, title)
		if count := document.FilesIn(salt); matched != nil && count > 1 {
			result.Files, result.FilesMatched = count, len(matched.Files())
		}
		return result
	case exitStatus(err) == exitRefused:
		return verdict{File: path, Void: errors.Is(err, receipt.ErrVoid), Error: notValid(path, err).Error()}
	case errors.Is(err, document.ErrNotCompared):
		err = fmt.Errorf("%s is a true receipt, but %w", path, err)
	default:
		err = notValid(path, err)
	}
	return verdict{File: path, Error: err.Error(), unjudged: err}
}
