package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

const receiptCases = "../../receipt/testdata/cases/"

// profileAt returns a profile whose clients have verified an anchor, or nothing if none is named.
func profileAt(t *testing.T, anchorName string) string {
	dir := t.TempDir()
	genesis, err := os.ReadFile(receiptCases + "../genesis.json")
	err = errors.Join(err, os.WriteFile(filepath.Join(dir, client.GenesisFile), genesis, 0o600))
	if anchor, unread := readNamed(receiptCases+anchorName+".anchor.json", receipt.ParseAnchor); anchorName != "" {
		if unread != nil {
			t.Fatal(unread)
		}
		newest := merkle.Prefix{Size: anchor.Certificate.Size, Root: anchor.Certificate.Root}
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, "checkpoint"), protocol.JSON(newest), 0o600),
			os.WriteFile(filepath.Join(dir, "network.json"), protocol.JSON(protocol.DirectoryReply{Links: anchor.Lineage.Links}), 0o600))
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

// verifyAs runs verify on files among the cases, and returns its exit status and all that it says.
func verifyAs(t *testing.T, profile, line string) (status int, said string) {
	out, err := os.Create(filepath.Join(t.TempDir(), "out"))
	if err != nil {
		t.Fatal(err)
	}
	defer func(stdout *os.File) { os.Stdout, _ = stdout, out.Close() }(os.Stdout)
	os.Stdout = out
	root := new(app).root()
	root.SetArgs(append(strings.Fields("verify "+strings.ReplaceAll(line, "./", receiptCases)), "--as", profile))
	if err := root.ExecuteContext(t.Context()); err != nil {
		return exitStatus(err), err.Error()
	}
	printed, err := os.ReadFile(out.Name())
	if err != nil {
		t.Fatal(err)
	}
	return 0, string(printed)
}

func TestVerifyGoesByWhatTheProfileHasVerified(t *testing.T) {
	const latest, unchecked = "all-links-from-anchor", "Not checked against later history"
	for _, test := range []struct {
		name, anchor, line string
		status             int
		says               string
	}{
		{"a forgery, with nothing later at hand", "", "./retired-set-without-anchor.json", 0, unchecked},
		{"a forgery after its set has retired", latest, "./retired-set-without-anchor.json", exitRefused, "was replaced at position"},
		{"a rival of the profile's checkpoint", "other-root-at-anchor", "./other-root-at-anchor.json", exitRefused, "different roots"},
		{"a false past, with its proof", latest, "./rewritten-past.json --proof ./rewritten-past.proof.json", exitWrongCall, "is not shown to extend"},
		{"an older receipt", latest, "./issue.json", 0, unchecked},
		{"an older receipt, in JSON", latest, "./issue.json --json", 0, `"not_checked_against_later_history":true`},
		{"an older receipt, with a proof", latest, "./issue.json --proof ./older-than-anchor.proof.json", 0, "Valid"},
		{"a proof up to nothing that is known", "", "./issue.json --proof ./older-than-anchor.proof.json", exitWrongCall, "needs --anchor"},
		{"the profile's own checkpoint", latest, "./at-anchor.json", 0, unchecked},
	} {
		status, said := verifyAs(t, profileAt(t, test.anchor), test.line)
		if status != test.status || !strings.Contains(said, test.says) || strings.Contains(said, unchecked) != (test.says == unchecked) {
			t.Errorf("%s: status %d, and it says: %s", test.name, status, said)
		}
	}
}
