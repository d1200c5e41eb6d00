package main

import (
	"errors"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/tidewater/bulk"
	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/daemon"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/member/evidence"
	"tidewater.example/tidewater/internal/ordered"
)

// A bulk issue stores its receipts in rounds, several at once. Each receipt of a round has a file open.
const (
	receiptsInRound = 512
	roundsAtOnce    = 12
)

func (b *bulkIssue) makeReceiptFolder() error {
	if b.receipts == "" {
		progress("No receipts are kept. Counterparties need them: run this again with --receipts FOLDER to get them.")
		return nil
	}
	if err := evidence.MakeReceiptFolder(b.receipts); err != nil {
		return err
	}
	folder, err := os.Stat(b.receipts)
	if source, _ := os.Stat(b.Path); err == nil && os.SameFile(folder, source) {
		return wrongCall("--receipts must be another folder than the documents'")
	}
	return err
}

// keepReceipts yields each item once its receipt is on the disk. Later bills are issued meanwhile.
func (b *bulkIssue) keepReceipts(items iter.Seq[*bulk.Item]) iter.Seq[*bulk.Item] {
	if b.receipts == "" {
		return items
	}
	return func(yield func(*bulk.Item) bool) {
		folder := files.NewBatches(b.receipts)
		defer folder.Close()
		rounds := ordered.Chunks(items, min(receiptsInRound, 1+daemon.FileLimit()/3/roundsAtOnce))
		for round := range ordered.Map(rounds, roundsAtOnce, func(round []*bulk.Item) []*bulk.Item { return b.keepRound(folder, round) }) {
			if slices.ContainsFunc(round, func(item *bulk.Item) bool { return !yield(item) }) {
				return
			}
		}
	}
}

// keepRound makes the new files together. Any other receipt is stored by itself, which weighs the file that is there, or names the failure.
func (b *bulkIssue) keepRound(folder *files.Batches, round []*bulk.Item) []*bulk.Item {
	var fresh, others []*bulk.Item
	var batch []files.File
	for _, item := range round {
		switch done := item.Done; {
		case done == nil:
		case done.Duplicate && isThere(b.receiptPath(done)):
			others = append(others, item)
		default:
			fresh, batch = append(fresh, item), append(batch, files.File{Name: receiptNameOf(done), Content: done.Receipt().Marshal()})
		}
	}
	for i, created := range folder.Create(batch) {
		if !created {
			others = append(others, fresh[i])
		}
	}
	ordered.Each(others, 3, func(item *bulk.Item) { item.Err = b.keepReceipt(item.Done) })
	return round
}

func isThere(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func receiptNameOf(done *client.Done) string {
	_, number, _ := strings.Cut(done.Event.Document, "/")
	return evidence.ReceiptName(number)
}

func (b *bulkIssue) receiptPath(done *client.Done) string {
	return filepath.Join(b.receipts, receiptNameOf(done))
}

// keepReceipt leaves NUMBER.json to a later issue of the number, if this one is void.
func (b *bulkIssue) keepReceipt(done *client.Done) error {
	path := b.receiptPath(done)
	if !done.Void {
		return keepReceipt(path, done.Receipt)
	}
	r := done.Receipt()
	err := keeper.Store(path, r, nil)
	if errors.Is(err, evidence.ErrOtherSalt) {
		err = keeper.Store(evidence.Aside(path, r.Position), r, nil)
	}
	if err != nil {
		return savedBut(done.Position, receiptNotWritten, err)
	}
	return nil
}
