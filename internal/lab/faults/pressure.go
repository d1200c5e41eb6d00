package faults

import (
	"context"
	"fmt"
	"os"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/record"
)

// watchProcessors records how late this machine wakes a sleeper.
func (t *exercise) watchProcessors(ctx context.Context) {
	const nap = 20 * time.Millisecond
	for ctx.Err() == nil {
		var sample record.Pressure
		for range 25 {
			before := time.Now()
			time.Sleep(nap)
			sample.Stall = max(sample.Stall, time.Since(before)-nap)
		}
		// Only Linux has the file. Elsewhere the load stays 0.
		text, _ := os.ReadFile("/proc/loadavg")
		_, _ = fmt.Sscan(string(text), &sample.Load)
		t.sample(sample)
	}
}

// watchDisk records how long the disk under the evidence takes to sync.
func (t *exercise) watchDisk(ctx context.Context) {
	file, err := os.CreateTemp(t.config.Dir, "sync")
	if t.must(err); err != nil {
		return
	}
	defer os.Remove(file.Name())
	defer file.Close()
	for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		before := time.Now()
		_, err := file.WriteAt([]byte{0}, 0)
		t.must(err)
		t.must(file.Sync())
		t.sample(record.Pressure{Sync: time.Since(before)})
	}
}

func (t *exercise) sample(sample record.Pressure) {
	sample.At = record.Now()
	t.Add(func(r *record.Record) { r.Pressure = append(r.Pressure, sample) })
}
