package client

import (
	"cmp"
	"context"

	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// Issued reads one page of the bills that a carrier has issued, in every state, in order of number. It takes Member,
// After and Limit from the query.
func (c *Client) Issued(ctx context.Context, read Read, query ListQuery) (*ListPage, error) {
	member := cmp.Or(query.Member, c.profile.Name)
	after, err := query.start(member)
	if err != nil {
		return nil, err
	}
	return withLapses(ctx, c, read, func(l *lapses) (*ListPage, error) {
		rows, err := c.Scan(ctx, read, trade.BillKey(member+"/"), after, query.Limit)
		if err != nil {
			return nil, err
		}
		scanned := protocol.ScanReply{Size: rows.Position + 1, Time: rows.Time, Rows: rows.Rows, More: rows.More}
		return pageOf(&protocol.List{Member: member}, &protocol.ListReply{ScanReply: scanned}, l)
	})
}
