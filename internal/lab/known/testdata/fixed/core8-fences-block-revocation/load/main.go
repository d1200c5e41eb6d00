// The holder of a writer key, with the unchanged SDK. It gives up writes until its fences live for 55 s, and then
// sends 30,000 writes in such fences. It does so every 10 s, and prints a line after each round.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

func main() {
	c, err := client.Open(os.Args[1], client.Options{})
	if err != nil {
		panic(err)
	}
	serial := 0
	name := func() string { serial++; return fmt.Sprint("r", serial) }
	hot := func() entry.Write { return trade.AppendRecord("hot", name(), []byte("v"), false) }
	for {
		began, ahead := time.Now(), int64(0)
		for os.Args[2] == "give-up" && ahead < 57_000 && time.Since(began) < time.Minute {
			ctx, cancel := context.WithTimeout(context.Background(), 500*time.Microsecond)
			_, err := c.Write(ctx, hot())
			cancel()
			if e, ok := errors.AsType[*client.Error](err); ok && e.MayBeSaved {
				ahead = int64(e.Until) - time.Now().UnixMilli()
			}
		}
		began = time.Now()
		var all sync.WaitGroup
		var saved atomic.Int64
		for range 150 {
			writes := []entry.Write{hot()}
			for len(writes) < 200 {
				writes = append(writes, trade.PutRecord(name(), 0, []byte("v"), false))
			}
			all.Add(len(writes))
			c.Submit(context.Background(), writes, func(_ int, _ *client.Saved, err error) {
				if err == nil {
					saved.Add(1)
				}
				all.Done()
			})
		}
		all.Wait()
		fmt.Println(saved.Load())
		time.Sleep(10*time.Second - time.Since(began))
	}
}
