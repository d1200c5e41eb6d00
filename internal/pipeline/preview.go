package pipeline

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/replica"
	"tidewater.example/tidewater/sig"
)

// maxPreviewWait marks a backlog, which needs the time that previews would take.
const maxPreviewWait = 20 * time.Millisecond

// maxSignatureWait is far more than a sync takes. Later than that, the leader's own reply is as quick.
const maxSignatureWait = 100 * time.Millisecond

// preview tells the batches that want it of a checkpoint that covers them and is partly signed.
func (p *Pipeline) preview() {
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

type signatureWait struct {
	size     uint64
	deadline time.Duration
	answer   chan *sig.Signature
}

// AwaitSignature returns this node's signature on its checkpoint of a size, if that is not committed
// here yet and is signed soon, and otherwise nil.
func (p *Pipeline) AwaitSignature(size uint64) *sig.Signature {
	answer := make(chan *sig.Signature, 1)
	p.do(func(now replica.Now) {
		p.signatureWaits = append(p.signatureWaits, signatureWait{size, now.Elapsed + maxSignatureWait, answer})
	})
	select {
	case signature := <-answer:
		return signature
	case <-p.stopped:
		return nil
	}
}

func (p *Pipeline) giveSignatures(now replica.Now) {
	p.signatureWaits = slices.DeleteFunc(p.signatureWaits, func(w signatureWait) bool {
		signature, final := p.Replica.Signature(w.size)
		if final = final || now.Elapsed > w.deadline; final {
			w.answer <- signature
		}
		return final
	})
}
