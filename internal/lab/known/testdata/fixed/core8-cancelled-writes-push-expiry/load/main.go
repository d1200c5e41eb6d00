// One SDK client gives up many writes on one record. Then it, and a second client of that member, write as usual.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

func must[T any](v T, err error) T {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	return v
}

var serial int

func put(c *client.Client, key, value string, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	serial++
	_, err := c.Write(ctx, trade.AppendRecord(key, fmt.Sprint("r", serial), []byte(value), false))
	return err
}

func leader(dir string) (pid int) {
	for ; pid == 0; time.Sleep(50 * time.Millisecond) {
		for _, node := range must(filepath.Glob(dir + "/nodes/*")) {
			var s struct{ Metrics string }
			json.Unmarshal(must(os.ReadFile(node+"/node.json")), &s)
			if strings.Contains(string(must(io.ReadAll(must(http.Get("http://"+s.Metrics+"/metrics")).Body))), "\ntidewater_leads 1") {
				fmt.Sscan(string(must(os.ReadFile(node+"/pid"))), &pid)
			}
		}
	}
	return pid
}

func main() {
	dir, limit := os.Args[1], must(time.ParseDuration(os.Args[2]))
	a := must(client.Open(dir+"/members/bank1", client.Options{}))
	defer a.Close()
	b := must(client.Open(dir+"/members/bank1", client.Options{}))
	defer b.Close()
	must(0, put(a, "rate", "0", 10*time.Second))
	var most, ahead float64
	var givenUp int
	stream := func(goal float64, longest time.Duration) {
		began := time.Now()
		for ahead = 0; ahead < goal && time.Since(began) < longest; {
			if e, ok := errors.AsType[*client.Error](put(a, "rate", "1", limit)); ok && e.MayBeSaved {
				ahead, givenUp = float64(int64(e.Until)-time.Now().UnixMilli())/1000, givenUp+1
				most = max(most, ahead)
			}
		}
		fmt.Fprintf(os.Stderr, "after %.1f s and %d writes given up in all, Until is %.1f s ahead\n", time.Since(began).Seconds(), givenUp, ahead)
	}
	stream(50, 30*time.Second)
	time.Sleep(time.Second)
	began := time.Now()
	err := put(b, "rate", "2", 40*time.Second)
	wait := time.Since(began).Seconds()
	fmt.Fprintf(os.Stderr, "on the idle ledger, the other client's write took %.2f s: %v\n", wait, err)

	stream(85, 60*time.Second)
	older := 0
	for round := range 4 {
		key := fmt.Sprint("box", round)
		must(0, put(a, key, "packed", 20*time.Second))
		pid := leader(dir)
		syscall.Kill(pid, syscall.SIGSTOP)
		put(a, key, "loaded", 200*time.Millisecond)
		err := put(a, key, "delivered", 20*time.Second)
		syscall.Kill(pid, syscall.SIGCONT)
		must(0, err)
		time.Sleep(2 * time.Second)
		row := must(a.Get(context.Background(), client.Read{}, trade.RecordKey(key))).Values[0]
		if string(must(trade.DecodeRecord(key, row)).Value) != "delivered" {
			older++
		}
	}
	fmt.Println(most, wait, older)
}
