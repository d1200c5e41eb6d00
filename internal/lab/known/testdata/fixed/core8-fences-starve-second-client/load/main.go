// Two SDK clients share a profile and a record. One writes 200 times a second, and gives up every tenth write at once.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

func open() *client.Client {
	c, err := client.Open(os.Args[1], client.Options{})
	if err != nil {
		panic(err)
	}
	return c
}

func put(c *client.Client, ref string, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	_, err := c.Write(ctx, trade.AppendRecord("log", ref, []byte("v"), false))
	return err
}

func main() {
	a, b := open(), open()
	go func() {
		i := 0
		for range time.Tick(5 * time.Millisecond) {
			limit := 10 * time.Second
			if i++; i%10 == 0 && os.Args[2] == "give-up" {
				limit = 500 * time.Microsecond
			}
			go put(a, fmt.Sprint("a", i), limit)
		}
	}()
	time.Sleep(3 * time.Second)
	var worst time.Duration
	var calls, failed int
	for start := time.Now(); time.Since(start) < 25*time.Second; time.Sleep(200 * time.Millisecond) {
		began := time.Now()
		calls++
		if err := put(b, fmt.Sprint("b", calls), 10*time.Second); err != nil {
			fmt.Fprintln(os.Stderr, err)
			failed++
		}
		worst = max(worst, time.Since(began))
	}
	fmt.Println(worst.Seconds(), calls, failed)
}
