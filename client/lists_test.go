package client_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/trade"
)

// through returns a client of a member whose every call passes a function first, which may change its bytes.
func (r *rig) through(member string, see func(frame []byte)) *client.Client {
	return r.relayed(member, func(string) (call, reply func([]byte) []byte) {
		return func(frame []byte) []byte { see(frame); return frame }, func(frame []byte) []byte { return frame }
	})
}

// relayed returns a client whose frames pass through two functions for each connection, under the node's own key.
func (r *rig) relayed(member string, editors func(node string) (call, reply func([]byte) []byte)) *client.Client {
	profile := r.profile(member)
	relay := func(from, to *transport.Conn, edit func([]byte) []byte) {
		defer to.Close()
		for frame, err := from.ReadFrame(); err == nil; frame, err = from.ReadFrame() {
			to.Send(protocol.Raw(edit(frame)).Append)
		}
	}
	return r.openAs(profile, client.Options{Ephemeral: true, Dial: func(ctx context.Context, node, address string) (net.Conn, error) {
		secured, _, err := transport.Dial(ctx, address, transport.ClientProtocol, profile.WriterKey)
		if err != nil {
			return nil, err
		}
		near, far := net.Pipe()
		caller := transport.NewConn(tls.Server(far, transport.ServerConfig(must(nodedir.Load(r.NodeDir(node))).TLSKey)), protocol.MaxCallSize)
		called := transport.NewConn(secured, protocol.MaxReplySize)
		call, reply := editors(node)
		go relay(caller, called, call)
		go relay(called, caller, reply)
		return near, nil
	}})
}

func TestAListIsExactlyTheStateAtItsPosition(t *testing.T) {
	r := startRig(t)
	carrier, bills := r.open("shipper1"), new(atomic.Int32)
	const holder = "bank1"
	// Before each of the first calls, one bill leaves the list and another joins it.
	bank := r.open(holder)
	type tenure struct {
		id          string
		from, until uint64
	}
	var tenures []tenure
	var turn sync.Mutex
	over := false
	churn := func() {
		turn.Lock()
		defer turn.Unlock()
		if over || len(tenures) == 8 {
			return
		}
		issued := r.issue(carrier, fmt.Sprint(bills.Add(1)), holder)
		if tenures = append(tenures, tenure{id: issued.Event.Document, from: issued.Position}); len(tenures) > 1 {
			old := &tenures[len(tenures)-2]
			old.until = must(bank.Transfer(t.Context(), old.id, trade.Party{Member: "bank3"})).Position
		}
		must(bank.Get(t.Context(), client.Read{Node: r.leader}))
	}
	reader := r.through(holder, func(frame []byte) {
		if kind := protocol.Kind(frame[0]); kind == protocol.KindGet || kind == protocol.KindScan || kind == protocol.KindList {
			churn()
		}
	})
	page := must(reader.List(t.Context(), client.Read{Node: r.leader}, client.ListQuery{List: trade.Held}))
	var got, want []string
	for _, item := range page.Items {
		got = append(got, item.ID+" "+item.Bill.Holder.Member)
	}
	turn.Lock()
	over = true
	turn.Unlock()
	for _, held := range tenures {
		if held.from <= page.Position && (held.until == 0 || held.until > page.Position) {
			want = append(want, held.id+" "+holder)
		}
	}
	if len(want) == 0 || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the list of %s at position %d is %v, not %v", holder, page.Position, got, want)
	}
}

func TestAListOfLargeDrawingsComesInPages(t *testing.T) {
	const drawings = 1000
	r, ctx := startRig(t), t.Context()
	carrier := r.open("shipper1")
	must(r.open("bank1").IssueCredit(ctx, "L", trade.CreditParties{Beneficiary: trade.Party{Member: "shipper1"}}, client.Terms{File: file("terms"), Expiry: trade.MaxExpiry}))
	// Each drawing lists its bills by their ids, which together pass what one reply holds.
	length := 62
	each := protocol.MaxPageSize/drawings/(length+len("shipper1/")) + 1
	var issues, presentations []entry.Write
	for d := range drawings {
		presented := trade.Presentation{Drawing: fmt.Sprint(d), Share: 1}
		for b := range each {
			id := "shipper1/" + (fmt.Sprint(d, "-", b, "-") + strings.Repeat("X", length))[:length]
			issues = append(issues, trade.IssueBill(id, 0, trade.BillTerms{Holder: trade.Party{Member: "shipper1"}}))
			presented.Bills = append(presented.Bills, trade.BillVersion{ID: id, Version: 1})
		}
		presentations = append(presentations, trade.Present("bank1/L", fmt.Sprint(d), presented))
	}
	// Each call has a timeout of its own, and what a turn at the leader does not reach is sent again.
	for some := range slices.Chunk(issues, 5000) {
		saveAll(t, carrier, some)
	}
	for some := range slices.Chunk(presentations, 20) {
		saveAll(t, carrier, some)
	}
	reader := r.open("bank1")
	met := map[string]int{}
	for query, more := (client.ListQuery{List: trade.Awaiting}), true; more; more = query.After != "" {
		page, err := reader.List(ctx, client.Read{}, query)
		r.check(err)
		for _, item := range page.Items {
			if met[item.Drawing.Number]++; met[item.Drawing.Number] > 1 {
				t.Fatalf("drawing %s comes twice", item.Drawing.Number)
			}
		}
		query.After = page.Next
	}
	if len(met) != drawings {
		t.Errorf("%d drawings are listed", len(met))
	}
}

func TestAProposalThatPassesWhileItIsListedIsNotCalledLapsed(t *testing.T) {
	r, ctx := startRig(t), t.Context()
	id, decider, err := r.Canvass(ctx, governance.Action{Members: governance.MemberChange{Remove: []string{"insurer3"}}})
	r.check(err)
	var scanned atomic.Bool
	decide := sync.OnceFunc(func() { r.check(r.Vote(ctx, decider, id)) })
	reader := r.through("bank1", func(frame []byte) {
		if kind := protocol.Kind(frame[0]); kind == protocol.KindScan {
			scanned.Store(true)
		} else if kind == protocol.KindGet && scanned.Load() {
			decide()
		}
	})
	if p := must(reader.Proposals(ctx, client.Read{}))[0]; p.State != governance.Open && p.State != governance.Applied {
		t.Errorf("it is %s: %s", p.State, p.Reason)
	}
}
