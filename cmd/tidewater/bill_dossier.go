package main

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/dossier"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/evidence"
	"tidewater.example/tidewater/receipt"
)

type dossierFlags struct {
	file, proof, from, out, ref string
	certify                     bool
}

func (a *app) billDossierCommand() *cobra.Command {
	var f dossierFlags
	cmd := &cobra.Command{
		Use:   "dossier (--file FILE --proof RECEIPT | --from DOSSIER) --out FILE",
		Short: "Pack a bill's document, its salt and the receipts of its history into one file, which anyone can verify offline",
		Long: "Pack a bill's document, its salt and the receipts of its history into one file, which 'tidewater verify' takes.\n" +
			"Whoever gets the file can read the document. The exit status is 1 if the bill is surrendered or has ended.\n" +
			"A proof that --out holds, and that the new dossier lacks, is kept beside it.",
		Example: "  tidewater bill dossier --file bill.json --proof issue.json --out dossier.json\n  tidewater bill dossier --from dossier.json --ref NONCE --out dossier.json",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.file, "file", "", "the bill's document, as a `file`")
	flags.StringVar(&f.proof, "proof", "", "the `file` with the receipt of its issue, which has the salt")
	flags.StringVar(&f.from, "from", "", "take both from the earlier dossier in this `file`")
	flags.BoolVar(&f.certify, "certify", false, "add a new certification, which proves that the history is whole as of now")
	flags.StringVar(&f.ref, "ref", "", "certify under this reference, such as a nonce that the dossier's reader gave you")
	flags.StringVar(&f.out, "out", "", "the `file` to write")
	require(cmd, "out")
	cmd.MarkFlagsRequiredTogether("file", "proof")
	cmd.MarkFlagsOneRequired("file", "from")
	cmd.MarkFlagsMutuallyExclusive("file", "from")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		parts, err := f.parts()
		if err != nil {
			return err
		}
		if _, err := evidence.ReadReplacedDossier(f.out, parts.Issue.Salt); err != nil {
			return err
		}
		if err := evidence.Try(f.out); err != nil {
			return err
		}
		picked := []string{"ref", parts.Ref}
		return a.writing(cmd, picked, func(c *client.Client) error {
			ctx, cancel := a.bounded(cmd)
			defer cancel()
			d, finding, err := c.Dossier(ctx, parts)
			if err != nil {
				return a.failedWrite(cmd, err, picked...)
			}
			if err := keeper.StoreDossier(f.out, d, joinThrough(ctx, c)); err != nil && parts.Certify {
				return a.failedWrite(cmd, savedBut(d.Certification.Position, "the dossier could not be written", err), picked...)
			} else if err != nil {
				return err
			}
			return a.printPacked(f.out, finding)
		})
	}
	return cmd
}

func (f *dossierFlags) parts() (parts client.DossierParts, err error) {
	if parts.Certify = f.certify || f.ref != ""; parts.Certify {
		parts.Ref = cmp.Or(f.ref, rand.Text())
	}
	if earlier, err := readIfNamed(f.from, dossier.Parse); err != nil {
		return parts, err
	} else if earlier != nil {
		parts.Document, parts.Issue, parts.Key = earlier.Document, earlier.Receipt(earlier.History[0]), earlier.Key
		return parts, nil
	}
	if parts.Document, err = files.ReadAtMost(f.file, document.MaxSize); err != nil {
		return parts, unreadableIsWrongCall(err)
	}
	parts.Issue, err = readNamed(f.proof, receipt.Parse)
	return parts, err
}

// printPacked gives no verdict of good title, which only a reader's own demand can.
func (a *app) printPacked(path string, finding *dossier.Finding) (err error) {
	result := struct {
		File  string `json:"file"`
		Error string `json:"error,omitempty"`
		*dossier.Finding
	}{File: path, Finding: finding}
	if finding.Verdict == dossier.NotLive {
		err = fmt.Errorf("%s is written, but %w", path, finding.Err())
		result.Error = err.Error()
	}
	return cmp.Or(a.print(result, func(w io.Writer) {
		fmt.Fprintf(w, "As of %v, %s.\n", finding.Time, describeFinding(finding))
		writeDossier(w, finding)
		fmt.Fprintf(w, "Wrote %s. Whoever gets it can read the document%s.\n", path, onlyIf(finding.SealedID != "", ", and all that the ledger will ever say of this sealed bill"))
	}), err)
}
