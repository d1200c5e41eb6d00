package faults

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/lab/faults/record"
)

// A node that counts as down excuses waits: even a moment of it can split the time for which a majority
// was up, and so pass a write that was late. Hence a node counts as up unless several tries in a row agree.

const (
	probeInterval = 50 * time.Millisecond
	// Shorter than TCP's first retransmission, so that a try speaks of the moment it began.
	probeTimeout = 900 * time.Millisecond
	// A refusal comes from a closed port. Silence may be lost packets or a full accept queue, so it must last.
	refusalsNeeded = 2
	silencesNeeded = 10
)

// outcome is what became of one try of a port.
type outcome uint8

const (
	reached outcome = iota
	refused
	silent
	unsent // this machine lacked the means, which says nothing of the node
)

type try struct {
	at record.Instant
	outcome
}

func knock(address string) outcome {
	conn, err := net.DialTimeout("tcp", address, probeTimeout)
	errno, _ := errors.AsType[syscall.Errno](err)
	switch {
	case err == nil:
		conn.Close()
		return reached
	case errno == syscall.ECONNREFUSED:
		return refused
	case slices.Contains([]syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.EADDRNOTAVAIL, syscall.ENOBUFS, syscall.ENOMEM}, errno):
		return unsent
	}
	return silent
}

// probe calls knock at a steady pace until ctx ends, without waiting for earlier tries.
func probe(ctx context.Context, knock func() outcome) (tries []*try) {
	var open sync.WaitGroup
	for ; ctx.Err() == nil; time.Sleep(probeInterval) {
		next := &try{at: record.Now()}
		tries = append(tries, next)
		open.Go(func() { next.outcome = knock() })
	}
	open.Wait()
	return tries
}

// downtimes returns when a node was down, by its tries in order. Between two tries that reached it, that is from
// the first convincing streak of failures to the end of the last, so a try lost at either end adds nothing.
func downtimes(node string, tries []*try) (faults []record.Fault) {
	down := false
	for first, next := 0, 0; first < len(tries); first = next {
		kind := tries[first].outcome
		for next < len(tries) && tries[next].outcome == kind {
			next++
		}
		if kind == reached {
			down = false
		} else if streak := next - first; kind == refused && streak >= refusalsNeeded || kind == silent && streak >= silencesNeeded {
			if !down {
				faults = append(faults, record.Fault{Kind: "unreachable", Nodes: []string{node}, Down: []string{node}, From: tries[first].at})
			}
			// If the next try came late, this machine stalled, and the node may have been up meanwhile.
			down, faults[len(faults)-1].To = true, min(tries[next-1].at.Add(probeInterval), tries[min(next, len(tries)-1)].at)
		}
	}
	return faults
}
