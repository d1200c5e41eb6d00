package braid

import (
	"encoding/binary"
	"fmt"
	"math"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// codes holds a Reed-Solomon code for each shape of block that has been used.
var codes [maxData + 1][maxParity + 1]struct {
	once sync.Once
	reedsolomon.Encoder
}

func codeFor(data, parity int) reedsolomon.Encoder {
	code := &codes[data][parity]
	code.once.Do(func() {
		var err error
		// The cache would keep a matrix for every pattern of loss that it has ever seen.
		code.Encoder, err = reedsolomon.New(data, parity,
			reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
		if err != nil {
			panic(fmt.Sprintf("making a code of %d and %d shards: %v", data, parity, err))
		}
	})
	return code.Encoder
}

// padded returns body with zeros up to size. Padding is never sent.
func padded(body []byte, size int) []byte {
	return append(body, make([]byte, size-len(body))...)
}

// parityOf returns count bodies, each as long as the longest piece.
func parityOf(pieces [][]byte, count int) [][]byte {
	size := 0
	for _, piece := range pieces {
		size = max(size, len(piece))
	}
	all := make([][]byte, len(pieces)+count)
	copy(all, pieces)
	for i := range all {
		all[i] = padded(all[i], size)
	}
	if err := codeFor(len(pieces), count).Encode(all); err != nil {
		panic(fmt.Sprintf("coding shards of one size: %v", err))
	}
	return all[len(pieces):]
}

// rebuild fills in the pieces that are nil among bodies, of which the first data are pieces and the rest parity.
func rebuild(bodies [][]byte, data int) error {
	size := 0
	for _, body := range bodies {
		size = max(size, len(body))
	}
	for i, body := range bodies[:data] {
		if body != nil {
			bodies[i] = padded(body, size)
		}
	}
	if err := codeFor(data, len(bodies)-data).ReconstructData(bodies); err != nil {
		return fmt.Errorf("%w: %w", errMalformed, err)
	}
	for i, body := range bodies[:data] {
		end := lengthSize + int(binary.BigEndian.Uint16(body))
		if end > size {
			return errMalformed
		}
		bodies[i] = body[:end]
	}
	return nil
}

// parityFor returns how much parity leaves a block of data pieces with at most the given risk of waiting,
// if each of its strands is stalled with the given chance. It never returns more than most.
func parityFor(data int, stalled, risk float64, most int) int {
	for parity := 1; parity < most; parity++ {
		n := data + parity
		term, covered := math.Pow(1-stalled, float64(n)), 0.0
		for lost := 0; lost <= parity; lost++ {
			covered += term
			term *= float64(n-lost) / float64(lost+1) * stalled / (1 - stalled)
		}
		if 1-covered <= risk {
			return parity
		}
	}
	return most
}
