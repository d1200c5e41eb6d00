package office

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/load"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

// succeed admits a bank, gives it a bill, and has another bank succeed it. That one then reads its feed at
// every node at once, as new programs would. It must come after the plan's own votes, which a change of members ends.
func (o *Office) succeed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), load.Patience)
	defer cancel()
	banks, carrier := o.classes[governance.Bank], o.classes[governance.Shipper][0]
	successor, leaver := banks[len(banks)-1], "leaver-"+strings.ToLower(o.prefix)
	card, err := o.network.AddMember(leaver, governance.Bank)
	if err != nil {
		return err
	}
	if err := o.network.Advertise(); err != nil { // the founding nodes may all have gone
		return err
	}
	roster, _, err := o.Roster(ctx, o.clients[successor])
	if err != nil {
		return err
	}
	var readers []*client.Client
	for range roster.Current.Voters {
		c, err := o.Open(successor, 1)
		if err != nil {
			return err
		}
		defer c.Close()
		readers = append(readers, c)
	}
	if roster.Has(governance.ProvedCards) {
		o.Write(o.clients[successor], governance.ProveCard(o.prefix+"/card", card), record.Write{})
	}
	if err := o.pass(ctx, "admit", governance.MemberChange{Admit: []governance.Card{card}}); err != nil {
		return err
	}
	terms := trade.BillTerms{Commitment: trade.Commitment{3}, Holder: trade.Party{Member: leaver}}
	issued := o.Write(o.clients[carrier], trade.IssueBill(carrier+"/"+o.prefix+"-INHERITED", 0, terms), record.Write{})
	if err := o.pass(ctx, "succeed", governance.MemberChange{Remove: []string{leaver}, Succeed: []governance.Succession{{Leaver: leaver, Successor: successor}}}); err != nil {
		return err
	}
	var all sync.WaitGroup
	for i, voter := range roster.Current.Voters {
		all.Go(func() {
			o.readInheritance(ctx, readers[i], client.Query{From: issued.Position, Member: successor, Node: voter.Name})
		})
	}
	all.Wait()
	return nil
}

// pass has founders vote, one after another, until a change is made.
func (o *Office) pass(ctx context.Context, name string, change governance.MemberChange) error {
	founders := o.network.Genesis.Charter.Members
	write, hash := governance.Propose(o.network.Genesis.ID(), founders[0].Name, o.prefix+"/"+name, governance.Motion{Action: governance.Action{Members: change}})
	o.Write(o.clients[founders[0].Name], write, record.Write{})
	for _, founder := range founders {
		c := o.clients[founder.Name]
		o.Write(c, governance.Vote(hash, true), record.Write{})
		if p, err := c.Proposal(ctx, client.Read{}, governance.ProposalID(hash)); err != nil || p.State == governance.Applied {
			return err
		}
	}
	return errors.New("the offices' vote to " + name + " a bank did not pass")
}

func (o *Office) readInheritance(ctx context.Context, c *client.Client, query client.Query) {
	source, begun := fmt.Sprintf("the feed of %q, a successor, at %s", query.Member, query.Node), record.Now()
	for span, err := range c.Spans(ctx, query) {
		if err != nil {
			o.Incident("%s gave nothing: %v", source, err)
			return
		}
		page := record.Page{Source: source, Member: query.Member, From: query.From, Next: span.Next, Begun: begun}
		for _, e := range span.Entries {
			page.Positions = append(page.Positions, e.Position)
		}
		o.Add(func(r *record.Record) { r.Pages = append(r.Pages, page) })
		break
	}
}
