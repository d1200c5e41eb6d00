// Command writer saves a record of 4 kB every 20 ms for 15 s, as the profile that it is given. It prints when each
// write began and ended, in Unix milliseconds.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/trade"
)

func main() {
	c, err := client.Open(os.Args[1], client.Options{Timeout: 30 * time.Second})
	if err != nil {
		log.Fatal(err)
	}
	var all sync.WaitGroup
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		all.Go(func() {
			began, value := time.Now(), make([]byte, 4000)
			_, _ = rand.Read(value) // it cannot fail
			if _, err := c.Write(context.Background(), trade.PutRecord(rand.Text(), 0, value, false)); err != nil {
				log.Fatal(err)
			}
			fmt.Println(began.UnixMilli(), time.Now().UnixMilli())
		})
	}
	all.Wait()
}
