package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// dossierVerdict is what verify says of a dossier.
type dossierVerdict struct {
	File  string `json:"file"`
	Valid bool   `json:"valid"`
	Void  bool   `json:"void,omitempty"` // as in a verdict
	Error string `json:"error,omitempty"`
	*dossier.Finding
	Anchored bool `json:"anchored"`
}

func (a *app) verifyDossier(v *verification, path string, content []byte, extract string) error {
	if v.proof != nil || v.salt != nil {
		return wrongCall("a dossier has its own salt and many checkpoints, so it takes neither --salt-from nor --proof")
	}
	result := dossierVerdict{File: path, Anchored: v.anchor != nil}
	d, err := dossier.Parse(content)
	if err == nil {
		if longer, err := v.trust.WithAnchor(d.Receipt(d.History[0]).Anchor()); err == nil { // else the first receipt's check says why
			v.trust = longer // so that the lineage is checked once, and not for each receipt
		}
		result.Finding, err = d.Verify(v.check, v.fresh)
	}
	if err == nil && v.document != nil && v.document.Checksum != result.Checksum {
		result.Finding, err = nil, errors.New("the document in it is not the one that --file names")
	}
	if result.Finding != nil && v.bill != "" && v.bill != result.Bill {
		err = fmt.Errorf("it is of bill %s, and you have asked about %s", result.Bill, v.bill)
		result.Finding = nil
	}
	switch {
	case err == nil:
		result.Valid, err = true, extractDocument(extract, d.Document)
		if err != nil {
			return err
		}
	case errors.Is(err, receipt.ErrNeedsProof):
		return wrongCall("no verdict on %s, which is older than the anchor: add --ledger, or ask for a new dossier", path)
	case exitStatus(err) != exitRefused:
		return fmt.Errorf("no verdict on %s: %w", path, err)
	default:
		err = fmt.Errorf("%s is not valid: %w", path, err)
		result.Void, result.Error = errors.Is(err, receipt.ErrVoid), err.Error()
	}
	return cmp.Or(a.print(result, func(w io.Writer) {
		if result.write(w); result.Valid && !result.Anchored {
			fmt.Fprintln(w, noAnchorWarning)
		}
	}), err)
}

func extractDocument(path string, content []byte) error {
	if path == "" {
		return nil
	}
	if err := files.CheckReplaceable(path); err != nil {
		return err
	}
	if old, err := files.ReadAtMost(path, document.MaxSize); !errors.Is(err, fs.ErrNotExist) && !bytes.Equal(old, content) {
		return wrongCall("the dossier is valid, but %s is another file, and would be lost: give --extract a new name", path)
	}
	return files.Replace(path, content, 0o600)
}

func (v dossierVerdict) write(w io.Writer) {
	switch {
	case v.Finding == nil:
		return
	case v.State.Ended():
		fmt.Fprintf(w, "Not valid: this document was issued as bill %s, but it is %v.\n", v.Bill, v.State)
	case !v.Valid:
		fmt.Fprintf(w, "Not valid: this dossier of bill %s is not as fresh as you demand.\n", v.Bill)
	case v.Certified:
		fmt.Fprintf(w, "Valid: at %v this was the live document of bill %s, and %v held it.\n", v.Time, v.Bill, v.Holder)
	default:
		fmt.Fprintf(w, "Valid, but not certified: this document was issued as bill %s, and %v held it at %v.\n", v.Bill, v.Holder, v.Time)
	}
	if v.Valid {
		fmt.Fprintf(w, "  then\t%s%s\n", v.Summary(v.Bill), onlyIf(v.Offer.HasLapsed(v.Time), ", which offer had lapsed"))
	}
	fmt.Fprintf(w, "  ledger\t%v\n  checksum\t%v\n", v.Ledger, v.Checksum)
	if v.Certified {
		fmt.Fprintf(w, "  certified\tat %v, position %d, under the reference %q\n", v.Time, v.Position, v.Ref)
	}
	fmt.Fprintln(w, "\nTIME\tPOSITION\tBY\tTHEN HELD BY\tEVENT")
	for _, e := range v.History {
		fmt.Fprintf(w, "%v\t%d\t%s\t%v\t%s\n", e.Time, e.Position, e.Member, e.Holder, e.Description)
	}
	if fmt.Fprintln(w); v.Valid && v.State != trade.Active {
		fmt.Fprintln(w, "The bill had been surrendered, and waited for its carrier's answer.")
	}
	if v.Valid && !v.Certified {
		fmt.Fprintln(w, "Later events may have been left out, so the bill may have moved on or be void. To know, demand a certification with --ref or --max-age.")
	}
}
