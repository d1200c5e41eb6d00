package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater.example/tidewater/client/internal/book"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// Elsewhere is the state, in a search, of a document in which the member has no part now. Its feed no longer tells what becomes of it.
const Elsewhere = "elsewhere"

// searchStates are stored in books by their index plus one, so a new one goes at the end.
var searchStates = []string{
	"active", "surrendered-for-delivery", "surrendered-for-amendment", "surrendered-for-paper", "accomplished", "void", "on-paper", "replaced",
	"open", "cancelled", "closed", Elsewhere,
}

// SearchStates returns the states that a search selects and counts: those of bills, those of credits, and Elsewhere.
func SearchStates() []string { return slices.Clone(searchStates) }

func stateCode(name string) byte { return byte(slices.Index(searchStates, name) + 1) }

// SearchQuery selects among the bills and credits that have been in the member's feed. A field that is zero selects all.
type SearchQuery struct {
	Kind trade.Kind
	// Customer is one of the member's own references, or MEMBER:CUSTOMER. It selects what that customer has held, had the title to
	// or been offered, and the credits in its favour.
	Customer string
	Number   string // a part of one, in any case; with a slash it may begin in the issuer's name
	State    string // one of SearchStates
	// Since and Until are the first and last moment at which a document may have entered the book, by its issue or by reaching the member.
	Since, Until entry.Time
	After        string // the Next of the page before
	Limit        int    // the default and the most is 1,000
	// Progress, if set, is called each second while the book takes in the feed.
	Progress func(reached, target uint64)
}

// SetPeriod sets Since and Until from days in UTC, which both count, or RFC 3339 times. An empty text sets no bound.
func (q *SearchQuery) SetPeriod(since, until string) (err error) {
	if day, notDay := time.Parse(time.DateOnly, since); notDay == nil {
		q.Since = entry.TimeOf(day)
	} else if since != "" {
		if q.Since, err = trade.ParseExpiry(since); err != nil {
			return errorf(WrongCall, trade.RuleMalformed, "since %.40q: %v", since, err)
		}
	}
	if until != "" {
		if q.Until, err = trade.ParseExpiry(until); err != nil {
			return errorf(WrongCall, trade.RuleMalformed, "until %.40q: %v", until, err)
		}
	}
	return nil
}

// Match is a bill or credit that a search has found, as its latest event in the member's feed has left it.
type Match struct {
	Kind      trade.Kind            `json:"kind"`
	ID        string                `json:"id"`
	State     string                `json:"state"`
	Summary   string                `json:"summary"`
	Entered   entry.Time            `json:"entered"`    // the date of its first event in the feed
	Changed   entry.Time            `json:"changed"`    // the date of its latest
	ChangedAt uint64                `json:"changed_at"` // the position of the event that left it so
	Bill      *trade.BillStanding   `json:"bill,omitempty"`
	Credit    *trade.CreditStanding `json:"credit,omitempty"`
	Sealed
}

// StateCount is how many documents are in one state.
type StateCount struct {
	State string `json:"state"`
	Count int    `json:"count"`
}

// SearchPage is a run of the documents that a search selects as of Position, with the last to enter the book first.
type SearchPage struct {
	Position uint64       `json:"position"`
	Total    int          `json:"total"`  // on all pages
	Counts   []StateCount `json:"counts"` // what the total would be for each state, where that is not 0
	Items    []Match      `json:"items"`
	Next     string       `json:"next,omitempty"` // empty at the end
	// Unreadable counts the sealed documents that are left out, and might match: the book lacks their number, or a customer that they have had.
	Unreadable int `json:"unreadable,omitempty"`
	// Lost lists the entries that the book lacks since the members have accepted their loss. It does not show what they did.
	Lost []governance.Span `json:"lost,omitempty"`
}

// Search finds bills and credits in the member's book, a cache in its profile, which it first brings up to date from the feed.
// For a new profile that takes as long as reading the feed. If ctx ends first, the error's rule is RuleBook, and the open client goes on with it.
// An auditor's book has every member's documents.
func (c *Client) Search(ctx context.Context, read Read, query SearchQuery) (*SearchPage, error) {
	filter, party, err := query.filter(c.profile.Auditor)
	if err != nil {
		return nil, errorf(WrongCall, trade.RuleMalformed, "%v", err)
	}
	if query.Number != "" || query.Customer != "" {
		if err := c.sealer().checkReads(ctx, read); err != nil {
			return nil, err
		}
	}
	return inOneEra(c, func(order *receipt.Trust) (*SearchPage, error) {
		var found *book.Found
		err := c.askBook(ctx, order, read, query.Progress, func(b book.Book, names []string) (_ book.Place, err error) {
			filter := filter
			filter.Customers, filter.Unread = spellings(party, names)
			found, err = b.Search(filter)
			return found.Place, err
		})
		if err == nil && found.Place.Next-1 > c.Position() { // Another process has taken the book past this session.
			_, err = c.Get(ctx, Read{Stale: true, Node: read.Node, MinPosition: found.Place.Next - 1})
		}
		if err != nil {
			return nil, err
		}
		return c.searchPage(ctx, filter, found)
	})
}

// filter checks the query. The customer has no member if it is the profile's own.
func (q *SearchQuery) filter(auditor bool) (f book.Filter, customer trade.Party, err error) {
	f = book.Filter{Kind: q.Kind, State: stateCode(q.State), Since: q.Since, Until: q.Until, Limit: pageLimit(q.Limit, protocol.MaxRows)}
	switch {
	case q.Kind != 0 && q.Kind != trade.KindBill && q.Kind != trade.KindCredit:
		return f, customer, fmt.Errorf("a search finds bills and credits, and no %v", q.Kind)
	case q.State != "" && f.State == 0:
		return f, customer, fmt.Errorf("%.40q is not a state: use one of %s", q.State, strings.Join(searchStates, ", "))
	case q.Until != 0 && q.Until < q.Since:
		return f, customer, fmt.Errorf("the period ends at %v, before it begins at %v", q.Until, q.Since)
	}
	if q.After != "" {
		if f.Before, err = strconv.ParseInt(q.After, 10, 64); err != nil || f.Before <= 0 {
			return f, customer, fmt.Errorf("%.40q is not the cursor of a page of a search", q.After)
		}
	}
	if f.Part = strings.TrimSpace(q.Number); len(f.Part) > entry.MaxDocumentLength || strings.ContainsFunc(f.Part, func(r rune) bool { return r < ' ' || r > '~' }) {
		return f, customer, fmt.Errorf("%+.60q is no part of a number, which has up to %d printable ASCII characters", f.Part, trade.MaxNumberLength)
	}
	f.Part = strings.ToUpper(f.Part)
	switch text := strings.TrimSpace(q.Customer); {
	case strings.Contains(text, ":"):
		customer, err = trade.ParseParty(text)
	case text != "" && auditor:
		err = errors.New("an auditor has no customers: write MEMBER:CUSTOMER")
	case text != "":
		customer, err = trade.ParseParty("own:" + text)
		customer.Member = ""
	}
	return f, customer, err
}

// spellings returns a customer as it is written for each name in which the member acts, unless it has a member already.
func spellings(customer trade.Party, names []string) (parties, unread []string) {
	if customer.Customer == "" {
		return nil, nil
	} else if customer.Member != "" {
		names = []string{customer.Member}
	}
	for _, name := range names {
		parties = append(parties, trade.Party{Member: name, Customer: customer.Customer}.String())
		unread = append(unread, unreadCustomerOf(name))
	}
	return parties, unread
}

func (c *Client) searchPage(ctx context.Context, filter book.Filter, found *book.Found) (*SearchPage, error) {
	page := &SearchPage{Position: found.Place.Next - 1, Counts: []StateCount{}, Items: make([]Match, len(found.Documents)), Unreadable: found.Unreadable, Lost: found.Lost}
	if found.Next != 0 {
		page.Next = strconv.FormatInt(found.Next, 10)
	}
	for _, state := range searchStates {
		if code := stateCode(state); found.Counts[code] > 0 {
			if page.Counts = append(page.Counts, StateCount{state, found.Counts[code]}); filter.State == 0 || filter.State == code {
				page.Total += found.Counts[code]
			}
		}
	}
	states := make([]*State, len(found.Documents))
	for i, d := range found.Documents {
		followed, err := trade.DecodeFollowed(d.Kind, d.ID, d.Value)
		if err != nil {
			return nil, bookError(err)
		}
		states[i] = new(stateOf(followed))
		page.Items[i] = Match{Kind: d.Kind, State: searchStates[d.State-1], Entered: d.Entered, Changed: d.Changed, ChangedAt: followed.History().ChangedAt}
	}
	if err := c.openStates(ctx, states); err != nil {
		return nil, err
	}
	for i, state := range states {
		page.Items[i].show(state)
	}
	return page, nil
}

func (m *Match) show(state *State) {
	if m.Bill, m.Credit = state.Bill, state.Credit; m.Bill != nil {
		m.ID, m.Summary = m.Bill.ID, m.Bill.Summary()
	} else {
		m.ID, m.Summary = m.Credit.ID, m.Credit.Summary()
	}
	m.Sealed, m.Summary = state.Sealed, m.Summary+state.Note()
	if m.State == Elsewhere {
		m.Summary = "elsewhere, and last seen at position " + strconv.FormatUint(m.ChangedAt, 10) + ": " + m.Summary
	}
}
