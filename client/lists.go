package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/client/internal/checked"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// ListQuery selects a page of what a member holds, or of what awaits it.
type ListQuery struct {
	List   trade.List
	Member string     // the default is the client's own
	Kind   trade.Kind // the default is every kind
	// WithDrawings lets a list of credits have the drawings too, which only an Awaiting list holds.
	WithDrawings bool
	After        string // the Next of the page before
	Limit        int    // the default and the most is 1,000
}

// start checks the name of the list's member, and returns the key after which the page begins.
func (q ListQuery) start(member string) ([]byte, error) {
	after, err := base64.RawURLEncoding.DecodeString(q.After)
	if err != nil || len(after) > protocol.MaxKeyLength {
		err = fmt.Errorf("%.40q is not the cursor of a page", q.After)
	}
	if err := errors.Join(err, entry.CheckName(member)); err != nil {
		return nil, errorf(Refused, trade.RuleMalformed, "%v", err)
	}
	return after, nil
}

// Item is a bill, credit, drawing or instruction on a list. One of its last four fields is set.
type Item struct {
	Kind           trade.Kind `json:"kind"`
	ID             string     `json:"id"` // of a drawing, its credit's
	Summary        string     `json:"summary"`
	Expired        bool       `json:"expired,omitempty"`         // of a credit, as in Credit
	Lapsed         bool       `json:"offer_lapsed,omitempty"`    // of a bill, as in Bill
	ClocksDisagree bool       `json:"clocks_disagree,omitempty"` // on either of those
	For            []string   `json:"for,omitempty"`             // the members, since succeeded, from whose lists it comes
	Duty           string     `json:"duty,omitempty"`            // from Due: what kind of work it is
	Sealed
	Bill        *trade.Bill    `json:"bill,omitempty"`
	Credit      *trade.Credit  `json:"credit,omitempty"`
	Drawing     *trade.Drawing `json:"drawing,omitempty"`
	Instruction *Instruction   `json:"instruction,omitempty"`
}

// ListPage is a run of a list exactly as it is at Position, in order of kind and of the ledger's id. Paging meets, once,
// every item that stays on the list throughout. It may miss one that joins between two pages.
type ListPage struct {
	Position uint64 `json:"position"`
	Items    []Item `json:"items"`
	Next     string `json:"next,omitempty"` // empty at the end
	// These two are from Due.
	Duties []DutyCount `json:"duties,omitempty"` // on all pages, where that is not 0
	Omits  string      `json:"omits,omitempty"`  // the work that could not be read, if any, and why
}

// List reads one page of a member's list. A successor's includes those of the members that it has succeeded.
func (c *Client) List(ctx context.Context, read Read, query ListQuery) (*ListPage, error) {
	page, err := c.savedList(ctx, read, query)
	return c.sealer().openPage(ctx, read, cmp.Or(query.Member, c.profile.Name), page, err)
}

// savedList is List as the ledger has it.
func (c *Client) savedList(ctx context.Context, read Read, query ListQuery) (*ListPage, error) {
	member := cmp.Or(query.Member, c.profile.Name)
	after, err := query.start(member)
	if err != nil {
		return nil, err
	}
	call := &protocol.List{List: query.List, Member: member, Kind: query.Kind, After: after, Limit: pageLimit(query.Limit, protocol.MaxRows)}
	if query.WithDrawings && query.Kind == trade.KindCredit { // those two are all that come after the bills
		call.Kind, call.After = 0, []byte(max(string(after), string([]byte{byte(trade.KindCredit)})))
	}
	// Nobody can approve the instructions of a member that has a successor, so that list is only the stretch with the member's own.
	var own []byte
	if query.List == trade.Unapproved {
		own = trade.Key(trade.KindInstruction, member+"/")
		call.After = []byte(max(string(after), string(own)))
	}
	return withLapses(ctx, c, read, func(l *lapses) (*ListPage, error) {
		reply, err := c.readRows(ctx, read, c.rowsQuestion(ctx, read), func(fresh protocol.Freshness) *checked.Rows {
			call := *call
			call.Freshness = fresh
			return &checked.Rows{Kind: protocol.KindList, Call: &call, MinSize: fresh.MinSize}
		})
		if err != nil {
			return nil, err
		}
		if end := slices.IndexFunc(reply.Rows, func(row Row) bool { return !bytes.HasPrefix(row.Key, own) }); end >= 0 {
			reply.Rows, reply.More = reply.Rows[:end], false
		}
		return pageOf(call, &reply.ListReply, l)
	})
}

// pageOf decodes and marks the items of any list.
func pageOf(call *protocol.List, reply *protocol.ListReply, l *lapses) (*ListPage, error) {
	l.now = reply.Time
	page := &ListPage{Position: reply.Size - 1, Items: []Item{}}
	for _, row := range reply.Rows {
		item, err := decodeItem(row.Key, row.Value)
		if err != nil {
			return nil, badRow(err)
		}
		if item.Expired = item.Credit != nil && l.isPast(item.Credit.Expiry); item.Expired {
			item.Summary += "; it has expired"
		}
		if item.Lapsed = item.Bill != nil && l.offer(&item.Bill.Offer); item.Lapsed {
			item.Summary += "; the offer has lapsed"
		}
		if item.ClocksDisagree = item.Credit != nil && l.disagree(item.Credit.Expiry) || item.Bill != nil && l.disagreeOnOffer(&item.Bill.Offer); item.ClocksDisagree {
			item.Summary += DisagreeNote
		}
		if item.Instruction != nil {
			item.Instruction.Position = page.Position
		}
		listings := trade.AppendListings(nil, row.Key, row.Value)
		for _, name := range reply.Names {
			if name != call.Member && slices.Contains(listings, trade.Listing{List: call.List, Member: name}) {
				item.For = append(item.For, name)
			}
		}
		page.Items = append(page.Items, item)
	}
	if count := len(reply.Rows); reply.More && count > 0 {
		page.Next = base64.RawURLEncoding.EncodeToString(reply.Rows[count-1].Key)
	}
	return page, nil
}

func decodeItem(key, value []byte) (Item, error) {
	kind, id, number := trade.SplitKey(key)
	switch kind {
	case trade.KindBill:
		bill, err := trade.DecodeBill(id, value)
		return Item{Kind: kind, ID: id, Summary: bill.Summary(), Bill: &bill}, err
	case trade.KindCredit:
		credit, err := trade.DecodeCredit(id, value)
		return Item{Kind: kind, ID: id, Summary: credit.Summary(), Credit: &credit}, err
	case trade.KindInstruction:
		in, err := decodeInstruction(id, value)
		if err != nil {
			return Item{}, err
		}
		return Item{Kind: kind, ID: id, Summary: in.Summary(), Instruction: in}, nil
	}
	drawing, err := trade.DecodeDrawing(id, number, value)
	return Item{Kind: kind, ID: id, Summary: drawing.Summary(), Drawing: &drawing}, err
}
