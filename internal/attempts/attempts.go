// Package attempts lets the fault suite see each copy that the SDK sends of a write, so that a late write explains itself.
package attempts

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Attempt is one copy of a write.
type Attempt struct {
	Node        string
	Sent, Ended time.Time // Ended is zero while it is under way
	Answer      string

	request any
}

// Log is the attempts at one write. It is safe for concurrent use.
type Log struct {
	mu       sync.Mutex
	attempts []Attempt
}

type logKey struct{}

// Keep returns a context for a call that submits one write, and the log that the call will fill.
func Keep(ctx context.Context) (context.Context, *Log) {
	log := new(Log)
	return context.WithValue(ctx, logKey{}, log), log
}

// Of returns a context's log, or nil.
func Of(ctx context.Context) *Log {
	log, _ := ctx.Value(logKey{}).(*Log)
	return log
}

// Begin notes that the write has left for a node. Any comparable value may stand for its request.
func (l *Log) Begin(request any, node string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.attempts = append(l.attempts, Attempt{Node: node, Sent: time.Now(), request: request})
}

// End notes what has become of a request at a node. One that was given up may be answered after all, and then both are kept.
func (l *Log) End(request any, node, answer string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, a := range slices.Backward(l.attempts) {
		if a.request == request && a.Node == node {
			if a.Answer != "" {
				answer = a.Answer + ", then " + answer
			}
			l.attempts[i].Ended, l.attempts[i].Answer = time.Now(), answer
			return
		}
	}
}

// All returns the attempts so far, oldest first.
func (l *Log) All() []Attempt {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.attempts)
}
