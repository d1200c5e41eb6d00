package join

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/wake"
)

// comings is a Peers whose followers depend on the time, and whose connections carry nothing.
type comings func() []string

func (c comings) Sources() (followers []string, leader string) { return c(), "" }

func (comings) Listed() []governance.Peer { return nil }

func (comings) Dial(context.Context, string) (net.Conn, error) {
	near, _ := net.Pipe()
	return near, nil
}

func nobodyBanned(string) bool { return false }

// Each job takes a second of a source's pace, so the length of the pass shows how many sources it used.
func TestALongPassKeepsItsNumberOfSources(t *testing.T) {
	const jobs = 100 * maxSources
	var all []string
	for i := range maxSources + 2 {
		all = append(all, string(rune('a'+i)))
	}
	for name, isUp := range map[string]func(source string, second int) bool{
		"one link was up first": func(source string, second int) bool { return source == "a" || second > 0 },
		"they restart in turn":  func(source string, second int) bool { return second/5 != int(source[0]-'a')+1 },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				began := time.Now()
				second := func() int { return int(time.Since(began) / time.Second) }
				n := &Node{Peers: comings(func() (up []string) {
					for _, source := range all {
						if isUp(source, second()) {
							up = append(up, source)
						}
					}
					return up
				})}
				var atOnce atomic.Int32
				result := n.share(t.Context(), n.sources(0, nobodyBanned), 1, jobs, func(l *link, _ int) error {
					if !isUp(l.name, second()) {
						return net.ErrClosed
					}
					if count := atOnce.Add(1); count > maxSources {
						t.Errorf("it uses %d sources at once", count)
					}
					defer atOnce.Add(-1)
					time.Sleep(time.Second)
					return nil
				})
				if result.done != jobs || second() > jobs/maxSources+10 {
					t.Errorf("it did %d jobs of %d in %d s", result.done, jobs, second())
				}
			})
		})
	}
}

// Otherwise the leader, which is asked only after passes that brought nothing, would never be.
func TestAPassThatGetsNowhereEnds(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		n := &Node{Peers: comings(func() []string { return []string{"a", "b"} })}
		failsAfter := map[string]time.Duration{"a": 2500 * time.Millisecond, "b": 4300 * time.Millisecond}
		var tries atomic.Int32
		result := n.share(ctx, n.sources(0, nobodyBanned), 1, 10, func(l *link, _ int) error {
			tries.Add(1)
			wake.Sleep(ctx, failsAfter[l.name])
			return net.ErrClosed
		})
		if tries.Load() != 2 || !errors.Is(result.err, net.ErrClosed) {
			t.Errorf("it made %d tries, and ended with %v", tries.Load(), result.err)
		}
	})
}
