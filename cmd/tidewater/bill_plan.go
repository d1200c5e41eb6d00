package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/bulk"
)

func (a *app) billPlanCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "plan --from FOLDER --out MANIFEST", Short: "List a folder's bills in a manifest, to read and edit before they are issued"}
	cmd.Long = `Write a manifest of a folder: a CSV file with a line for each bill, which gives its number, file, checksum and parties.
Read it, edit it in a spreadsheet or with a program, and then run 'bill issue --from MANIFEST'. That takes only the files
that still have their checksums. Planning asks no node, and needs no profile.

It lists the folder's DCSA transport documents. With --number-from-name it lists the files that match a pattern:

  tidewater bill plan --from scans --number-from-name '*.pdf' --holder bank1 --consignee bank2 --out manifest.csv

A line that cannot be issued yet says why in its note, and the exit status is then 1.`
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if len(args) > 0 {
			return fmt.Errorf("%q follows no flag: put a pattern in quotes, as in '*.pdf', so that the shell leaves it alone", args[0])
		}
		return nil
	}
	var plan bulk.Plan
	flags := cmd.Flags()
	flags.StringVar(&plan.Folder, "from", "", "the `folder` of the documents")
	flags.StringVar(&plan.Pattern, "number-from-name", "", "list the files that match this `pattern`, such as '*.pdf', and number each by its name, less the extension")
	out := flags.String("out", "", "write the manifest to this new `file`")
	titleFlags(cmd, &plan.Defaults)
	require(cmd, "from", "out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		plan.Progress = reportReading(cmd)
		items, err := plan.Write(*out)
		switch {
		case errors.Is(err, bulk.ErrPattern):
			return wrongCall("--number-from-name %w", err)
		case errors.Is(err, fs.ErrExist):
			return wrongCall("%s is there already, and may hold somebody's edits: name a new file, or remove it", *out)
		case err != nil:
			return unreadableIsWrongCall(withFlagHint(err))
		}
		s := summarizePlan(*out, items)
		if err := a.print(s, s.write); err != nil || len(s.Faults) == 0 {
			return err
		}
		return fmt.Errorf("%d of the %d lines of %s cannot be issued as they are", len(s.Faults), s.Ready+len(s.Faults), *out)
	}
	return cmd
}

// planSummary is what 'bill plan' shows. The bills themselves are in the manifest.
type planSummary struct {
	Manifest string      `json:"manifest"`
	Ready    int         `json:"ready"`
	Blank    int         `json:"blank"` // of those that are ready, how many go to bearer
	Faults   []planFault `json:"faults,omitempty"`
	Skipped  []string    `json:"skipped,omitempty"`
}

type planFault struct {
	File  string `json:"file"`
	Error string `json:"error"`
}

func summarizePlan(manifest string, items []*bulk.Item) *planSummary {
	s := &planSummary{Manifest: manifest}
	for _, item := range items {
		switch {
		case item.Skipped:
			s.Skipped = append(s.Skipped, item.Place)
		case item.Err != nil:
			s.Faults = append(s.Faults, planFault{item.Place, item.Err.Error()})
		default:
			if s.Ready++; item.Bill.Endorsee.IsZero() {
				s.Blank++
			}
		}
	}
	return s
}

func (s *planSummary) write(w io.Writer) {
	for _, name := range s.Skipped {
		fmt.Fprintf(w, "%s\tleft out\n", name)
	}
	for _, fault := range s.Faults {
		fmt.Fprintf(w, "%s\t%s\n", fault.File, fault.Error)
	}
	fmt.Fprintf(w, "Wrote %s: %d ready (%d of them to bearer), %d to mend or delete, %d left out.\n", s.Manifest, s.Ready, s.Blank, len(s.Faults), len(s.Skipped))
	fmt.Fprintf(w, "Read it, and then run: tidewater bill issue --from %s --receipts FOLDER\n", shellQuote(s.Manifest))
}
