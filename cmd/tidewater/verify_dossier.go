package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/receipt"
)

// dossierVerdict is what verify says of a dossier.
type dossierVerdict struct {
	File  string `json:"file"`
	Valid bool   `json:"valid"`          // it shows good title
	Void  bool   `json:"void,omitempty"` // as in a verdict
	Error string `json:"error,omitempty"`
	*dossier.Finding
	Anchored bool `json:"anchored"`
	doubts
}

func (a *app) verifyDossier(v *verification, path string, content []byte, extract string) error {
	if v.document != nil && v.document.Parts != nil {
		return wrongCall("--file is given twice, and a dossier has only one document")
	}
	if v.proof != nil || v.salt != nil {
		return wrongCall("a dossier has its own salt and many checkpoints, so it takes neither --salt-from nor --proof")
	}
	if v.lacksBill() {
		return errNoBill
	}
	result := dossierVerdict{File: path, Anchored: v.anchor != nil}
	d, err := dossier.Parse(content)
	if err == nil {
		if longer, err := v.trust.WithAnchor(d.Receipt(d.History[0]).Anchor()); err == nil { // else the first receipt's check says why
			v.trust = longer // so that the lineage is checked once, and not for each receipt
		}
		result.Finding, err = d.Verify(func(r *receipt.Receipt) (*receipt.Proved, error) {
			proved, err := v.check(r)
			if err == nil {
				result.add(v.doubtsOf(proved))
			}
			return proved, err
		}, v.demand)
	}
	if result.Finding != nil && v.document != nil && v.document.Checksum != result.Checksum {
		if inside := v.document.Transport; inside != nil && inside.Checksum == result.Checksum {
			result.Judgement = result.OfWrapper()
		} else {
			result.Finding, err = nil, errors.New("the document in it is not the one that --file names")
		}
	}
	switch {
	case result.Finding != nil:
		if err = titleError(path, result.Judgement); err == nil || exitStatus(err) == exitNotNow {
			if err := extractDocument(extract, d.Document); err != nil {
				return err
			}
		}
	case errors.Is(err, receipt.ErrNeedsProof):
		return wrongCall("no verdict on %s, which is older than the anchor: add --ledger, or ask for a new dossier", path)
	case exitStatus(err) != exitRefused:
		return fmt.Errorf("no verdict on %s: %w", path, err)
	default:
		err = fmt.Errorf("%s is not valid: %w", path, err)
	}
	if result.Valid = err == nil; !result.Valid {
		result.Void, result.Error = errors.Is(err, receipt.ErrVoid), err.Error()
	}
	if result.Finding == nil {
		return a.invalid(result, err)
	}
	return cmp.Or(a.print(result, result.write), err)
}

func extractDocument(path string, content []byte) error {
	if path == "" {
		return nil
	}
	if err := files.CheckReplaceable(path); err != nil {
		return err
	}
	if old, err := files.ReadAtMost(path, document.MaxSize); !errors.Is(err, fs.ErrNotExist) && !bytes.Equal(old, content) {
		return wrongCall("the evidence is true, but %s is another file, and would be lost: give --extract a new name", path)
	}
	return files.Replace(path, content, 0o600)
}

func (v dossierVerdict) write(w io.Writer) {
	writeHeadline(w, v.Finding)
	if writeDossier(w, v.Finding); v.Inside {
		fmt.Fprintln(w, "The bill is the transport document inside the file that --file names. The rest of that file is not proved.")
	}
	writeCautions(w, v.Finding)
	v.writeDoubts(w, v.Anchored)
}

func writeDossier(w io.Writer, f *dossier.Finding) {
	fmt.Fprintf(w, "  ledger\t%v\n  checksum\t%v\n", f.Ledger, f.Checksum)
	if len(f.Replaces) > 0 {
		fmt.Fprintf(w, "  replaces\t%s\n", strings.Join(f.Replaces, ", "))
	}
	if len(f.ReplacedBy) > 0 {
		fmt.Fprintf(w, "  replaced by\t%s\n", strings.Join(f.ReplacedBy, ", "))
	}
	if f.Certified {
		fmt.Fprintf(w, "  certified\tat %v, position %d, under the reference %q\n", f.Time, f.Position, f.Ref)
	}
	fmt.Fprintln(w, "\nTIME\tPOSITION\tBY\tTHEN HELD BY\tEVENT")
	for _, e := range f.History {
		fmt.Fprintf(w, "%v\t%d\t%s\t%v\t%s\n", e.Time, e.Position, e.Member, e.Holder, e.Description)
	}
	fmt.Fprintln(w)
}
