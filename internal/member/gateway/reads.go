package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

func readRoutes() []*route {
	return []*route{
		list(trade.Held, "held", "listHeld", "Read a page of the bills that a member holds, and its open credits."),
		list(trade.Awaiting, "awaiting", "listAwaiting", "Read a page of the bills, credits and drawings that wait for a member to act."),
		get("/v1/lists/purchases", "listPurchases", "Read the bills whose offers your member has taken, and that wait for its payment.", (*call).purchases).on(pageLane),
		get("/v1/lists/issued", "listIssued", "Read a page of the bills that a carrier has issued, in every state.", (*call).issued).on(pageLane),
		get("/v1/forms", "listForms", "Describe the request of every event, for a program that draws forms.", (*call).forms).locally(),
		get("/v1/steps", "listSteps", "Ask the rules which events of a document your token could write now.", (*call).steps).on(pageLane).withSigner(),
		get("/v1/proofs/receipt", "getReceipt", "Fetch and verify a receipt for any position. It has no salt.", (*call).receipt).on(receiptLane),
		get("/v1/proofs/anchor", "getAnchor", "Fetch and verify the newest checkpoint.", func(c *call, _ *struct{}) (*receipt.Anchor, error) {
			return audit.Through(c.Client).Newest(c.ctx)
		}),
		get("/v1/proofs/consistency", "getConsistency", "Fetch a proof that one size of the ledger extends another, for you to check against their roots.", (*call).consistency),
		get("/v1/proofs/genesis", "getGenesis", "The gateway's genesis.json.", func(c *call, _ *struct{}) (*governance.Genesis, error) {
			return c.Client.Genesis(), nil
		}).locally(),
	}
}

type freshness struct {
	Stale bool   `json:"stale,omitempty" doc:"Any state will do that is not behind Tidewater-Position. Otherwise the read is linearizable."`
	Node  string `json:"node,omitempty" doc:"The node to ask."`
}

func (f *freshness) read() client.Read { return client.Read{Stale: f.Stale, Node: f.Node} }

type documentQuery struct {
	ID string `json:"id" doc:"ISSUER/NUMBER of a bill or credit, a record's key, or the id of a proposal or an instruction."`
	freshness
}

type pageQuery struct {
	After string `json:"after,omitempty" doc:"The next of the page before."`
	Limit uint64 `json:"limit,omitempty" maximum:"1000" doc:"The default is 100."`
}

func pageSize(limit uint64) int { return int(cmp.Or(limit, 100)) }

type historyQuery struct {
	documentQuery
	Skip  uint64 `json:"skip,omitempty" doc:"The next of the page before."`
	Limit uint64 `json:"limit,omitempty" maximum:"100" doc:"The default is 100."`
}

func history(kind trade.Kind, name string) *route {
	summary := "Read a page of the " + kind.String() + "'s events, oldest first, each with a verified receipt."
	return get("/v1/"+kind.String()+"s/history", name, summary, func(c *call, in *historyQuery) (*client.HistoryPage, error) {
		return c.history(kind, in)
	}).on(pageLane)
}

// awaitTurn takes one of the places for gathering a page from megabytes of rows. The caller releases it.
func (c *call) awaitTurn() error {
	turn, cancel := context.WithTimeout(c.ctx, c.Patience)
	defer cancel()
	if c.gathering.Acquire(turn, 1) != nil {
		return notNow(client.RuleBusy, "the gateway has too many histories of records and lists of proposals in flight")
	}
	return nil
}

// history bounds the memory of pages. A hundred large records are megabytes, so few such pages are
// gathered at once, and a page is cut short before it waits for a slow caller.
func (c *call) history(kind trade.Kind, in *historyQuery) (*client.HistoryPage, error) {
	if kind == trade.KindRecord || kind == trade.KindInstruction {
		if err := c.awaitTurn(); err != nil {
			return nil, err
		}
		defer c.gathering.Release(1)
	}
	page, err := c.Client.History(c.ctx, in.read(), kind, in.ID, in.Skip, pageSize(in.Limit))
	if err != nil {
		return nil, err
	}
	size := 0
	for i, event := range page.Events {
		if size += len(event.Write.Payload); size > maxPageBytes {
			page.Events, page.Next = slices.Clone(page.Events[:i]), in.Skip+uint64(i)
			break
		}
	}
	return page, nil
}

type listQuery struct {
	Member string `json:"member,omitempty" doc:"The default is the gateway's own."`
	Kind   string `json:"kind,omitempty" enum:"bill,credit,drawing"`
	pageQuery
	freshness
}

var listedKinds = map[string]trade.Kind{"bill": trade.KindBill, "credit": trade.KindCredit, "drawing": trade.KindDrawing}

func list(which trade.List, path, name, summary string) *route {
	return get("/v1/lists/"+path, name, summary, func(c *call, in *listQuery) (*client.ListPage, error) {
		query := client.ListQuery{List: which, Member: in.Member, Kind: listedKinds[in.Kind], After: in.After, Limit: pageSize(in.Limit)}
		return c.Client.List(c.ctx, in.read(), query)
	}).on(pageLane)
}

type memberPageQuery struct {
	Member string `json:"member,omitempty" doc:"The default is the gateway's own."`
	pageQuery
	freshness
}

func (q *memberPageQuery) list() client.ListQuery {
	return client.ListQuery{Member: q.Member, After: q.After, Limit: pageSize(q.Limit)}
}

func (c *call) issued(in *memberPageQuery) (*client.ListPage, error) {
	return c.Client.Issued(c.ctx, in.read(), in.list())
}

// Purchases is a list with no pages.
type Purchases struct {
	Items []client.Item `json:"items"`
}

func (c *call) purchases(in *freshness) (*Purchases, error) {
	items, err := c.Client.Purchases(c.ctx, in.read())
	return &Purchases{items}, err
}

type receiptQuery struct {
	Position *uint64 `json:"position" nullable:"false" doc:"The entry's position."`
}

func (c *call) receipt(in *receiptQuery) (*receipt.Receipt, error) {
	return c.Client.Receipt(c.ctx, *in.Position)
}

type consistencyQuery struct {
	Old uint64 `json:"old" doc:"The smaller size, from 1."`
	New uint64 `json:"new" doc:"The larger size."`
}

func (c *call) consistency(in *consistencyQuery) (*receipt.Consistency, error) {
	if in.Old == 0 {
		return nil, refuse(http.StatusBadRequest, "invalid", "the old size must be from 1 to the new size")
	}
	path, err := audit.Through(c.Client).Consistency(c.ctx, in.Old, in.New)
	return &receipt.Consistency{Old: in.Old, New: in.New, Path: path}, err
}
