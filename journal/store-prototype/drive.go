package main

import (
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/tidewater/journal/store-prototype/kv"
	"tidewater.example/tidewater/journal/store-prototype/traffic"
)

// driver plays the node: it fetches a batch's rows, checks them, and applies its changes, one batch at a time.
type driver struct {
	store kv.Store
	model *traffic.Model
	batch traffic.Batch
}

func (d *driver) step(count int, skewed, blind bool) (fetch time.Duration, err error) {
	d.model.Next(&d.batch, count, skewed)
	if !blind {
		start := time.Now()
		if err := d.store.Fetch(d.batch.Reads); err != nil {
			return 0, err
		}
		fetch = time.Since(start)
		if err := d.batch.Check(); err != nil && *design != "floor" {
			return 0, err
		}
	}
	return fetch, d.store.Apply(d.batch.Changes, d.model.Position)
}

// recover brings the model to the store's position, untimed, and then replays what the crash lost.
func (d *driver) recover(stretches []stretch) (replayed uint64, took time.Duration, err error) {
	durable := d.store.Position()
	for _, s := range stretches {
		if end := min(s.End, durable); end > d.model.Position {
			d.model.Next(nil, int(end-d.model.Position), s.Skewed)
		}
	}
	start := time.Now()
	for _, s := range stretches {
		for err == nil && d.model.Position < s.End {
			_, err = d.step(int(min(uint64(*largestBatch), s.End-d.model.Position)), s.Skewed, *design == "floor")
		}
	}
	return d.model.Position - durable, time.Since(start), err
}

// drive makes the run's writes. At a given rate they fall due whether or not the store keeps up.
func (d *driver) drive() error {
	start := time.Now()
	whole, part, warming := newMeter(d), newMeter(d), true
	perPeriod := max(1, int(float64(*rate)*period.Seconds()))
	for done := 0; done < *writes && time.Since(start) < *limit; {
		count, due := min(*largestBatch, *writes-done), time.Now()
		if *rate > 0 {
			due = start.Add(time.Duration(done/perPeriod) * *period)
			for wait := time.Until(due); wait > 0; wait = time.Until(due) {
				span := unix.NsecToTimespec(int64(wait))
				_ = unix.Nanosleep(&span, nil) // time.Sleep may be a millisecond late
			}
			count = min(count, (int(time.Since(start) / *period)+1)*perPeriod-done)
		}
		if warming && time.Since(start) >= *warmUp {
			whole, part, warming = newMeter(d), newMeter(d), false
		}
		fetch, err := d.step(count, *skewed, *blind)
		if err != nil {
			return err
		}
		done += count
		whole.add(count, fetch, time.Since(due))
		if part.add(count, fetch, time.Since(due)); time.Since(part.start) >= *every {
			part.report("  part")
			part = newMeter(d)
		}
	}
	whole.report("whole")
	return nil
}
