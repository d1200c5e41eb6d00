package audit

import (
	"context"
	"slices"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// Node is a source of the ledger. This package checks all that it says.
type Node interface {
	// Newest returns the newest checkpoint that the node has a certificate for.
	Newest(ctx context.Context) (*receipt.Anchor, error)
	// Entries returns up to limit entries from a committed position on.
	Entries(ctx context.Context, from uint64, limit int) ([][]byte, error)
	// Lost returns the ranges whose loss the members have accepted, less what some node still holds.
	Lost(ctx context.Context) ([]copies.Span, error)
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
	span, err := r.Client.Entries(ctx, client.Query{From: from, Limit: limit, Wait: 2 * time.Second, NoKeys: true})
	if err != nil {
		return nil, err
	}
	entries := make([][]byte, len(span.Entries))
	for i, e := range span.Entries {
		entries[i] = e.Bytes
	}
	return entries, nil
}

func (r remote) Lost(ctx context.Context) ([]copies.Span, error) {
	roster, err := r.Roster(ctx, client.Read{Stale: true})
	if err != nil || len(roster.Lost) == 0 {
		return nil, err
	}
	status, err := r.Status(ctx)
	if err != nil {
		return nil, err
	}
	return stillLost(roster.Lost, status.Nodes, r.KnownDirectory()), nil
}

// stillLost takes from the accepted ranges what an export can get. A client asks no retired node, and one whose
// ledger ends inside a range cannot tie its entries to the later ones.
func stillLost(accepted []copies.Span, nodes []client.NodeStatus, directory *governance.Directory) []copies.Span {
	lost := accepted
	for _, n := range nodes {
		if peer, _ := directory.Node(n.Name); n.Confirmed && peer.Role != governance.Retired {
			passed := slices.DeleteFunc(slices.Clone(accepted), func(s copies.Span) bool { return s.End >= n.Commit })
			lost = copies.Without(lost, copies.Without(passed, n.Holes))
		}
	}
	return lost
}

func (r remote) Consistency(ctx context.Context, old, size uint64) ([]merkle.Hash, error) {
	path, _, err := r.Client.Consistency(ctx, "", old, size)
	return path, err
}
