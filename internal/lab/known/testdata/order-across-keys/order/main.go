// Submits one request, and loses its first reply.
package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

type conn struct {
	net.Conn
	cut *atomic.Pointer[func()]
}

// Read resets the connection in place of the next long answer.
func (c conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 150 {
		if meanwhile := c.cut.Swap(nil); meanwhile != nil {
			(*meanwhile)()
			c.Conn.Close()
			return 0, errors.New("connection reset")
		}
	}
	return n, err
}

func must(err error) {
	if err != nil {
		fmt.Println("not set up:", err)
		os.Exit(2)
	}
}

func main() {
	ctx, cut, bad := context.Background(), new(atomic.Pointer[func()]), 0
	shipper, err := client.Open(os.Args[1], client.Options{})
	must(err)
	bank, err := client.Open(os.Args[2], client.Options{Dial: func(ctx context.Context, node, address string) (net.Conn, error) {
		tcp, err := client.Dial(ctx, node, address)
		return conn{tcp, cut}, err
	}})
	must(err)
	for round := range 5 {
		id := fmt.Sprint("shipper1/B", round)
		_, err = bank.Write(ctx, trade.AppendRecord("warm", id, nil, false))
		must(err)
		time.Sleep(300 * time.Millisecond)
		issue := func() {
			_, err := shipper.Write(ctx, trade.IssueBill(id, 0, trade.BillTerms{Commitment: trade.Commitment{1}, Holder: trade.Party{Member: "bank1"}}))
			must(err)
		}
		if len(os.Args) == 3 {
			cut.Store(&issue)
		}
		writes := []entry.Write{trade.Transfer(id, 1, trade.Party{Member: "bank2"}), trade.PutRecord(fmt.Sprint("batch-done-", round), 0, []byte("done"), false)}
		saved, errs, all := make([]*client.Saved, 2), make([]error, 2), new(sync.WaitGroup)
		all.Add(2)
		bank.Submit(ctx, writes, func(i int, s *client.Saved, err error) { saved[i], errs[i] = s, err; all.Done() })
		all.Wait()
		must(errs[1])
		if errs[0] != nil {
			fmt.Printf("first write: %.50v; second at %d\n", errs[0], saved[1].Position)
			continue
		}
		fmt.Printf("first write at %d; second at %d\n", saved[0].Position, saved[1].Position)
		if saved[0].Position > saved[1].Position {
			bad++
		}
	}
	fmt.Printf("the request's writes were saved in reverse order in %d rounds of 5\n", bad)
	os.Exit(min(bad, 1))
}
