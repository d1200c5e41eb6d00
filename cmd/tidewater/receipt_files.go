package main

import (
	"path/filepath"

	"tidewater.example/tidewater/internal/member/evidence"
	"tidewater.example/tidewater/receipt"
)

const receiptNotWritten = "its receipt could not be written"

var keeper = evidence.Keeper{Tell: progress}

// keepReceipt stores the receipt of a write that has just been saved, unless path is empty.
func keepReceipt(path string, build func() *receipt.Receipt) error {
	if path == "" {
		return nil
	}
	r := build()
	if err := keeper.Keep(path, r); err != nil {
		return savedBut(r.Position, receiptNotWritten, err)
	}
	return nil
}

// renewReceipt stores a receipt that was fetched, and keeps the proof of any fork that this shows.
func renewReceipt(path string, r *receipt.Receipt, proveExtension evidence.Prover) error {
	return keepFork(filepath.Dir(path), keeper.Store(path, r, proveExtension))
}
