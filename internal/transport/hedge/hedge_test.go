package hedge

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/bubble"
)

const (
	pause = 100 * time.Millisecond
	never = time.Hour
)

var errRefused = errors.New("refused")

func wait(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestTheFirstAnswerIsTaken(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		takes  []time.Duration // each attempt; one that is negative is refused
		repeat bool
		winner int // -1 for a refusal
		after  time.Duration
	}{
		"dead ways cost a pause each":        {takes: []time.Duration{never, never, ms}, winner: 2, after: 2*pause + ms},
		"a slow way is not given up":         {takes: []time.Duration{5 * pause, never}, winner: 0, after: 5 * pause},
		"a refusal costs no pause":           {takes: []time.Duration{-ms, ms}, winner: 1, after: 2 * ms},
		"a refusal does not end a slow way":  {takes: []time.Duration{3 * pause, -ms}, winner: 0, after: 3 * pause},
		"all ways refuse":                    {takes: []time.Duration{-ms, -ms}, winner: -1, after: 2 * ms},
		"a lost attempt is repeated":         {takes: []time.Duration{never, ms}, repeat: true, winner: 1, after: pause + ms},
		"a refusal answers for the only way": {takes: []time.Duration{never, -ms}, repeat: true, winner: -1, after: pause + ms},
	} {
		bubble.Run(t, func(t *testing.T) {
			race := Race[int]{Pause: pause, Attempt: func(ctx context.Context, number int) (int, error) {
				if err := wait(ctx, test.takes[number].Abs()); err != nil || test.takes[number] > 0 {
					return number, err
				}
				return 0, errRefused
			}}
			began, run := time.Now(), race.Repeat
			if !test.repeat {
				run = func(ctx context.Context) (int, error) { return race.Among(ctx, len(test.takes)) }
			}
			winner, err := run(t.Context())
			if errors.Is(err, errRefused) {
				winner, err = -1, nil
			}
			if winner != test.winner || err != nil || time.Since(began) != test.after {
				t.Errorf("%s: attempt %d, %v, after %v", name, winner, err, time.Since(began))
			}
		})
	}
}

// The path comes back so slow that only a patient attempt can succeed.
func TestALongOutagePilesUpFewAttemptsAndASlowPathStillWins(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const slow, timeout = 20 * pause, 50 * pause
		var mu sync.Mutex
		open, most, healed := 0, 0, time.Now().Add(time.Minute)
		count := func(more int) {
			mu.Lock()
			defer mu.Unlock()
			open, most = open+more, max(most, open+more)
		}
		_, err := Race[int]{Pause: pause, Attempt: func(ctx context.Context, _ int) (int, error) {
			count(1)
			defer count(-1)
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if time.Now().Before(healed) {
				return 0, wait(ctx, never)
			}
			return 0, wait(ctx, slow)
		}}.Repeat(t.Context())
		if late := time.Since(healed); err != nil || late > slow+patientEvery*pause || most > 13 || open != 0 {
			t.Errorf("%v, %v after the outage; %d attempts were open at once, and %d still are", err, late, most, open)
		}
	})
}

func TestASuccessThatComesSecondIsDiscarded(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		discarded := -1
		winner, _ := Race[int]{Pause: pause, Discard: func(number int) { discarded = number }, Attempt: func(ctx context.Context, number int) (int, error) {
			if number == 0 {
				<-ctx.Done()
			}
			return number, nil
		}}.Among(t.Context(), 2)
		if winner != 1 || discarded != 0 {
			t.Errorf("%d has won, and %d was discarded", winner, discarded)
		}
	})
}

func TestADialOutlastsLostLookupsAndDeadAddresses(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var lookups atomic.Int32
		var delay atomic.Int64
		var live atomic.Value
		live.Store("192.0.2.2")
		d := &Dialer{
			lookup: func(ctx context.Context, _ string) ([]string, error) {
				if lookups.Add(1) == 1 {
					return nil, wait(ctx, never)
				}
				return []string{"192.0.2.1", live.Load().(string)}, wait(ctx, time.Duration(delay.Load()))
			},
			connect: func(ctx context.Context, _, address string) (net.Conn, error) {
				if address != live.Load().(string)+":7001" {
					return nil, wait(ctx, never)
				}
				return new(net.TCPConn), nil
			},
		}
		dial := func(what string, want time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			began := time.Now()
			if _, _ = d.Dial(ctx, "node.example:7001"); time.Since(began) != want {
				t.Errorf("%s, a dial takes %v", what, time.Since(began))
			}
		}
		dial("with a lost lookup and a dead address", 3*dialPause)
		delay.Store(int64(5 * time.Second))
		var crowd sync.WaitGroup
		for range 100 {
			crowd.Go(func() { dial("with the first name server dead", 2*dialPause) })
		}
		if crowd.Wait(); lookups.Load() > 4 {
			t.Errorf("a crowd of dials has made %d lookups", lookups.Load())
		}
		time.Sleep(time.Minute)
		live.Store("192.0.2.3")
		dial("while the answer about a move is on its way", 3*time.Second)
		time.Sleep(time.Minute)
		dial("once that has come", 2*dialPause)
		time.Sleep(time.Minute)
	})
}

func TestANameThatFailsToResolveKeepsItsLastAddress(t *testing.T) {
	for _, failure := range []*net.DNSError{{Err: "server misbehaving", IsTemporary: true}, {Err: "no such host", IsNotFound: true}, {Err: "connection refused"}} {
		bubble.Run(t, func(t *testing.T) {
			answer, live := "192.0.2.1", "192.0.2.1"
			d := &Dialer{
				lookup: func(context.Context, string) ([]string, error) {
					if answer == "" {
						return nil, failure
					}
					return []string{answer}, nil
				},
				connect: func(_ context.Context, _, address string) (net.Conn, error) {
					if address != live+":7001" {
						return nil, errors.New("nothing listens")
					}
					return new(net.TCPConn), nil
				},
			}
			for _, step := range []struct {
				host, answer, live string
				connects           bool
			}{
				{"node.example", "192.0.2.1", "192.0.2.1", true},
				{"node.example", "", "192.0.2.1", true},
				{"other.example", "", "192.0.2.1", false},
				{"node.example", "", "192.0.2.2", false},
				{"node.example", "192.0.2.2", "192.0.2.2", true},
				{"node.example", "", "192.0.2.2", true},
			} {
				answer, live = step.answer, step.live
				if _, err := d.Dial(t.Context(), step.host+":7001"); (err == nil) != step.connects || err != nil && !strings.Contains(err.Error(), failure.Err) {
					t.Errorf("under %q, %+v gives %v", failure.Err, step, err)
				}
			}
		})
	}
}
