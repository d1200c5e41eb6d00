// Writes records until its input closes or it has written COUNT, and prints the receipt of each saved one on a line.
// The arguments are PROFILE WORKERS VALUE-BYTES COUNT PREFIX.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

func main() {
	c, err := client.Open(os.Args[1], client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	workers, _ := strconv.Atoi(os.Args[2])
	size, _ := strconv.Atoi(os.Args[3])
	count, _ := strconv.ParseInt(os.Args[4], 10, 64)
	ctx, stop := context.WithCancel(context.Background())
	go func() { _, _ = io.Copy(io.Discard, os.Stdin); stop() }()
	var next atomic.Int64
	var all sync.WaitGroup
	for range workers {
		all.Go(func() {
			for i := next.Add(1); i <= count && ctx.Err() == nil; i = next.Add(1) {
				value := make([]byte, size)
				_, _ = rand.Read(value)
				call, cancel := context.WithTimeout(ctx, 10*time.Second)
				saved, err := c.Write(call, trade.PutRecord(fmt.Sprint(os.Args[5], i), 0, value, false))
				if cancel(); err == nil {
					var line bytes.Buffer
					_ = json.Compact(&line, saved.Receipt().Marshal())
					fmt.Printf("%s%d %s\n", os.Args[5], i, line.Bytes())
				}
			}
		})
	}
	all.Wait()
	_ = c.Close()
}
