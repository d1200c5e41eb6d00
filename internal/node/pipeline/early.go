package pipeline

import "tidewater.example/tidewater/internal/node/replica"

// earlyAppends is how many appends may wait for the disk at once. They come about once a millisecond, and a
// busy disk takes several for a batch of reads.
const earlyAppends = 16

// prepareEarly begins to prepare an append beside the ones before it, if their rows come from the disk. One after
// another they would wait for it in turn, and fall behind. It returns nil if it has not begun, and otherwise a channel
// that closes once the message is prepared.
func (p *Pipeline) prepareEarly(message *replica.Message) <-chan struct{} {
	if !message.InStream() || len(message.Entries) == 0 || !p.State.IsCold() {
		return nil
	}
	prepared := make(chan struct{})
	select {
	case p.early <- func() { p.Replica.Prepare(message); close(prepared) }:
		return prepared
	case <-p.stopped:
		return nil
	}
}

func (p *Pipeline) prepareAppends() {
	for {
		select {
		case prepare := <-p.early:
			prepare()
		case <-p.stopped:
			return
		}
	}
}
