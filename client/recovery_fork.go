package client

import (
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/receipt"
)

// An order does not say on which side of a fork a session was, and may not know of the fork. So a profile asks the new nodes for the checkpoints that it had seen
// before, and notes in an empty file that it has their answer. Until then, each of its clients asks again.

// forkPatience is how long Close waits for that answer, so that a short command gets it too. It does not wait once every node in reach has
// failed to give it, since old history may be missing for days.
const forkPatience = 2 * time.Second

// seekFork calls Options.Recovered in the background if the session was on a side of a fork that the orders have given up.
func (c *Client) seekFork(trust *receipt.Trust) {
	if c.options.Recovered == nil || trust.Order() == nil || !c.enter() {
		return
	}
	done := make(chan struct{})
	c.forkSought.Store(&done)
	release := sync.OnceFunc(func() { close(done) })
	seeker := c.on(errand{afterVainRound: release})
	go func() {
		defer c.background.Done()
		defer release()
		for c.Order() == trust {
			if err := seeker.tellOfFork(c.life, trust); err == nil || ResultOf(err) == Refused || !c.sleep(network.LongestPause, nil) {
				return
			}
		}
	}()
}

func (c *Client) tellOfFork(ctx context.Context, trust *receipt.Trust) error {
	present, asked := installed.EraOf(trust), false
	note := c.profile.path("compared-" + present.Name())
	if c.profile.Dir != "" {
		if _, err := onDisk(ctx, c.disk, func() (os.FileInfo, error) { return os.Stat(note) }); err == nil {
			return nil
		}
	}
	for steps, next := range present {
		then := present[:steps]
		seen, err := c.seen(ctx, then.Name())
		if err != nil {
			return err
		}
		standing, _ := present.Judge(installed.Place{Era: then, Size: seen.Size, Seen: seen})
		if standing != receipt.Stands || seen.Size <= 1 || slices.Contains(next.Base.Checkpoints, seen) {
			continue // The order itself has settled it.
		}
		lacks, err := c.historyLacks(ctx, seen)
		if asked = true; err != nil || c.Order() != trust {
			return err
		} else if lacks {
			c.options.Recovered(Recovery{Position: installed.Position(trust), PastBase: true})
			break
		}
	}
	if asked && !c.options.Ephemeral { // Without the note, the next client only asks again.
		_, _ = onDisk(ctx, c.disk, func() (bool, error) { return true, os.WriteFile(note, nil, 0o644) })
	}
	return nil
}

// awaitForkSought waits only if the new nodes have answered something else.
func (c *Client) awaitForkSought() {
	if done := c.forkSought.Load(); done != nil && c.verifier.LargestOf(era(c.Order())).Size > 0 {
		select {
		case <-*done:
		case <-time.After(forkPatience):
		}
	}
}
