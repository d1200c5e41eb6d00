package main

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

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
}

type unjudged struct {
	File  string `json:"file"`
	Error string `json:"error"`
}

func (a *app) verifyFolder(cmd *cobra.Command, v *verification, dir string) error {
	paths, err := jsonFilesUnder(dir, map[string]bool{})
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
		if !result.Anchored {
			fmt.Fprintln(w, noAnchorWarning)
		}
	})
	if err == nil && !result.Valid {
		err = fmt.Errorf("%d of %d receipts are not valid", len(result.Invalid), result.Checked)
	}
	return err
}

// jsonFilesUnder follows links, and goes into each folder once. A link that leads nowhere is an error, since it may
// stand for a folder of receipts.
func jsonFilesUnder(dir string, seen map[string]bool) (paths []string, err error) {
	place, err := filepath.Abs(dir)
	if err == nil {
		place, err = filepath.EvalSymlinks(place)
	}
	if err != nil || seen[place] {
		return nil, err
	}
	seen[place] = true
	all, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, file := range all {
		path, isDir := filepath.Join(dir, file.Name()), file.IsDir()
		if file.Type() == fs.ModeSymlink {
			target, err := os.Stat(path)
			if err != nil {
				return nil, err
			}
			isDir = target.IsDir()
		}
		if isDir {
			more, err := jsonFilesUnder(path, seen)
			if err != nil {
				return nil, err
			}
			paths = append(paths, more...)
		} else if strings.EqualFold(filepath.Ext(path), ".json") && !isAppleDouble(path) {
			paths = append(paths, path)
		}
	}
	return paths, nil
}

// isAppleDouble tells whether a file is the ._NAME in which macOS keeps another's attributes on a foreign volume.
// The name is not enough, since a bill's number may begin so.
func isAppleDouble(path string) bool {
	if !strings.HasPrefix(filepath.Base(path), "._") {
		return false
	}
	is, err := audit.ReadFile(path, func(content []byte) (*bool, error) {
		return new(bytes.HasPrefix(content, []byte("\x00\x05\x16\x07"))), nil // RFC 1740
	})
	return err == nil && *is
}
