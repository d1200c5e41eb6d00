//go:build linux

package roofline

import (
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// disk holds the costs of bulk transfer and of random reads. They bypass this machine's page cache, but a
// hypervisor may have a cache of its own.
type disk struct {
	writeRate, readRate float64
	writeByte           float64 // CPU
	shallow, deep       randomReads
	cachedRead          float64 // one block from the page cache
}

type randomReads struct {
	wait      spread
	rate, cpu float64
}

const (
	bulkBytes  = 512 << 20
	pieceBytes = 4 << 20
	readDepth  = 32
	readSpan   = 1500 * time.Millisecond
)

func measureDisk(dir string) (d disk, err error) {
	path := filepath.Join(dir, "bulk")
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR|unix.O_DIRECT, 0o600)
	if err != nil {
		return d, err
	}
	defer file.Close()
	buffer, err := pages(pieceBytes)
	if err != nil {
		return d, err
	}
	defer release(buffer)
	_, _ = rand.Read(buffer) // so that nothing below can compress it

	sweep := func(transfer func([]byte, int64) (int, error)) (rate float64, err error) {
		began := time.Now()
		for offset := int64(0); offset < bulkBytes && err == nil; offset += pieceBytes {
			_, err = transfer(buffer, offset)
		}
		err = errors.Join(err, file.Sync())
		return bulkBytes / time.Since(began).Seconds(), err
	}
	cpu := processCPU()
	if d.writeRate, err = sweep(file.WriteAt); err != nil {
		return d, err
	}
	d.writeByte = (processCPU() - cpu) / bulkBytes
	if d.readRate, err = sweep(file.ReadAt); err != nil {
		return d, err
	}
	if d.shallow, err = readRandomly(file, buffer, 1); err != nil {
		return d, err
	}
	if d.deep, err = readRandomly(file, buffer, readDepth); err != nil {
		return d, err
	}
	d.cachedRead, err = readCached(path, buffer[:blockBytes])
	return d, err
}

func randomBlock(within int64) int64 { return mathrand.Int64N(within/blockBytes) * blockBytes }

// readRandomly reads depth blocks at a time from one thread, as a node would fetch the rows of a batch.
func readRandomly(file *os.File, buffer []byte, depth int) (randomReads, error) {
	queue, err := newReadQueue(file, buffer, depth)
	if err != nil {
		return randomReads{}, err
	}
	defer queue.close()
	var waits []float64
	began, cpu := time.Now(), processCPU()
	for time.Since(began) < readSpan {
		start := time.Now()
		if err := queue.read(func() int64 { return randomBlock(bulkBytes) }); err != nil {
			return randomReads{}, err
		}
		waits = append(waits, time.Since(start).Seconds())
	}
	reads := float64(len(waits) * depth)
	return randomReads{rate: reads / time.Since(began).Seconds(), cpu: (processCPU() - cpu) / reads, wait: spreadOf(waits)}, nil
}

func readCached(path string, block []byte) (float64, error) {
	const warmBytes = 128 << 20
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	read := func(offset int64) {
		if err == nil {
			_, err = file.ReadAt(block, offset)
		}
	}
	for offset := int64(0); offset < warmBytes; offset += blockBytes {
		read(offset)
	}
	took := each(func() { read(randomBlock(warmBytes)) })
	return took, err
}
