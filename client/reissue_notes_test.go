package client_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/trade"
)

// metered counts the bytes that a client reads.
type metered struct {
	net.Conn
	read *atomic.Int64
}

func (m metered) Read(b []byte) (int, error) {
	n, err := m.Conn.Read(b)
	m.read.Add(int64(n))
	return n, err
}

// reissueAfter adds events to a new bill and has it voided. It returns how many bytes its second issue reads for each of them, and the call after that.
func (r *rig) reissueAfter(number string, event func(id string, i uint64) entry.Write) (second, next int64) {
	const events = 300
	ctx, carrier, holder := patiently(r.t), r.open("shipper1"), r.open("bank1")
	id := r.issue(carrier, number, "bank1").Event.Document
	writes, saved := make([]entry.Write, events), make(chan error, events)
	for i := range writes {
		writes[i] = event(id, uint64(i))
	}
	holder.Submit(ctx, writes, func(_ int, _ *client.Saved, err error) { saved <- err })
	for range events {
		r.check(<-saved)
	}
	bill := must(holder.Bill(ctx, client.Read{}, id))
	must(holder.Write(ctx, trade.Event{Op: trade.OpSurrender, Document: id, Version: bill.Version, ForAmendment: true}.Write()))
	must(carrier.Write(ctx, trade.Event{Op: trade.OpAcceptSurrender, Document: id, Version: bill.Version + 1, Surrenderer: "bank1"}.Write()))

	var read atomic.Int64
	carrier = r.openAs(r.profile("shipper1"), client.Options{Ephemeral: true, Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return metered{conn, &read}, nil
	}})
	must(carrier.IssueBill(ctx, client.NewBill{File: file("amended"), Number: number, Blank: true, Holder: bill.Holder}))
	second = read.Swap(0) / events
	if _, err := carrier.IssueBill(ctx, client.NewBill{File: file(number), Number: number, Blank: true, Holder: bill.Holder}); client.ResultOf(err) != client.WrongCall {
		r.t.Errorf("the void document of %s is not known: %v", id, err)
	}
	return second, read.Load() / events
}

func TestANewIssueFetchesNoneOfItsBillsNotes(t *testing.T) {
	const leastReceipt = 400
	r := startRig(t)
	note := func(id string, i uint64) entry.Write { return trade.NoteBill(id, fmt.Sprint(i), trade.Commitment{1}) }
	if second, next := r.reissueAfter("NOTED", note); max(second, next) >= leastReceipt {
		t.Errorf("it reads %d and %d bytes for each note", second, next)
	}
	second, next := r.reissueAfter("MOVED", func(id string, i uint64) entry.Write {
		return trade.Transfer(id, i+1, trade.Party{Member: "bank1", Customer: fmt.Sprint(i % 2)})
	})
	if second >= leastReceipt {
		t.Errorf("the second issue reads %d bytes for each move", second)
	}
	known.Bug(t, "new-issue-reads-every-move", func() error {
		return known.Excess("the bytes read for each move", next, leastReceipt-1, 4*leastReceipt)
	})
}
