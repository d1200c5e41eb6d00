package client

import (
	"cmp"
	"context"
	"encoding/base64"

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
	rows, err := c.Scan(ctx, read, trade.BillKey(member+"/"), after, query.Limit)
	if err != nil {
		return nil, err
	}
	page := &ListPage{Position: rows.Position, Items: make([]Item, len(rows.Rows))}
	for i, row := range rows.Rows {
		if page.Items[i], err = decodeItem(row.Key, row.Value); err != nil {
			return nil, badRow(err)
		}
		if rows.More {
			page.Next = base64.RawURLEncoding.EncodeToString(row.Key)
		}
	}
	return page, nil
}
