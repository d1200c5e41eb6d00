package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/receipt"
)

// This file reads and writes receipts, anchors and proofs for every command, so that none loses one.

// genesisFlag adds --genesis, and returns what reads it. A profile's own copy is the default.
func (a *app) genesisFlag(cmd *cobra.Command) func() (*governance.Genesis, error) {
	path := cmd.Flags().String("genesis", "", "the ledger's genesis `file`, from a source that you trust (default: the copy in --as)")
	return func() (*governance.Genesis, error) {
		if *path == "" && a.as == "" {
			return nil, wrongCall("say which ledger you trust with --genesis FILE")
		}
		genesis, err := governance.ReadGenesis(cmp.Or(*path, filepath.Join(a.as, client.GenesisFile)))
		return genesis, unreadableIsWrongCall(err)
	}
}

// unreadableIsWrongCall keeps a mistyped path from looking like a forgery or a refusal to a script.
func unreadableIsWrongCall(err error) error {
	if _, ok := errors.AsType[*fs.PathError](err); ok {
		return wrongCall("%w", err)
	}
	return err
}

// readIfNamed is readNamed for an optional flag.
func readIfNamed[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	if path == "" {
		return nil, nil
	}
	return readNamed(path, parse)
}

// readNamed reads the receipt, anchor or proof that the user has named, which may be a pipe.
func readNamed[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	content, err := files.ReadAtMost(path, receipt.MaxFileSize)
	if err != nil {
		return nil, unreadableIsWrongCall(err)
	}
	parsed, err := parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// checkReceiptPath finds, before anything is saved, the usual reasons why a receipt cannot be written.
func checkReceiptPath(path, input string) error {
	if path == "" {
		return nil
	}
	if folder, err := os.Stat(filepath.Dir(path)); err != nil || !folder.IsDir() {
		return wrongCall("the receipt cannot go in %s, which is not a folder", filepath.Dir(path))
	}
	existing, err := os.Stat(path)
	if err != nil {
		return nil
	}
	if in, err := os.Stat(input); !existing.Mode().IsRegular() || err == nil && os.SameFile(existing, in) {
		return wrongCall("the receipt would replace %s, which is the document or not a plain file", path)
	}
	return nil
}

// keepReceipt stores the receipt of a write that has just been saved, unless path is empty.
func keepReceipt(path string, build func() *receipt.Receipt) error {
	if path == "" {
		return nil
	}
	r := build()
	if err := files.Replace(path, r.Marshal(), 0o600); err != nil {
		return savedBut(r.Position, receiptNotWritten, err)
	}
	return nil
}

const receiptNotWritten = "its receipt could not be written"

// spareOtherFile is for a receipt whose name the command has picked, in a folder that may hold documents too.
// An empty file is what a crash leaves of a receipt.
func spareOtherFile(path string) error {
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		if _, err := audit.ReadFile(path, receipt.Parse); err != nil {
			return wrongCall("%s is not a receipt, and would be lost: move it, or name another folder", path)
		}
	}
	return nil
}

// storeReceipt never loses a salt, which no node could give back.
func storeReceipt(path string, r *receipt.Receipt) error {
	if old, err := audit.ReadFile(path, receipt.Parse); err == nil && len(old.Salt) > 0 {
		if !bytes.Equal(old.Entry, r.Entry) {
			return wrongCall("%s holds the salt of the document at position %d: name another file", path, old.Position)
		}
		salted := *r
		salted.Salt = old.Salt
		r = &salted
	}
	return files.Replace(path, r.Marshal(), 0o600)
}

// spareReceipt refuses an output path that holds a receipt, whose salt may be the only copy.
func spareReceipt(path string) error {
	if _, err := audit.ReadFile(path, receipt.Parse); err == nil {
		return wrongCall("%s holds a receipt, which would be lost: name another file", path)
	}
	return nil
}

// keepFork saves the evidence in dir if err is a fork, and adds where it is.
func keepFork(dir string, err error) error {
	fork, ok := errors.AsType[*audit.Fork](err)
	if !ok {
		return err
	}
	first, second, saveErr := fork.Save(dir)
	if saveErr != nil {
		return fmt.Errorf("%w; the proof could not be saved: %w", err, saveErr)
	}
	return fmt.Errorf("%w\nAnyone can check this offline: tidewater consistency %s %s --genesis genesis.json", err, shellQuote(first), shellQuote(second))
}
