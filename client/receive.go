package client

import (
	"errors"
	"fmt"
	"sync"

	"tidewater.example/tidewater/client/internal/network"
	"tidewater.example/tidewater/client/internal/verifier"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// inlineWrites is the largest request that is verified on its link's read loop. A larger one is worth
// the cost of waking another core.
const inlineWrites = 16

// checkers tends to give a goroutine the one that it used last, and so most likely for a neighbouring position.
var checkers = sync.Pool{New: func() any { return new(merkle.Checker) }}

func (f *flight) Answered(a network.Answer) {
	switch {
	case a.Err != nil:
		f.conclude(nil, nil, a.Err)
	case len(f.Writes) > inlineWrites:
		f.writer.client.background.Go(func() { f.receive(a) })
	case a.Crowded && f.writer.helpers.offer(reply{f, a}):
	default:
		f.receive(a)
	}
}

func (f *flight) receive(a network.Answer) {
	var room [1]protocol.Result
	saved, reply, err := f.check(a, room[:0])
	if errors.Is(err, receipt.ErrUnknownSet) {
		f.writer.client.background.Go(func() { f.receiveWithLineage(a) })
		return
	}
	f.conclude(saved, &reply, err)
}

func (f *flight) receiveWithLineage(a network.Answer) {
	var saved []Saved
	var reply protocol.WriteReply
	err := f.link.WithLineage(f.writer.client.life, func() (err error) {
		saved, reply, err = f.check(a, nil)
		return err
	})
	f.conclude(saved, &reply, err)
}

func (f *flight) check(a network.Answer, room []protocol.Result) (saved []Saved, reply protocol.WriteReply, err error) {
	if reply, err = protocol.ParseWriteReplyIn(room, a.Body); err == nil {
		saved, err = f.verify(&reply, a.Certificate)
	}
	return saved, reply, err
}

func (f *flight) conclude(saved []Saved, reply *protocol.WriteReply, err error) {
	if f.traceAnswer(f.link.Node, reply, err); err != nil {
		f.failed(err, false)
	} else {
		f.settle(reply, saved)
	}
}

// verify proves every write that a reply calls saved. Each leaf is hashed from the client's own copy of
// the body, so a node cannot pass off another write, nor another member's. It leaves no denial at a position that is not certified.
func (f *flight) verify(reply *protocol.WriteReply, certificate *verifier.Certified) ([]Saved, error) {
	if len(reply.Results) != len(f.Writes) {
		return nil, fmt.Errorf("it has %d results for %d writes", len(reply.Results), len(f.Writes))
	}
	c := f.writer.client
	checker := checkers.Get().(*merkle.Checker)
	defer checkers.Put(checker)
	var (
		saved   = make([]Saved, len(f.Writes))
		scratch = make([]byte, 0, 512)
		leaves  []merkle.Hash // of the writes that share the reply's proof
		first   uint64
		made    bool // this request has made those entries
	)
	for i := range reply.Results {
		result, body := &reply.Results[i], f.Writes[i].Body
		if result.Outcome == protocol.Unknown {
			continue
		}
		if certificate == nil {
			return nil, errors.New("the certificate is missing")
		}
		if err := c.verifier.Check(certificate); err != nil {
			return nil, err
		}
		if result.Outcome > protocol.Duplicate { // its size will enter the session
			if reply.Size > certificate.Size {
				return nil, fmt.Errorf("it denies a write at size %d, with a certificate for %d", reply.Size, certificate.Size)
			}
			// An honest node's state may be ahead of its certificate too, but the entry that has won is not.
			result.Position = min(result.Position, certificate.Size-1)
			continue
		}
		header, rest, err := entry.ParseHeader(result.Header)
		if err != nil || len(rest) > 0 || header.Member != f.request.Member {
			return nil, fmt.Errorf("the entry at position %d is not this member's write", result.Position)
		}
		scratch = append(append(scratch[:0], result.Header...), body...)
		leaf, s := merkle.LeafHash(scratch), &saved[i]
		*s = Saved{
			Position: result.Position, Time: header.Time, Duplicate: result.Outcome == protocol.Duplicate,
			header: result.Header, body: body, path: result.Path, verifier: c.verifier, certificate: certificate.Certificate,
		}
		switch {
		case !s.Duplicate && len(saved) == 1:
			s.path = reply.Proof
			fallthrough
		case s.Duplicate:
			if err := checker.Inclusion(leaf, s.Position, certificate.Size, s.path, certificate.Root); err != nil {
				return nil, err
			}
			s.Duplicate = s.Duplicate || !f.made(&header)
		case leaves == nil:
			first, leaves, made = s.Position, append(make([]merkle.Hash, 0, len(saved)-i), leaf), f.made(&header)
		case s.Position == first+uint64(len(leaves)):
			leaves = append(leaves, leaf)
		default:
			return nil, errors.New("the positions of a request are not consecutive")
		}
	}
	if leaves == nil {
		return saved, nil
	}
	span, err := checker.Range(first, leaves, certificate.Size, reply.Proof, certificate.Root)
	for i := range saved {
		if !saved[i].Duplicate {
			saved[i].span, saved[i].Duplicate = span, !made
		}
	}
	return saved, err
}

// made tells whether this flight's request has made the entries that begin with a header. A proof does not show that, and a
// node could otherwise pass off the old receipt of a bill that is void by now as that of a new issue.
func (f *flight) made(first *entry.Header) bool {
	return f.link.Node.Trusted || first.Sealed && first.Seal.Expiry == f.request.Expiry
}
