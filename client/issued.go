package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// Issued reads one page of the bills that a carrier has issued, in every state, in order of the ledger's id. It takes Member,
// After and Limit from the query. A successor's list includes those of the members that it has succeeded, on pages of their own.
func (c *Client) Issued(ctx context.Context, read Read, query ListQuery) (*ListPage, error) {
	member := cmp.Or(query.Member, c.profile.Name)
	after, err := query.start(member)
	if err != nil {
		return nil, err
	}
	roster, err := c.Roster(ctx, read)
	if err != nil {
		return nil, err
	}
	var prefixes []string
	for _, name := range append(roster.Predecessors(member), member) {
		if prefix := string(trade.BillKey(name + "/")); string(after) < prefix || strings.HasPrefix(string(after), prefix) {
			prefixes = append(prefixes, prefix)
		}
	}
	slices.Sort(prefixes)
	page := &ListPage{Position: c.Position(), Items: []Item{}}
	for _, prefix := range prefixes {
		if len(page.Items) > 0 {
			page.Next = cmp.Or(page.Next, base64.RawURLEncoding.EncodeToString([]byte(prefix)))
			break
		}
		if page, err = c.issuedUnder(ctx, read, prefix, max(string(after), prefix), query.Limit); err != nil {
			return nil, err
		}
	}
	for i, item := range page.Items {
		if issuer, _, _ := strings.Cut(item.ID, "/"); issuer != member {
			page.Items[i].For = []string{issuer}
		}
	}
	return c.sealer().openPage(ctx, read, member, page, nil)
}

func (c *Client) issuedUnder(ctx context.Context, read Read, prefix, after string, limit int) (*ListPage, error) {
	return withLapses(ctx, c, read, func(l *lapses) (*ListPage, error) {
		rows, err := c.Scan(ctx, read, []byte(prefix), []byte(after), limit)
		if err != nil {
			return nil, err
		}
		scanned := protocol.ScanReply{Size: rows.Position + 1, Time: rows.Time, Rows: rows.Rows, More: rows.More}
		return pageOf(new(protocol.List), &protocol.ListReply{ScanReply: scanned}, l)
	})
}
