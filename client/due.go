package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// The duties of Due, in its order.
const (
	DutyApproval  = "approval"  // of a write that waits for a second key; the first to be filed comes first
	DutyPayment   = "payment"   // for an offer that the member has taken; the first to lapse comes first
	DutyDrawing   = "drawing"   // the first to be presented comes first
	DutyOffer     = "offer"     // to answer, or whose payment to confirm; the first to lapse comes first
	DutySurrender = "surrender" // the one that has waited longest comes first
	DutyCredit    = "credit"    // to advise or confirm, or whose amendment to answer; likewise
	DutyLapsed    = "lapsed"    // an offer that has lapsed, or a credit that has expired with no amendment pending
)

var duties = []string{DutyApproval, DutyPayment, DutyDrawing, DutyOffer, DutySurrender, DutyCredit, DutyLapsed}

// maxDue is how many items of each kind of document Due reads and sorts.
const maxDue = 10_000

// dueRankDigits begin a cursor: two for the duty, and twenty for the urgency. The name of the item follows.
const dueRankDigits = 22

// DueQuery selects a page of the member's work.
type DueQuery struct {
	WithoutApprovals bool
	After            string // the Next of the page before
	Limit            int    // the default and the most is 1,000
}

// DutyCount is how many items have one duty.
type DutyCount struct {
	Duty  string `json:"duty"`
	Count int    `json:"count"`
}

// Due reads a page of all that waits for the member, with what is due first: its Unapproved and Awaiting lists, and its Purchases.
// Those take several reads, so each item is as of the page's Position or later.
func (c *Client) Due(ctx context.Context, read Read, query DueQuery) (*ListPage, error) {
	if query.After != "" && (len(query.After) < dueRankDigits || strings.Trim(query.After[:dueRankDigits], "0123456789") != "") {
		return nil, errorf(Refused, trade.RuleMalformed, "%.40q is not the cursor of a page of what is due", query.After)
	}
	work := &dueWork{items: map[string]Item{}}
	for _, kind := range []trade.Kind{trade.KindInstruction, trade.KindBill, trade.KindCredit, trade.KindDrawing} {
		if kind == trade.KindInstruction && query.WithoutApprovals {
			continue
		}
		if err := work.readList(ctx, c, read, kind); err != nil {
			return nil, err
		}
	}
	bought, err := c.Purchases(ctx, read)
	if hasRule(err, trade.RuleMemberLeft) {
		work.omitted = append(work.omitted, "the offers that you have taken, since "+withoutResult(err).Error())
	} else if err != nil {
		return nil, err
	}
	for _, item := range bought {
		work.add(item, !item.Bill.Offer.RecipientUnwinds)
	}
	return work.page(query), nil
}

// dueWork gathers a member's work.
type dueWork struct {
	position uint64
	items    map[string]Item // by name
	omitted  []string
}

func (w *dueWork) readList(ctx context.Context, c *Client, read Read, kind trade.Kind) error {
	list, query := c.List, ListQuery{List: trade.Awaiting, Kind: kind}
	if kind == trade.KindInstruction {
		list, query = c.Instructions, ListQuery{}
	}
	for count := 0; count < maxDue; {
		page, err := list(ctx, read, query)
		if err != nil {
			return err
		}
		for _, item := range page.Items {
			w.add(item, false)
		}
		if w.position, query.After, count = cmp.Or(w.position, page.Position), page.Next, count+len(page.Items); query.After == "" {
			return nil
		}
	}
	w.omitted = append(w.omitted, fmt.Sprintf("the %vs after the first %d in order of id", kind, maxDue))
	return nil
}

// add replaces an item that it has already.
func (w *dueWork) add(item Item, owed bool) {
	name := item.Kind.String() + "." + item.ID
	switch {
	case item.Instruction != nil:
		item.Duty = DutyApproval
	case item.Drawing != nil:
		item.Duty, name = DutyDrawing, name+"."+item.Drawing.Number
	case !item.ClocksDisagree && (item.Lapsed || item.Expired && !item.Credit.Amendment.Pending):
		item.Duty = DutyLapsed
	case item.Credit != nil:
		item.Duty = DutyCredit
	case owed:
		item.Duty = DutyPayment
	case !item.Bill.Offer.IsZero():
		item.Duty = DutyOffer
	default:
		item.Duty = DutySurrender
	}
	w.items[name] = item
}

// urgency orders the items of one duty: it is a date or a position.
func (item *Item) urgency() uint64 {
	switch item.Duty {
	case DutyApproval:
		return uint64(item.Instruction.FiledAt)
	case DutyPayment, DutyOffer:
		return uint64(item.Bill.Offer.Until)
	case DutyDrawing:
		return item.Drawing.PresentedAt
	case DutySurrender:
		return item.Bill.ChangedAt
	case DutyCredit:
		return item.Credit.ChangedAt
	}
	return 0
}

func (w *dueWork) page(query DueQuery) *ListPage {
	page := &ListPage{Position: w.position, Items: []Item{}, Omits: strings.Join(w.omitted, "; and ")}
	var places []string // each sorts as its item does, and serves as a cursor
	counts := map[string]int{}
	for name, item := range w.items {
		counts[item.Duty]++
		if place := fmt.Sprintf("%02d%020d%s", slices.Index(duties, item.Duty), item.urgency(), name); place > query.After {
			places = append(places, place)
		}
	}
	slices.Sort(places)
	if limit := pageLimit(query.Limit, protocol.MaxRows); len(places) > limit {
		places, page.Next = places[:limit], places[limit-1]
	}
	for _, place := range places {
		page.Items = append(page.Items, w.items[place[dueRankDigits:]])
	}
	for _, duty := range duties {
		if counts[duty] > 0 {
			page.Duties = append(page.Duties, DutyCount{duty, counts[duty]})
		}
	}
	return page
}
