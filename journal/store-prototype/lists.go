package main

import (
	"fmt"
	"time"
)

// timeFirstRows times the first hundred rows of some members' lists, right after the writes.
func (d *driver) timeFirstRows() error {
	for _, prefix := range []string{"xhbank1\x00", "xhinsurer2\x00", "xashipper1\x00"} {
		const times = 200
		start, rows := time.Now(), 0
		for range times {
			rows = 0
			if err := d.store.Scan([]byte(prefix), func(_, _ []byte) bool { rows++; return rows < 100 }); err != nil {
				return err
			}
		}
		fmt.Printf("list %q: %d rows in %v\n", prefix, rows, time.Since(start)/times)
	}
	return nil
}
