package client_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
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

func TestANewIssueFetchesNoneOfItsBillsNotes(t *testing.T) {
	const notes, leastReceipt = 300, 500
	r, ctx := startRig(t), patiently(t)
	carrier, bank := r.open("shipper1"), r.open("bank1")
	id := r.issue(carrier, "B", "bank1").Event.Document
	writes, saved := make([]entry.Write, notes), make(chan error, notes)
	for i := range writes {
		writes[i] = trade.NoteBill(id, fmt.Sprint(i), trade.Commitment{1})
	}
	carrier.Submit(ctx, writes, func(_ int, _ *client.Saved, err error) { saved <- err })
	for range notes {
		r.check(<-saved)
	}
	must(bank.Write(ctx, trade.Event{Op: trade.OpSurrender, Document: id, Version: 1, ForAmendment: true}.Write()))
	must(carrier.Write(ctx, trade.Event{Op: trade.OpAcceptSurrender, Document: id, Version: 2, Surrenderer: "bank1"}.Write()))

	var read atomic.Int64
	carrier = r.openAs(r.profile("shipper1"), client.Options{Ephemeral: true, Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return metered{conn, &read}, nil
	}})
	done := must(carrier.IssueBill(ctx, client.NewBill{File: file("amended"), Number: "B", Holder: trade.Party{Member: "bank1"}}))
	if done.Event.Version != 3 || read.Load() > notes*leastReceipt {
		t.Errorf("it was issued at version %d, after reading %d bytes", done.Event.Version, read.Load())
	}
	if _, err := carrier.IssueBill(ctx, client.NewBill{File: file("B"), Number: "B", Holder: trade.Party{Member: "bank1"}}); client.ResultOf(err) != client.WrongCall {
		t.Errorf("the void document is not known behind the notes: %v", err)
	}
}
