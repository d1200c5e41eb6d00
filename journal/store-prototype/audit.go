package main

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/journal/store-prototype/kv"
	"tidewater.example/tidewater/journal/store-prototype/traffic"
)

// chain is a hash of rows and their order.
type chain uint64

func (c *chain) add(key, value []byte) {
	*c = (*c+chain(kv.Hash(key)))*0x9e3779b97f4a7c15 + chain(kv.Hash(value))
}

func eachPart(parts []traffic.Part, work func(i int, part traffic.Part) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, part := range parts {
		group.Go(func() error { return work(i, part) })
	}
	return group.Wait()
}

// audit reads the whole store by ranges, as a joiner's source would, and compares it with the model.
func (d *driver) audit() error {
	if err := d.store.Flush(); err != nil {
		return err
	}
	parts := d.model.Parts(kv.Of(kv.Live, kv.Final, kv.Index), 0, 1)
	chains := make([]chain, len(parts))
	var rows, size atomic.Int64
	start, before := time.Now(), used()
	err := eachPart(parts, func(i int, part traffic.Part) error {
		var c chain
		var partRows, partBytes int
		err := d.store.Scan(part.Prefix, func(key, value []byte) bool {
			c.add(key, value)
			partRows, partBytes = partRows+1, partBytes+len(key)+len(value)
			return true
		})
		chains[i] = c
		rows.Add(int64(partRows))
		size.Add(int64(partBytes))
		return err
	})
	after, megabytes := used(), float64(size.Load())/1e6
	fmt.Printf("scanned %d rows, %.0f MB, at %.0f MB/s; %.0f MB/s for each core\n", rows.Load(), megabytes,
		megabytes/time.Since(start).Seconds(), megabytes/(after.user+after.system-before.user-before.system).Seconds())
	return errors.Join(err, d.timeLists(parts), eachPart(parts, func(i int, part traffic.Part) error {
		var want chain
		for row := range part.Rows {
			want.add(row.Key, row.Value)
		}
		if chains[i] != want {
			return fmt.Errorf("the rows under %q differ from the model's", part.Prefix)
		}
		return nil
	}))
}

// timeLists reads pages of 100 items from the lists of held bills.
func (d *driver) timeLists(parts []traffic.Part) error {
	var pages histogram
	for _, part := range parts {
		if !bytes.HasPrefix(part.Prefix, []byte("xh")) {
			continue
		}
		for _, digit := range "0123456789ABCDEF" {
			start, items := time.Now(), 0
			err := d.store.Scan(fmt.Appendf(nil, "%sbshipper1/%c", part.Prefix, digit), func(_, _ []byte) bool {
				items++
				return items < 100
			})
			if err != nil {
				return err
			}
			pages.add(time.Since(start), 1)
		}
	}
	fmt.Printf("a page of a list: p50 %.2f p99 %.2f ms\n", pages.milliseconds(0.5), pages.milliseconds(0.99))
	return nil
}
