// pairs PROFILE NAME PAIRS SAMEKEY DELAY_MS [NODE]: one Submit of pairs of a "not now" write and a valid one, then one unrelated valid write.
package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// far delays what the client sends.
type far struct {
	net.Conn
	line chan packet
	by   time.Duration
}
type packet struct {
	due  time.Time
	data []byte
}

func (f *far) Write(b []byte) (int, error) {
	f.line <- packet{time.Now().Add(f.by), append([]byte(nil), b...)}
	return len(b), nil
}

func number(i int) int { n, _ := strconv.Atoi(os.Args[i]); return n }

func main() {
	ctx, name := context.Background(), os.Args[2]
	c, err := client.Open(os.Args[1], client.Options{Dial: func(ctx context.Context, node, address string) (net.Conn, error) {
		if len(os.Args) > 6 && node != os.Args[6] {
			return nil, errors.New("this member reaches only its own node")
		}
		tcp, err := net.Dial("tcp", address)
		if err != nil || number(5) == 0 {
			return tcp, err
		}
		f := &far{tcp, make(chan packet, 4096), time.Duration(number(5)) * time.Millisecond}
		go func() {
			for p := range f.line {
				time.Sleep(time.Until(p.due))
				tcp.Write(p.data)
			}
		}()
		return f, nil
	}})
	if err == nil {
		_, err = c.Write(ctx, trade.AppendRecord("warm", name, nil, false))
	}
	if err != nil {
		fmt.Println("not set up:", err)
		os.Exit(2)
	}
	time.Sleep(time.Second)
	var writes []entry.Write
	for i := range number(3) {
		id := fmt.Sprint("shipper1/", strings.ToUpper(name), i)
		noted := id
		if number(4) == 0 {
			noted += "X"
		}
		writes = append(writes, trade.NoteBill(noted, id, trade.Commitment{1}), trade.IssueBill(id, 0, trade.BillTerms{Commitment: trade.Commitment{2}, Holder: trade.Party{Member: "bank1"}}))
	}
	writes = append(writes, trade.PutRecord(name, 0, []byte("unrelated"), false))
	errs, all, began := make([]error, len(writes)), new(sync.WaitGroup), time.Now()
	all.Add(len(writes))
	c.Submit(ctx, writes, func(i int, _ *client.Saved, err error) { errs[i] = err; all.Done() })
	all.Wait()
	took, failed := time.Since(began), 0
	for i, err := range errs {
		if err != nil && (i%2 == 1 || i == len(errs)-1) {
			if failed++; failed == 1 {
				fmt.Printf("write %d: %.200v\n", i, err)
			}
		}
	}
	fmt.Printf("%s: %d pairs took %v; %d of %d valid writes failed; the unrelated write: %.170v\n", name, number(3), took.Round(time.Millisecond), failed, number(3)+1, errs[len(errs)-1])
	if failed > 0 || took > 2*time.Second {
		os.Exit(1)
	}
}
