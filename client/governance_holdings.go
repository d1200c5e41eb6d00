package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/trade"
)

// Holdings counts up to this many of each kind, and names this many of them.
const (
	holdingsCounted = 1000
	holdingsNamed   = 3
)

// Holdings says, in a sentence each, what unfinished business the members have that an action removes or
// gives a successor. Client.List has all of it.
func (c *Client) Holdings(ctx context.Context, action governance.Action) (sentences []string, err error) {
	members := slices.Clone(action.Members.Remove)
	for _, s := range action.Members.Succeed {
		members = append(members, s.Leaver)
	}
	slices.Sort(members)
	for _, member := range slices.Compact(members) {
		var parts []string
		for _, part := range []struct {
			query ListQuery
			says  string
		}{
			{ListQuery{List: trade.Held, Kind: trade.KindBill}, "bills that it holds"},
			{ListQuery{List: trade.Held, Kind: trade.KindCredit}, "open credits to which it is a party"},
			{ListQuery{List: trade.Awaiting}, "documents that await it"},
		} {
			part.query.Member, part.query.Limit = member, holdingsCounted
			page, err := c.List(ctx, Read{}, part.query)
			if err != nil {
				return nil, err
			}
			parts = append(parts, part.says+": "+summarise(page))
		}
		sentences = append(sentences, fmt.Sprintf("%s has %s", member, strings.Join(parts, "; ")))
	}
	return sentences, nil
}

func summarise(page *ListPage) string {
	if len(page.Items) == 0 {
		return "none"
	}
	var named []string
	for _, item := range page.Items[:min(len(page.Items), holdingsNamed)] {
		named = append(named, item.ID)
	}
	if len(page.Items) > holdingsNamed {
		named = append(named, "...")
	}
	count := fmt.Sprint(len(page.Items))
	if page.Next != "" {
		count = "more than " + count
	}
	return fmt.Sprintf("%s (%s)", count, strings.Join(named, ", "))
}
