package pipeline

import (
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/node/replica"
	"tidewater.example/tidewater/sig"
)

const (
	// maxPreviewWait marks a backlog, which needs the time that previews would take.
	maxPreviewWait = 20 * time.Millisecond
	// maxSignatureWait is far more than a sync takes. Later than that, the leader's own reply is as quick.
	maxSignatureWait = 100 * time.Millisecond
	// maxSignatureWaits bounds what every burst must look through.
	maxSignatureWaits = 512
)

// preview tells the batches that want it of a checkpoint that covers them and is partly signed.
func (p *Pipeline) preview() {
	if len(p.previewable) == 0 {
		return
	}
	status := p.Replica.Status()
	for len(p.previewable) > 0 && (p.previewable[0].term != status.Term || p.previewable[0].size <= status.Commit || !status.Leads) {
		p.previewable[0], p.previewable = nil, p.previewable[1:]
	}
	if len(p.previewable) == 0 {
		return
	}
	partial := p.Replica.Preview()
	for partial != nil && len(p.previewable) > 0 && p.previewable[0].size < partial.Size {
		p.previewable[0].Owner.Previewed(partial)
		p.previewable[0], p.previewable = nil, p.previewable[1:]
	}
}

// signatureWaits stay out of the queue of inputs, where a flood of them would crowd out the peers' messages.
type signatureWaits struct {
	mu     sync.Mutex
	waits  []signatureWait
	waking bool // a burst will follow that looks at them
}

type signatureWait struct {
	size     uint64
	deadline time.Duration
	answer   chan *sig.Signature
}

// add tells whether there was room, and whether the caller must see to a burst.
func (s *signatureWaits) add(w signatureWait) (added, wake bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waits) == maxSignatureWaits {
		return false, false
	}
	wake = !s.waking
	s.waits, s.waking = append(s.waits, w), true
	return true, wake
}

// AwaitSignature returns this node's signature on its checkpoint of a size, if that is not committed
// here yet and is signed soon, and otherwise nil.
func (p *Pipeline) AwaitSignature(size uint64) *sig.Signature {
	answer := make(chan *sig.Signature, 1)
	added, wake := p.signatures.add(signatureWait{size, p.Clock.Now().Elapsed + maxSignatureWait, answer})
	if !added {
		return nil
	}
	if wake {
		p.do(func(replica.Now) {})
	}
	select {
	case signature := <-answer:
		return signature
	case <-p.stopped:
		return nil
	}
}

func (p *Pipeline) giveSignatures(now replica.Now) {
	s := &p.signatures
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waking = false
	s.waits = slices.DeleteFunc(s.waits, func(w signatureWait) bool {
		signature, final := p.Replica.Signature(w.size)
		if final = final || now.Elapsed > w.deadline; final {
			w.answer <- signature
		}
		return final
	})
}
