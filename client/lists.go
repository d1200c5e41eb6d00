package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// ListQuery selects a page of what a member holds, or of what awaits it.
type ListQuery struct {
	List   trade.List
	Member string     // the default is the client's own
	Kind   trade.Kind // the default is every kind
	After  string     // the Next of the page before
	Limit  int        // the default and the most is 1,000
}

// Item is a bill, credit or drawing on a list. One of its last three fields is set.
type Item struct {
	Kind    trade.Kind     `json:"kind"`
	ID      string         `json:"id"` // of a drawing, its credit's
	Summary string         `json:"summary"`
	For     []string       `json:"for,omitempty"` // the members, since succeeded, from whose lists it comes
	Bill    *trade.Bill    `json:"bill,omitempty"`
	Credit  *trade.Credit  `json:"credit,omitempty"`
	Drawing *trade.Drawing `json:"drawing,omitempty"`
}

// ListPage holds items that are on a list as of Position, in order of kind and id. Paging meets, once,
// every item that stays on the list throughout. It may miss one that joins meanwhile, or that passes
// to a member which the list's has succeeded.
type ListPage struct {
	Position uint64 `json:"position"`
	Items    []Item `json:"items"`
	Next     string `json:"next,omitempty"` // empty at the end
}

// List reads one page of a member's list. A successor's includes those of the members that it has succeeded.
func (c *Client) List(ctx context.Context, read Read, query ListQuery) (*ListPage, error) {
	member := cmp.Or(query.Member, c.profile.Name)
	after, err := base64.RawURLEncoding.DecodeString(query.After)
	if err != nil {
		err = fmt.Errorf("%.40q is not the cursor of a page", query.After)
	}
	if err := errors.Join(err, entry.CheckName(member)); err != nil {
		return nil, errorf(Refused, trade.RuleMalformed, "%v", err)
	}
	roster, err := c.Roster(ctx, read)
	if err != nil {
		return nil, err
	}
	read.Stale = true // the session has reached the roster
	// Its own list comes last, so that a bill which it takes over meanwhile is met in one or the other.
	names := append(roster.Predecessors(member), member)
	keys, page, err := c.scanLists(ctx, read, query, names, after)
	if err != nil || len(keys) == 0 {
		return page, err
	}
	rows, err := c.Get(ctx, read, keys...)
	if err != nil {
		return nil, err
	}
	page.Position = rows.Position
	for i, value := range rows.Values {
		listings := trade.AppendListings(nil, keys[i], value)
		still := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			return !slices.Contains(listings, trade.Listing{List: query.List, Member: name})
		})
		if len(still) == 0 {
			continue
		}
		item := decodeItem(keys[i], value)
		item.For = append(item.For, slices.DeleteFunc(still, func(name string) bool { return name == member })...)
		page.Items = append(page.Items, item)
	}
	return page, nil
}

// scanLists merges the lists of some members. It returns the keys of one page's rows, and that page with no items.
func (c *Client) scanLists(ctx context.Context, read Read, query ListQuery, names []string, after []byte) ([][]byte, *ListPage, error) {
	page, found := &ListPage{Items: []Item{}}, map[string]bool{}
	var last string // if any list goes on, the key up to which all are known
	for _, name := range names {
		list := slices.Clip(trade.ListPrefix(query.List, name))
		prefix := list
		if query.Kind != 0 {
			prefix = append(prefix, byte(query.Kind))
		}
		index, err := c.Scan(ctx, read, prefix, slices.Concat(list, after), query.Limit)
		if err != nil {
			return nil, nil, err
		}
		var key string
		for _, row := range index.Rows {
			key = string(bytes.TrimPrefix(row.Key, list))
			found[key] = true
		}
		if page.Position = index.Position; index.More && key != "" {
			last = min(cmp.Or(last, key), key)
		}
	}
	var keys [][]byte
	for _, key := range slices.Sorted(maps.Keys(found)) {
		if last != "" && key > last || len(keys) == pageLimit(query.Limit, protocol.MaxRows) {
			last = string(keys[len(keys)-1])
			break
		}
		keys = append(keys, []byte(key))
	}
	page.Next = base64.RawURLEncoding.EncodeToString([]byte(last))
	return keys, page, nil
}

// decodeItem decodes a row that implies an index row, and so is well formed.
func decodeItem(key, value []byte) Item {
	kind, id, number := trade.SplitKey(key)
	switch kind {
	case trade.KindBill:
		bill, _ := trade.DecodeBill(id, value)
		return Item{Kind: kind, ID: id, Summary: bill.Summary(), Bill: &bill}
	case trade.KindCredit:
		credit, _ := trade.DecodeCredit(id, value)
		return Item{Kind: kind, ID: id, Summary: credit.Summary(), Credit: &credit}
	}
	drawing, _ := trade.DecodeDrawing(id, number, value)
	return Item{Kind: kind, ID: id, Summary: drawing.Summary(), Drawing: &drawing}
}
