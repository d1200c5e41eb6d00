package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/receipt"
)

type folderVerdict struct {
	Valid    bool       `json:"valid"`
	Checked  int        `json:"checked"`
	Anchored bool       `json:"anchored"`
	Invalid  []verdict  `json:"invalid"`
	Unjudged []unjudged `json:"no_verdict,omitempty"`
	doubts
}

type unjudged struct {
	File  string `json:"file"`
	Error string `json:"error"`
}

func (a *app) verifyFolder(cmd *cobra.Command, v *verification, dir string) error {
	paths, err := audit.JSONFilesUnder(dir)
	if err != nil {
		return fmt.Errorf("reading %s: %w", dir, err)
	} else if len(paths) == 0 {
		return wrongCall("there is no *.json file under %s", dir)
	}
	result, report := folderVerdict{Anchored: v.anchor != nil, Invalid: []verdict{}}, reportProgress("receipts")
	judge := func(path string) verdict {
		r, err := audit.ReadFile(path, receipt.Parse) // plain files only, since a pipe among them would never end
		return v.verdict(path, r, err)
	}
	var firstUnjudged error
	for one := range audit.InParallel(paths, judge) {
		if one.unjudged != nil {
			result.Unjudged, firstUnjudged = append(result.Unjudged, unjudged{one.File, one.Error}), cmp.Or(firstUnjudged, one.unjudged)
		} else if !one.Valid {
			result.Invalid = append(result.Invalid, one)
		} else {
			result.add(one.doubts)
		}
		result.Checked++
		if report(uint64(result.Checked), uint64(len(paths))); cmd.Context().Err() != nil {
			return cmd.Context().Err()
		}
	}
	if len(result.Invalid) == 0 && firstUnjudged != nil {
		return fmt.Errorf("%d of %d receipts have no verdict, and the others are valid; %w", len(result.Unjudged), result.Checked, firstUnjudged)
	}
	result.Valid = len(result.Invalid) == 0
	err = a.print(result, func(w io.Writer) {
		for _, one := range result.Invalid {
			fmt.Fprintln(w, one.Error)
		}
		for _, one := range result.Unjudged {
			fmt.Fprintln(w, one.Error)
		}
		fmt.Fprintf(w, "%d of %d receipts are valid.\n", result.Checked-len(result.Invalid)-len(result.Unjudged), result.Checked)
		result.writeDoubts(w, result.Anchored)
	})
	if err == nil && !result.Valid {
		err = fmt.Errorf("%d of %d receipts are not valid", len(result.Invalid), result.Checked)
	}
	return err
}
