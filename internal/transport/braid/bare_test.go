package braid

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestABareBlockGetsParityWhenItIsSentAgain(t *testing.T) {
	want := randomBytes(rand.New(rand.NewPCG(1, 3)), 9*pieceBytes-7)
	c, a := cutter{lane: 1, uncut: want}, assembler{}
	c.cutBare(0, bareBytes)
	var got []byte
	first := drain(&c, 0, shape{})
	feed(t, &a, first[0], &got)
	feed(t, &a, first[8], &got)
	c.sendOverdue(&progress{}, sentBefore(1), 1)
	second := drain(&c, 1, shape{})
	for _, packet := range second[5:] { // four of the missing pieces are lost again
		feed(t, &a, packet, &got)
	}
	if len(first) != 9 || !bytes.Equal(got, want) || a.next != 1 {
		t.Errorf("%d packets and then %d gave %d bytes of %d", len(first), len(second), len(got), len(want))
	}
}

func TestEachLossOnACleanPathMakesTheNextProofLonger(t *testing.T) {
	var r record
	for _, want := range []int{firstProof, laterProof, 4 * laterProof, 16 * laterProof} {
		for !r.clean() {
			r.sound++
		}
		if r.sound != want {
			t.Errorf("it was clean after %d packets, not %d", r.sound, want)
		}
		r.lost()
		r.lost() // one loss often comes with others
	}
}
