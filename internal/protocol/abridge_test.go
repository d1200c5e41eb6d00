package protocol

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tidewater.example/tidewater/merkle"
)

func TestAbridgedFramesComeBackWholeAndSaveHalf(t *testing.T) {
	var tree merkle.Tree
	for i := range 100_000 {
		tree.Append(merkle.LeafHash([]byte{byte(i), byte(i >> 8), byte(i >> 16)}))
	}
	random := rand.New(rand.NewPCG(1, 1))
	var node, client Abridger
	var whole, sent int
	for at := uint64(90_000); at < 99_000; at += 1 + random.Uint64N(20) {
		proof, err := merkle.ProveRange(&tree, at, at+1, at/1000*1000+1000)
		if err != nil {
			t.Fatal(err)
		}
		reply := &WriteReply{Size: at, Results: []Result{{Position: at, Header: make([]byte, 90)}}, Proof: proof}
		if random.IntN(100) == 0 {
			reply = &WriteReply{Results: []Result{{Outcome: Refused, Reason: string(make([]byte, random.IntN(2*maxKept)))}}}
		}
		data := node.Append([]byte("earlier"), at, reply)[len("earlier"):]
		frame, err := ParseFrame(data)
		if err == nil {
			frame, err = client.Restore(frame)
		}
		if err != nil || frame.Kind != KindReply || frame.Call != at || !bytes.Equal(frame.Body, reply.Append(nil)) {
			t.Fatalf("position %d came back as %+v: %v", at, frame, err)
		}
		whole, sent = whole+len(frame.Body), sent+len(data)
	}
	if 10*sent > 6*whole {
		t.Errorf("%d bytes were sent for %d", sent, whole)
	}
}

// FuzzRestore checks that a frame grows by no more than what came before it.
func FuzzRestore(f *testing.F) {
	f.Add([]byte("abc\x00\x00"), []byte("d\x00\x02"))
	f.Add([]byte("abc\x00\x00"), []byte("d\x00\x04"))
	f.Add([]byte{0}, []byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var a Abridger
		earlier, err := a.Restore(Frame{Kind: KindAbridgedReply, Body: first})
		if err != nil {
			earlier.Body = nil
		}
		frame, err := a.Restore(Frame{Kind: KindAbridgedReply, Body: second})
		if err != nil {
			return
		}
		kept, ok := bytes.CutPrefix(frame.Body, second[:len(second)-keptSize])
		if !ok || len(kept) > maxKept || !bytes.HasSuffix(earlier.Body, kept) {
			t.Errorf("%x after %x gives %x", second, first, frame.Body)
		}
	})
}
