package office

import (
	"context"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

const (
	listLimit = 200
	// browsePatience keeps a node that is down from holding the browser up.
	browsePatience = 250 * time.Millisecond
)

// bookmark is how far the paging of a list has got.
type bookmark struct{ next, id string }

// runBrowser pages through the members' bills and fetches checkpoints, in one session and each time at another node.
func (o *Office) runBrowser(ctx context.Context, c *client.Client) {
	random, members := o.random(browserStream), o.network.Genesis.Charter.Members
	bookmarks := map[string]bookmark{}
	for ctx.Err() == nil {
		nodes := append(o.network.Nodes(), "")
		answer := record.Answer{Session: browserStream, Node: nodes[random.IntN(len(nodes))], Call: record.Now()}
		brief, cancel := context.WithTimeout(ctx, browsePatience+3*o.Regions)
		if random.IntN(3) == 0 {
			o.checkpoint(brief, c, answer)
		} else {
			member := members[random.IntN(len(members))].Name
			answer.Linearizable = random.IntN(2) == 0
			bookmarks[member] = o.list(brief, c, answer, member, bookmarks[member])
		}
		cancel()
		pause(ctx, random, 20*time.Millisecond)
	}
}

func (o *Office) checkpoint(ctx context.Context, c *client.Client, answer record.Answer) {
	certificate, err := c.Checkpoint(ctx, answer.Node)
	if err != nil {
		return // a node may always decline to answer
	}
	o.Certificate(certificate)
	answer.Return, answer.Size, answer.Linearizable = record.Now(), certificate.Size, answer.Node == ""
	o.Add(func(r *record.Record) { r.Checkpoints = append(r.Checkpoints, answer) })
}

// list reads one page, and returns where the next begins.
func (o *Office) list(ctx context.Context, c *client.Client, answer record.Answer, member string, at bookmark) (next bookmark) {
	query := client.ListQuery{List: trade.Held, Member: member, Kind: trade.KindBill, After: at.next, Limit: listLimit}
	page, err := c.List(ctx, client.Read{Stale: !answer.Linearizable, Node: answer.Node}, query)
	if err != nil {
		return at
	}
	answer.Return, answer.Size = record.Now(), page.Position+1
	list := record.List{Answer: answer, Member: member, After: at.id}
	for _, item := range page.Items {
		list.Bills = append(list.Bills, record.Held{ID: item.ID, State: billState(item.Bill)})
		if page.Next != "" {
			list.Through = item.ID
		}
	}
	o.Add(func(r *record.Record) { r.Lists = append(r.Lists, list) })
	if list.Through == "" {
		return bookmark{}
	}
	return bookmark{page.Next, list.Through}
}

func billState(b *trade.Bill) record.Fingerprint {
	return record.BillState(b.Holder.Member, b.Version, b.Credit != "")
}
