package main

import (
	"errors"

	"tidewater.example/tidewater/bulk"
	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/member/evidence"
)

const onlyCommitment = "; only a commitment to the `file` leaves this machine"

// fileFlag adds --file, for the document to which the event commits.
func (e *event) fileFlag(usage string) {
	e.Flags().StringVar(&e.file, "file", "", usage+onlyCommitment)
}

// filesFlag is fileFlag for an event that may commit to the files of a presentation.
func (e *event) filesFlag(usage string) {
	e.Flags().StringArrayVar(&e.files, "file", nil, usage+onlyCommitment)
}

// readFiles gives the action its file, once it has seen that the receipt has a place.
func (e *event) readFiles() (err error) {
	paths := e.files
	if e.file != "" {
		paths = []string{e.file}
	}
	if err := evidence.CheckReceiptPath(e.receipt, paths...); err != nil {
		return err
	}
	if e.receipts != "" {
		if err := evidence.MakeReceiptFolder(e.receipts); err != nil {
			return err
		}
	}
	if e.action.File, err = readTogether(paths, e.read); e.action.File != nil {
		e.input = append(e.input, e.action.File.Checksum[:]...)
	}
	return err
}

// readTogether returns nil if there are no paths.
func readTogether(paths []string, read func(path string) (*document.Document, error)) (*document.Document, error) {
	files := make([]*document.Document, len(paths))
	for i := 0; i < len(paths) && len(paths) <= document.MaxFiles; i++ {
		var err error
		if files[i], err = read(paths[i]); errors.Is(err, bulk.ErrChanging) {
			return nil, exitError{exitNotNow, err}
		} else if err != nil {
			return nil, unreadableIsWrongCall(err)
		}
	}
	all, err := document.Together(files...)
	if err != nil {
		return nil, wrongCall("--file: %w", err)
	}
	return all, nil
}
