package audit

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// Node is a source of the ledger. This package checks all that it says.
type Node interface {
	// Newest returns the newest checkpoint that the node has a certificate for.
	Newest(ctx context.Context) (*receipt.Anchor, error)
	// Entries returns up to limit entries from a committed position on.
	Entries(ctx context.Context, from uint64, limit int) ([][]byte, error)
	Consistency(ctx context.Context, old, size uint64) ([]merkle.Hash, error)
	Receipt(ctx context.Context, position uint64) (*receipt.Receipt, error)
}

// Through returns the node that a client's options name, or else whichever nodes answer it.
func Through(c *client.Client) Node { return remote{c} }

type remote struct{ *client.Client }

func (r remote) Newest(ctx context.Context) (*receipt.Anchor, error) {
	certificate, err := r.Checkpoint(ctx, "")
	if err != nil {
		return nil, err
	}
	return &receipt.Anchor{Certificate: certificate, Lineage: r.Lineage()}, nil
}

func (r remote) Entries(ctx context.Context, from uint64, limit int) ([][]byte, error) {
	// The checkpoint may be from a node that is a moment ahead of this one.
	span, err := r.Client.Entries(ctx, client.Query{From: from, Limit: limit, Wait: 2 * time.Second})
	if err != nil {
		return nil, cmp.Or(r.acceptedLoss(ctx, from, from+uint64(limit)), err)
	}
	entries := make([][]byte, len(span.Entries))
	for i, e := range span.Entries {
		entries[i] = e.Bytes
	}
	return entries, nil
}

// acceptedLoss returns an error if the members have accepted that some of these positions are lost, so that trying again is of no use.
func (r remote) acceptedLoss(ctx context.Context, first, end uint64) error {
	roster, err := r.Roster(ctx, client.Read{Stale: true})
	if err != nil {
		return nil
	}
	for _, lost := range roster.Lost {
		if lost.First < end && first < lost.End {
			return fmt.Errorf("the members have accepted the loss of %v, and no node has them: only an export that already holds them can go on", lost)
		}
	}
	return nil
}

func (r remote) Consistency(ctx context.Context, old, size uint64) ([]merkle.Hash, error) {
	path, _, err := r.Client.Consistency(ctx, "", old, size)
	return path, err
}
