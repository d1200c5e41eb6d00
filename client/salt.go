package client

import (
	"context"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/sealing"
	"tidewater.example/tidewater/trade"
)

// SaltedReceipt returns the receipt of one of the member's own writes, with the salt of the file that it commits to, and its event.
// It writes nothing. It serves a writer that has lost its receipt, or whose write another key has approved.
func (c *Client) SaltedReceipt(ctx context.Context, position uint64, file *document.Document) (*receipt.Receipt, *trade.Event, error) {
	saved, proof, err := c.provedEvent(ctx, protocol.Receipt{Position: position})
	if proof == nil {
		return nil, nil, err
	} else if err != nil {
		return nil, nil, errorf(Refused, "invalid", "the entry at position %d is no write that this release knows", position)
	}
	for _, event := range append(saved.Details.Issues(), saved.Details) { // The file may be one new bill of a replacement.
		if done := (Done{Event: event, File: file}); done.matchFile(c.profile.SaltSecret) == nil && done.salt != nil {
			salted := *proof
			salted.Salt = done.salt
			s, opened := c.sealer(), new(trade.Event)
			return &salted, opened, s.open(ctx, Read{}.settled(), inPage, func(view sealing.View) { *opened, _ = s.openDetails(view, saved.Details) })
		}
	}
	return nil, nil, errorf(Refused, RuleWrongDocument, "the write at position %d commits to another document, or was made without this profile's salt secret", position)
}
