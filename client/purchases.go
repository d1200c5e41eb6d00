package client

import (
	"context"
	"errors"
	"slices"

	"tidewater.example/tidewater/trade"
)

// Purchases returns the bills whose offers the member has taken, and that stay with their sellers until those are paid.
// A successor gets those of the members that it has succeeded too. Nodes list such a bill as awaiting its seller, so this
// reads that list of every member, and its bills are not all as of one position.
func (c *Client) Purchases(ctx context.Context, read Read) ([]Item, error) {
	roster, err := c.Roster(ctx, read)
	if err != nil {
		return nil, err
	}
	if own, _ := roster.Member(c.profile.Name); own.Left {
		return nil, errorf(Refused, trade.RuleMemberLeft, "%s has left, and may no longer read the other members' lists, which hold the offers that it has taken", own.Name)
	}
	var buyers, sellers []string
	for _, member := range roster.Members {
		if member.Name == c.profile.Name || member.Successor == c.profile.Name {
			buyers = append(buyers, member.Name)
		}
		if member.Successor == "" { // Otherwise its list is a part of its successor's.
			sellers = append(sellers, member.Name)
		}
	}
	bought := []Item{}
	for _, seller := range sellers {
		for query, more := (ListQuery{List: trade.Awaiting, Member: seller, Kind: trade.KindBill}), true; more; more = query.After != "" {
			page, err := c.savedList(ctx, read, query)
			if err != nil {
				return nil, err
			}
			for _, item := range page.Items {
				if item.Bill == nil {
					return nil, badRow(errors.New("a list of bills holds something else"))
				}
				buyer := item.Bill.Offer.To.Member
				if !item.Bill.Offer.Taken || !slices.Contains(buyers, buyer) || slices.ContainsFunc(bought, func(b Item) bool { return b.ID == item.ID }) {
					continue
				}
				if item.For = nil; buyer != c.profile.Name {
					item.For = []string{buyer}
				}
				bought = append(bought, item)
			}
			query.After = page.Next
		}
	}
	return bought, c.sealer().openItems(ctx, read, c.profile.Name, bought)
}
