package client_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/protocol"
)

// answerPingsAt has a node's pings go to answer, after lagBy has been set up.
func (f *fakes) answerPingsAt(node string, answer func(*fakeCall, *protocol.Pulse)) {
	f.change(func() {
		others := f.onCall
		f.onCall = func(call *fakeCall) bool {
			if call.node != node || call.Kind != protocol.KindWatch || must(protocol.ParseWatch(call.Body)).Wait > 0 {
				return others(call)
			}
			answer(call, &protocol.Pulse{Outlook: f.outlook(node), Time: f.now()})
			return true
		}
	})
}

// creepAt has the given nodes, or all, answer ever later, and returns how late that is by now.
func (f *fakes) creepAt(node string) (lag func() time.Duration) {
	began := time.Now()
	lag = func() time.Duration { return min(3*time.Second, time.Since(began)/2) }
	f.lagBy(func(at string) time.Duration {
		if node != "" && at != node {
			return 0
		}
		return lag()
	})
	return lag
}

// A link takes a delay that grows for a queue, so its node says that the path is full.
func TestAFullPathExcusesNoNodeWhoseOwnWayToTheLeaderIsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		at           string
		slow, leaves bool
	}{
		"only its way is slow":                   {"n2", true, true},
		"its packets are quick, and writes wait": {"n2", false, false},
		"every way is slow":                      {"", true, false},
	} {
		t.Run(name, func(t *testing.T) {
			abroad(t, func(t *testing.T, f *fakes, writer *client.Client) {
				lag := f.creepAt(c.at)
				f.answerPingsAt("n2", func(call *fakeCall, pulse *protocol.Pulse) {
					if pulse.Crowded, pulse.Trip = true, farTrip; c.slow {
						pulse.Trip += lag()
					}
					call.reply(pulse)
				})
				if worst := worstOf(t, writer, 0, 400); c.leaves && worst > 1500*time.Millisecond {
					t.Errorf("a write waited %v", worst)
				} else if !c.leaves && f.requestCount() != 400 {
					t.Errorf("400 writes took %d requests", f.requestCount())
				}
			})
		})
	}
}

// Steady writes over a delay that grows are always on their way, as an upload is.
func TestAnUploadExcusesNoNodeWhosePathIsSlow(t *testing.T) {
	for name, at := range map[string]string{"only its path is slow": "n2", "the client's own line is": ""} {
		t.Run(name, func(t *testing.T) {
			abroad(t, func(t *testing.T, f *fakes, c *client.Client) {
				lag := f.creepAt(at)
				f.answerPingsAt("n2", func(call *fakeCall, pulse *protocol.Pulse) {
					time.AfterFunc(lag(), func() { f.change(func() { call.reply(pulse) }) })
				})
				for due := time.Duration(0); due < 12*time.Second; due += protocol.ArrivalInterval {
					time.AfterFunc(due, func() { f.change(f.sayArrivingAt("n2")) })
				}
				if worst := worstOf(t, c, 0, 400); at != "" && worst > 1500*time.Millisecond {
					t.Errorf("a write waited %v", worst)
				} else if at == "" && f.requestCount() != 400 {
					t.Errorf("400 writes took %d requests", f.requestCount())
				}
				time.Sleep(5 * time.Second)
			})
		})
	}
}

func (f *fakes) sayArrivingAt(node string) func() {
	return func() {
		for _, conn := range f.conns {
			if conn.node == node {
				(&fakeCall{fakeConn: conn, fakes: f}).reply(protocol.Raw(nil))
			}
		}
	}
}

// A backlog sends a client back to a near node unproved, since the path is then most likely full. A neighbour spares that path nothing.
func TestABacklogSendsNoClientToANeighbourThatIsStillSlow(t *testing.T) {
	besideTwo(t, func(t *testing.T, f *fakes, c *client.Client) {
		f.change(func() { f.astray = map[string]bool{"n2": true} })
		time.Sleep(time.Second)
		resumes := time.Now().Add(3500 * time.Millisecond)
		f.lagBy(func(node string) time.Duration {
			return max(time.Until(resumes), map[string]time.Duration{"n2": 6 * time.Second}[node])
		})
		f.change(func() { clear(f.astray) })
		time.AfterFunc(3*time.Second, func() { save(t, c, record(101)) })
		saveAll(t, c, records(100))
		save(t, c, record(100))
		f.change(func() {
			if slices.Contains(f.entered, "n2") {
				t.Error("writes went to n2")
			}
		})
		time.Sleep(6 * time.Second)
	})
}

// besideTwo runs a story with a client that is beside n2 and n3, and prefers n2.
func besideTwo(t *testing.T, story func(t *testing.T, f *fakes, c *client.Client)) {
	bubble.Run(t, func(t *testing.T) {
		f := newFakes(t)
		f.roundTrip, f.near = farTrip, map[string]time.Duration{"n2": time.Millisecond, "n3": time.Millisecond}
		f.trusted = []string{"n1", "n2"}
		c := f.open("", client.Options{MaxBatch: 1})
		time.Sleep(time.Second)
		story(t, f, c)
	})
}
