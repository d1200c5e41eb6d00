package client

import (
	"cmp"

	"tidewater.example/tidewater/internal/attempts"
	"tidewater.example/tidewater/internal/protocol"
)

// logs yields the logs of those writes whose attempts are kept, with their places in the flight.
func (f *flight) logs(yield func(int, *attempts.Log) bool) {
	for i, write := range f.Writes {
		if log := write.Call.Owner.(*submission).log; log != nil && !yield(i, log) {
			return
		}
	}
}

func (f *flight) traceSent(to *node) {
	for _, log := range f.logs {
		log.Begin(f, to.name)
	}
}

func (f *flight) traceRecall() {
	for _, log := range f.logs {
		log.End(f, f.link.node.name, "recalled")
	}
}

var outcomeNames = [...]string{
	protocol.Saved: "saved", protocol.Duplicate: "duplicate", protocol.Refused: "refused", protocol.NotNow: "not now", protocol.Unknown: "unknown",
}

// traceAnswer takes a reply that has a result for each write, or else an error.
func (f *flight) traceAnswer(from *node, reply *protocol.WriteReply, err error) {
	for i, log := range f.logs {
		if err != nil {
			log.End(f, from.name, err.Error())
		} else if r := &reply.Results[i]; r.Rule == "" {
			log.End(f, from.name, outcomeNames[r.Outcome])
		} else {
			log.End(f, from.name, outcomeNames[r.Outcome]+" ("+r.Rule+")")
		}
	}
}

// send puts a question to a node.
func (q *question) send(l *link, w waiter) (number uint64, err error) {
	if number, err = l.send(q.kind, q.body, openCall{waiter: w, patient: q.wait > 0}); err == nil && q.flight != nil {
		q.flight.traceSent(l.node)
	}
	return number, err
}

func (q *question) traceAnswer(from *link, a answer) {
	if q.flight == nil {
		return
	}
	reply, err := refusalsMatter{writes: q.flight.Writes}.read(a.body)
	q.flight.traceAnswer(from.node, reply, cmp.Or(a.err, err))
}
