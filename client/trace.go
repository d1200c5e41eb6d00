package client

import (
	"cmp"

	"tidewater.example/tidewater/client/internal/network"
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

func (f *flight) traceSent(to *network.Node) {
	for _, log := range f.logs {
		log.Begin(f, to.Name)
	}
}

func (f *flight) traceRecall() {
	for _, log := range f.logs {
		log.End(f, f.link.Node.Name, "recalled")
	}
}

var outcomeNames = [...]string{
	protocol.Saved: "saved", protocol.Duplicate: "duplicate", protocol.Refused: "refused", protocol.NotNow: "not now", protocol.Unknown: "unknown",
}

// traceAnswer takes a reply that has a result for each write, or else an error.
func (f *flight) traceAnswer(from *network.Node, reply *protocol.WriteReply, err error) {
	for i, log := range f.logs {
		if err != nil {
			log.End(f, from.Name, err.Error())
		} else if r := &reply.Results[i]; r.Rule == "" {
			log.End(f, from.Name, outcomeNames[r.Outcome])
		} else {
			log.End(f, from.Name, outcomeNames[r.Outcome]+" ("+r.Rule+")")
		}
	}
}

// secondCopy traces a flight of refused writes that is put to other nodes as a question.
type secondCopy flight

func (s *secondCopy) Sent(to *network.Node) { (*flight)(s).traceSent(to) }

func (s *secondCopy) Heard(from *network.Node, a network.Answer) {
	reply, err := refusalsMatter{writes: s.Writes}.Read(a.Body)
	(*flight)(s).traceAnswer(from, reply, cmp.Or(a.Err, err))
}
