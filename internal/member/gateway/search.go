package gateway

import (
	"context"
	"time"

	"tidewater.example/tidewater/client"
)

// searchPatience is how long a search waits for a book that is being filled, before it says how far that has got.
const searchPatience = 10 * time.Second

func searchRoutes() []*route {
	return []*route{
		get("/v1/lists/search", "search", "Find and count the bills and credits that have been in your feed, with the last to reach you first.", (*call).search).on(pageLane),
		get("/v1/lists/due", "listDue", "Read a page of all that waits for your member, with what is due first.", (*call).due).on(pageLane),
	}
}

type searchQuery struct {
	Customer string `json:"customer,omitempty" doc:"Your own customer's reference, or MEMBER:CUSTOMER."`
	Number   string `json:"number,omitempty" doc:"A part of the number, in any case."`
	Kind     string `json:"kind,omitempty" enum:"bill,credit"`
	State    string `json:"state,omitempty" doc:"A state of a bill or credit, or elsewhere for a document in which your member has no part now."`
	Since    string `json:"since,omitempty" doc:"The first day on which it was issued or reached you: YYYY-MM-DD in UTC, or an RFC 3339 time."`
	Until    string `json:"until,omitempty" doc:"The last such day."`
	pageQuery
	freshness
}

func (c *call) search(in *searchQuery) (*client.SearchPage, error) {
	query := client.SearchQuery{Kind: listedKinds[in.Kind], Customer: in.Customer, Number: in.Number, State: in.State, After: in.After, Limit: pageSize(in.Limit)}
	if err := query.SetPeriod(in.Since, in.Until); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.ctx, searchPatience)
	defer cancel()
	return c.Client.Search(ctx, in.read(), query)
}

type dueQuery struct {
	WithoutApprovals bool `json:"without_approvals,omitempty" doc:"Leave out the writes that wait for a second key."`
	pageQuery
	freshness
}

func (c *call) due(in *dueQuery) (*client.ListPage, error) {
	return c.Client.Due(c.ctx, in.read(), client.DueQuery{WithoutApprovals: in.WithoutApprovals, After: in.After, Limit: pageSize(in.Limit)})
}
