package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/receipt"
)

// This file writes receipts for every command. No node can give a receipt's salt back, so none is ever written over.

const receiptNotWritten = "its receipt could not be written"

// readReplaced reads the receipt, anchor or proof that a command is about to replace, and returns nil if the file is
// missing or empty. It refuses any other file, which may be a document, or a receipt that was spoilt on its way.
func readReplaced[T any](path, kind string, parse func([]byte) (*T, error)) (*T, error) {
	if path == "" {
		return nil, nil
	}
	if folder, err := os.Stat(filepath.Dir(path)); err != nil || !folder.IsDir() {
		return nil, wrongCall("%s cannot go in %s, which is not a folder", kind, filepath.Dir(path))
	}
	if err := files.CheckReplaceable(path); err != nil {
		return nil, err
	}
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil, nil
	}
	old, err := audit.ReadFile(path, parse)
	if err != nil && !isUnread(err) {
		return nil, wrongCall("this would replace %s, which is not %s and would be lost: move it, or name another place (%w)", path, kind, err)
	}
	return old, err
}

// writeOutput replaces a file that is not meant for a receipt, unless it is the home of a salt.
func writeOutput(path string, content []byte) error {
	if old, err := audit.ReadFile(path, receipt.Parse); err == nil && len(old.Salt) > 0 {
		if same, err := receipt.Parse(content); err != nil || !bytes.Equal(same.Salt, old.Salt) {
			return wrongCall("%s is a receipt, and its salt would be lost: name another file", path)
		}
	}
	return files.Replace(path, content, 0o644)
}

// checkReceiptPath finds, before anything is saved, the usual reasons why a receipt cannot be written.
func checkReceiptPath(path, input string) error {
	existing, err := os.Stat(path)
	if in, inErr := os.Stat(input); err == nil && inErr == nil && os.SameFile(existing, in) {
		return wrongCall("the receipt would replace %s, which is the document", path)
	}
	_, err = readReplaced(path, "a receipt", receipt.Parse)
	return err
}

// keepReceipt stores the receipt of a write that has just been saved, unless path is empty.
func keepReceipt(path string, build func() *receipt.Receipt) error {
	if path == "" {
		return nil
	}
	r := build()
	if err := displaceReceipt(path, r); err != nil {
		return savedBut(r.Position, receiptNotWritten, err)
	}
	return nil
}

// displaceReceipt is storeReceipt, but puts another entry's salted receipt aside.
func displaceReceipt(path string, r *receipt.Receipt) error {
	return replaceReceipt(path, r, func(old *receipt.Receipt) error {
		if err := storeReceipt(aside(path, old), old); err != nil {
			return err
		}
		progress("%s held the salt of another document. That receipt is kept as %s.", path, aside(path, old))
		return nil
	})
}

// aside is where a receipt goes if its path is wanted for another.
func aside(path string, r *receipt.Receipt) string {
	return fmt.Sprintf("%s.at-%d.json", strings.TrimSuffix(path, ".json"), r.Position)
}

var errOtherSalt = errors.New("holds the salt of another document")

// storeReceipt stores or renews a receipt, and refuses a path that holds another entry's salt.
func storeReceipt(path string, r *receipt.Receipt) error {
	return replaceReceipt(path, r, func(old *receipt.Receipt) error {
		return wrongCall("%s %w, at position %d: name another file", path, errOtherSalt, old.Position)
	})
}

// contradicts tells whether an old receipt proves, with a sound one, that their ledger has forked.
func contradicts(old, r *receipt.Receipt) bool {
	if old.Position != r.Position || bytes.Equal(old.Entry, r.Entry) {
		return false
	}
	_, err := receipt.Verify(old, r.Lineage.ID())
	return err == nil
}

// replaceReceipt keeps the salt of the same entry's receipt, and any proof of a fork. It replaces another salt only once release has succeeded.
func replaceReceipt(path string, r *receipt.Receipt, release func(old *receipt.Receipt) error) error {
	old, err := readReplaced(path, "a receipt", receipt.Parse)
	switch {
	case old != nil && contradicts(old, r):
		return errors.Join(fmt.Errorf("%w: %s proves another entry at position %d, and stays as it is; the new receipt goes to %s",
			receipt.ErrFork, path, r.Position, aside(path, r)), storeReceipt(aside(path, r), r))
	case old == nil || len(old.Salt) == 0:
	case !bytes.Equal(old.Entry, r.Entry):
		err = release(old)
	case len(r.Salt) == 0:
		salted := *r
		salted.Salt = old.Salt
		r = &salted
	}
	if err != nil {
		return err
	}
	return files.Replace(path, r.Marshal(), 0o600)
}
