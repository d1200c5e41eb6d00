// Command job gives a put up at a paused entry node, saves another through the rest, and prints which the record ends with.
package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

func main() {
	entryNode, pid, key := os.Args[2], must(strconv.Atoi(os.Args[3])), os.Args[4]
	var reachesAll atomic.Bool
	c := must(client.Open(os.Args[1], client.Options{Dial: func(ctx context.Context, node, address string) (net.Conn, error) {
		if node != entryNode && !reachesAll.Load() {
			return nil, errors.New("no route")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}}))
	defer c.Close()
	put := func(value string, limit time.Duration) (*client.Saved, error) {
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		defer cancel()
		return c.Write(ctx, trade.AppendRecord(key, key+"-"+value, []byte(value), false))
	}
	must(put("first", time.Minute))
	must(0, syscall.Kill(pid, syscall.SIGSTOP))
	time.Sleep(20 * time.Millisecond) // for all its threads to stop
	if _, err := put("abandoned", 100*time.Millisecond); client.ResultOf(err) != client.Unknown {
		panic(fmt.Sprint("the put at the paused node ends with ", err))
	}
	reachesAll.Store(true)
	must(put("confirmed", time.Minute))
	must(0, syscall.Kill(pid, syscall.SIGCONT))
	time.Sleep(2 * time.Second)
	fmt.Println(string(must(c.Record(context.Background(), client.Read{}, key)).Value))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
