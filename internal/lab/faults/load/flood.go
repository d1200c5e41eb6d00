package load

import (
	"fmt"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/trade"
)

// A flood is ten times the load, within these rates, from so many clients.
const (
	leastFlood   = 2000
	mostFlood    = 200_000
	floodClients = 4
)

// Flood offers writes as a member that has no part in the other traffic, and waits for their answers.
func (l *Load) Flood(member, label string, length time.Duration) error {
	gap := floodClients * time.Second / time.Duration(min(max(10*l.Rate, leastFlood), mostFlood))
	var all sync.WaitGroup
	for number := range floodClients {
		c, err := l.Open(member, 1)
		if err != nil {
			all.Wait()
			return err
		}
		all.Go(func() {
			defer c.Close()
			var answers sync.WaitGroup
			for start, sent := record.Now(), 0; record.Now().Sub(start) < length; sent++ {
				due, key := start.Add(time.Duration(sent)*gap), fmt.Sprint(l.prefix, "/", label, "/", number, "/", sent)
				time.Sleep(due.Sub(record.Now()))
				answers.Add(1)
				l.Submit(c, trade.PutRecord(key, 0, nil, false), record.Write{Call: due, Flood: true}, func(record.Write) { answers.Done() })
			}
			answers.Wait()
		})
	}
	all.Wait()
	return nil
}
