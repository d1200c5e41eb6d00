package record

import (
	"bufio"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"sync"
	"time"
)

// Recorder appends to a record file from many goroutines. Callers never wait for the disk.
type Recorder struct {
	mutex   sync.Mutex
	pending *Record
	stop    chan struct{}
	done    chan error
}

// Create makes a record file. It never overwrites evidence.
func Create(path string) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	if err != nil {
		return nil, err
	}
	r := &Recorder{pending: new(Record), stop: make(chan struct{}), done: make(chan error, 1)}
	go func() { r.done <- errors.Join(r.drain(file), file.Close()) }()
	return r, nil
}

// Add lets add append to the present stretch of the record.
func (r *Recorder) Add(add func(*Record)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	add(r.pending)
}

// Close writes what is left, and reports any failure to write.
func (r *Recorder) Close() error {
	close(r.stop)
	return <-r.done
}

// drain writes each stretch as a gob stream of its own, so that a driver that dies leaves all but the last.
func (r *Recorder) drain(file io.Writer) error {
	for last := false; !last; {
		select {
		case <-r.stop:
			last = true
		case <-time.After(250 * time.Millisecond):
		}
		r.mutex.Lock()
		stretch := r.pending
		r.pending = &Record{Writes: make([]Write, 0, len(stretch.Writes))}
		r.mutex.Unlock()
		if err := gob.NewEncoder(file).Encode(stretch); err != nil {
			return err
		}
	}
	return nil
}

// Load reads a whole record file.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	whole, input := new(Record), bufio.NewReaderSize(file, 1<<20)
	for {
		var stretch Record
		if err := gob.NewDecoder(input).Decode(&stretch); errors.Is(err, io.EOF) {
			return whole, nil
		} else if err != nil {
			return nil, fmt.Errorf("reading %s: %w", path, err)
		}
		whole.Merge(&stretch)
	}
}

// AppendEntry appends an entry as a ledger file holds it: after two bytes of length.
func AppendEntry(b, entry []byte) []byte {
	return append(binary.BigEndian.AppendUint16(b, uint16(len(entry))), entry...)
}

// Entries streams a ledger file.
func Entries(file io.Reader) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		input := bufio.NewReaderSize(file, 1<<20)
		for {
			var length [2]byte
			_, err := io.ReadFull(input, length[:])
			if errors.Is(err, io.EOF) {
				return
			}
			entry := make([]byte, binary.BigEndian.Uint16(length[:]))
			if err == nil {
				_, err = io.ReadFull(input, entry)
			}
			if !yield(entry, err) || err != nil {
				return
			}
		}
	}
}
