package client

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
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
	members := departing(action)
	if len(members) == 0 {
		return nil, nil
	}
	roster, err := c.Roster(ctx, Read{})
	if err != nil {
		return nil, err
	}
	for _, member := range members {
		var parts []string
		for _, part := range []struct {
			list protocol.List
			says string
		}{
			{protocol.List{List: trade.Held, Kind: trade.KindBill}, "bills that it holds"},
			{protocol.List{List: trade.Held, Kind: trade.KindCredit}, "open credits to which it is a party"},
			{protocol.List{List: trade.Awaiting}, "documents that await it"},
		} {
			// It reads only the index, since the member can make the rows large.
			part.list.Limit = holdingsCounted
			keys, _, err := part.list.Keys(append(roster.Predecessors(member), member), func(prefix, after []byte) ([]Row, error) {
				index, err := c.Scan(ctx, Read{}, prefix, after, holdingsCounted)
				if err != nil {
					return nil, err
				}
				return index.Rows, nil
			})
			if err != nil {
				return nil, err
			}
			parts = append(parts, part.says+": "+summarise(keys))
		}
		sentences = append(sentences, fmt.Sprintf("%s has %s", member, strings.Join(parts, "; ")))
	}
	return sentences, nil
}

func departing(action governance.Action) []string {
	members := slices.Clone(action.Members.Remove)
	for _, s := range action.Members.Succeed {
		members = append(members, s.Leaver)
	}
	slices.Sort(members)
	return slices.Compact(members)
}

// holdingsForVoters is Holdings in a part of the time that a call has, and never fails. No member may keep the others
// from voting on it.
func (c *Client) holdingsForVoters(ctx context.Context, action governance.Action) []string {
	limit := c.options.Timeout
	if deadline, bounded := ctx.Deadline(); bounded {
		limit = time.Until(deadline)
	}
	ctx, cancel := context.WithTimeout(ctx, limit/4)
	defer cancel()
	sentences, err := c.Holdings(ctx, action)
	if err != nil {
		return []string{fmt.Sprintf("the unfinished business of %s could not be read (%v)", strings.Join(departing(action), ", "), err)}
	}
	return sentences
}

func summarise(keys [][]byte) string {
	if len(keys) == 0 {
		return "none"
	}
	var named []string
	for _, key := range keys[:min(len(keys), holdingsNamed)] {
		_, id, _ := trade.SplitKey(key)
		named = append(named, id)
	}
	if len(keys) > holdingsNamed {
		named = append(named, "...")
	}
	count := fmt.Sprint(len(keys))
	if len(keys) == holdingsCounted {
		count += " or more"
	}
	return fmt.Sprintf("%s (%s)", count, strings.Join(named, ", "))
}
