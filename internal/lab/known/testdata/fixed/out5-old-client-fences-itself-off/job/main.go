// Command job gives a put up, sends it again together with a new one, and times the next put on that record.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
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
	defer c.Close()
	patience, _ := time.ParseDuration(os.Args[2])
	put := func(key, value string, limit time.Duration) error {
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		defer cancel()
		_, err := c.Write(ctx, trade.AppendRecord(key, key+"-"+value, []byte(value), false))
		return err
	}
	if err := put("warm", "up", time.Minute); err != nil {
		panic(err)
	}
	for round, late := 0, 0; round < 20 && late < 2; round++ {
		time.Sleep(130 * time.Millisecond)
		key := fmt.Sprint("box", round)
		first := put(key, "loaded", patience)
		writes := []entry.Write{trade.AppendRecord(key, key+"-loaded", []byte("loaded"), false), trade.AppendRecord(key, key+"-shipped", []byte("shipped"), false)}
		results := make(chan error, 2)
		ctx := context.Background()
		c.Submit(ctx, writes, func(_ int, _ *client.Saved, err error) { results <- err })
		if err := errors.Join(<-results, <-results); err != nil {
			panic(err)
		}
		began := time.Now()
		err := put(key, "delivered", 10*time.Second)
		if time.Since(began) > 2*time.Second {
			late++
		}
		fmt.Printf("%.2f %v %v\n", time.Since(began).Seconds(), client.ResultOf(first) == client.Unknown, err)
	}
}
