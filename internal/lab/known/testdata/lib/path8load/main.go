// A load through the public SDK, or with "proxy DELAY FROM=TO..." a TCP proxy that adds a delay each way.
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

var delay atomic.Int64

func pipe(to, from net.Conn) {
	type piece struct {
		at time.Time
		b  []byte
	}
	q := make(chan piece, 4096)
	go func() {
		defer close(q)
		buf := make([]byte, 256<<10)
		for {
			n, err := from.Read(buf)
			if err != nil {
				return
			}
			q <- piece{time.Now().Add(time.Duration(delay.Load())), append([]byte(nil), buf[:n]...)}
		}
	}()
	for p := range q {
		time.Sleep(time.Until(p.at))
		to.Write(p.b)
	}
	to.Close()
}

func proxy() {
	d, _ := time.ParseDuration(os.Args[2])
	delay.Store(int64(d))
	for _, route := range os.Args[3:] {
		from, to, _ := strings.Cut(route, "=")
		l, err := net.Listen("tcp", from)
		if err != nil {
			log.Fatal(err)
		}
		go func() {
			for {
				a, _ := l.Accept()
				b, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).Dial("tcp", to)
				if err != nil {
					a.Close()
					continue
				}
				go pipe(a, b)
				go pipe(b, a)
			}
		}()
	}
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		d, _ := time.ParseDuration(in.Text())
		delay.Store(int64(d))
	}
}

func main() {
	if os.Args[1] == "proxy" {
		proxy()
		return
	}
	as, only, prefix, record := flag.String("as", "", ""), flag.String("only", "", ""), flag.String("prefix", "k", ""), flag.String("record", "", "")
	size, window, count, keys := flag.Int("size", 20, ""), flag.Int("window", 1e6, ""), flag.Int("count", 1e9, ""), flag.Int("keys", 0, "")
	every, length, timeout := flag.Duration("every", 0, ""), flag.Duration("for", time.Hour, ""), flag.Duration("timeout", time.Minute, "")
	flag.Parse()
	o := client.Options{Ephemeral: true, Timeout: *timeout}
	if *only != "" || os.Getenv("BRIDGED") != "" {
		o.Dial = func(ctx context.Context, node, address string) (net.Conn, error) {
			if _, port, _ := net.SplitHostPort(address); os.Getenv("BRIDGED") != "" && node != "" {
				address = "10.9.0." + node[1:] + ":" + port
			}
			if *only != "" && node != *only {
				return nil, errors.New("no route")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	c, err := client.Open(*as, o)
	if err != nil {
		log.Fatal(err)
	}
	var mu sync.Mutex
	var out struct {
		Saved, Failed int
		Worst, Gap    float64
		PerSecond     []int
		Error         string
	}
	var rec *bufio.Writer
	if *record != "" {
		f, _ := os.Create(*record)
		rec = bufio.NewWriter(f)
		defer rec.Flush()
	}
	var all sync.WaitGroup
	room, began := make(chan struct{}, *window), time.Now()
	last, value := began, make([]byte, *size)
	for i := 0; i < *count && time.Since(began) < *length; i++ {
		room <- struct{}{}
		rand.Read(value)
		key, version := fmt.Sprint(*prefix, i), 0
		if *keys > 0 {
			key, version = fmt.Sprint(*prefix, i%*keys), i / *keys
		}
		sent := time.Now()
		all.Add(1)
		c.Submit(context.Background(), []entry.Write{trade.PutRecord(key, uint64(version), value, false)}, func(_ int, s *client.Saved, err error) {
			mu.Lock()
			defer all.Done()
			defer mu.Unlock()
			<-room
			out.Worst = max(out.Worst, time.Since(sent).Seconds())
			if err != nil {
				if out.Failed++; out.Error == "" {
					out.Error = err.Error()
				}
				return
			}
			if rec != nil {
				fmt.Fprintln(rec, key, version, s.Position, sent.UnixMicro(), time.Now().UnixMicro())
			}
			second := int(time.Since(began).Seconds())
			for len(out.PerSecond) <= second {
				out.PerSecond = append(out.PerSecond, 0)
			}
			out.PerSecond[second]++
			out.Saved, out.Gap, last = out.Saved+1, max(out.Gap, time.Since(last).Seconds()), time.Now()
		})
		time.Sleep(time.Until(began.Add(time.Duration(i+1) * *every)))
	}
	all.Wait()
	json.NewEncoder(os.Stdout).Encode(out)
	c.Close()
}
