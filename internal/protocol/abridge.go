package protocol

import (
	"encoding/binary"
	"errors"
	"slices"
)

const (
	keptSize = 2
	maxKept  = 2048 // a whole proof, and little for a connection to remember
)

// Abridger is what either end of a connection remembers of the last abridged reply.
//
// A proof is most of a reply and comes last in it, and those of nearby positions end in the same hashes. So
// a frame leaves out the bytes with which the last one ended too.
type Abridger struct{ last ending }

// ending is the last bytes of a body.
type ending []byte

func (e *ending) set(body []byte) { *e = append((*e)[:0], body[max(0, len(body)-maxKept):]...) }

// shared returns how many bytes at the end of body are the same. It goes by whole hashes.
func (e ending) shared(body []byte) (size int) {
	const step = 32
	for ; size+step <= min(len(e), len(body)); size += step {
		if [step]byte(e[len(e)-size-step:]) != [step]byte(body[len(body)-size-step:]) {
			break
		}
	}
	return size
}

// Append appends the abridged form of a KindReply frame.
func (a *Abridger) Append(b []byte, call uint64, reply *WriteReply) []byte {
	last := &a.last
	b = Begin(b, KindAbridgedReply, call)
	start := len(b)
	b = reply.Append(b)
	kept := last.shared(b[start:])
	last.set(b[start:])
	return binary.BigEndian.AppendUint16(b[:len(b)-kept], uint16(kept))
}

// Restore returns the frame that an abridged one stands for, and any other as it is.
func (a *Abridger) Restore(f Frame) (Frame, error) {
	if f.Kind != KindAbridgedReply {
		return f, nil
	}
	last := &a.last
	f.Kind = KindReply
	head := len(f.Body) - keptSize
	if head < 0 {
		return f, errors.New("an abridged frame is cut short")
	}
	kept := int(binary.BigEndian.Uint16(f.Body[head:]))
	if kept > len(*last) {
		return f, errors.New("an abridged frame cites more than came before it")
	}
	f.Body = slices.Concat(f.Body[:head], (*last)[len(*last)-kept:])
	last.set(f.Body)
	return f, nil
}
