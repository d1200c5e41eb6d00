package audit

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sig"
)

// checkNote checks the two files that other tools read. They are replaced after the anchor, so an export that is at
// work, or was interrupted, leaves them at an earlier checkpoint of the same history, or missing if it was the first.
func (e *Export) checkNote() error {
	err := e.checkOwnNote()
	if err == nil {
		return nil
	}
	if now, openErr := OpenUnder(e.tiles.dir, e.Trust); openErr == nil && now.Size() > e.Size() {
		return now.checkNote()
	}
	if _, markErr := os.Stat(filepath.Join(e.tiles.dir, unfinishedFile)); markErr == nil && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (e *Export) checkOwnNote() error {
	mismatch := func(name string) error {
		return fmt.Errorf("the export's %s file does not match its %s: export again", name, AnchorFile)
	}
	note, err := readFile(filepath.Join(e.tiles.dir, checkpointFile), receipt.MaxFileSize)
	if err != nil {
		return err
	}
	c := parseNote(note)
	if again, err := e.Trust.Note(c); err != nil || !bytes.Equal(again, note) {
		return mismatch(checkpointFile)
	}
	if c.Checkpoint != e.Anchor.Certificate.Checkpoint && e.Holds(c.Checkpoint) != nil {
		return mismatch(checkpointFile)
	}
	keys, err := readFile(filepath.Join(e.tiles.dir, verifiersFile), receipt.MaxFileSize)
	if err != nil {
		return err
	}
	for ; c.Set <= e.Anchor.Certificate.Set; c.Set++ {
		for _, c.Joint = range []bool{false, true} {
			if bytes.Equal(keys, verifiers(e.Trust, c)) {
				return nil
			}
		}
	}
	return mismatch(verifiersFile)
}

// parseNote reads what it can of a certificate that Trust.Note has written. It checks nothing: the caller writes it
// again, and compares.
func parseNote(note []byte) *entry.Certificate {
	text, signatures, _ := strings.Cut(string(note), "\n\n")
	c := new(entry.Certificate)
	var origin, root string
	var next uint64
	read, _ := fmt.Sscanf(text, "%s\n%d\n%s\nsets %d %d", &origin, &c.Size, &root, &c.Set, &next)
	hash, _ := base64.StdEncoding.DecodeString(root)
	copy(c.Root[:], hash)
	c.Joint = read == 5
	for line := range strings.Lines(signatures) {
		if words := strings.Fields(line); len(words) == 3 {
			const keyIDSize = 4
			if signed, _ := base64.StdEncoding.DecodeString(words[2]); len(signed) == keyIDSize+len(sig.Signature{}) {
				c.Signers = append(c.Signers, entry.Signer{Node: words[1], Signature: sig.Signature(signed[keyIDSize:])})
			}
		}
	}
	return c
}

// anchorFromNote makes an export's anchor again from its checkpoint file, and a lineage that reaches as far.
func anchorFromNote(dir string, trust *receipt.Trust) (*receipt.Anchor, error) {
	note, err := readFile(filepath.Join(dir, checkpointFile), receipt.MaxFileSize)
	if err != nil {
		return nil, err
	}
	c := parseNote(note)
	return &receipt.Anchor{Certificate: c, Lineage: trust.Lineage()}, trust.CheckCertificate(c)
}
