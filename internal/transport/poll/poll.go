// Package poll lets one goroutine serve many sockets, and never wait for one.
package poll

import "os"

// ErrNoInput is what a Feed gives once its input so far is used up. It is a timeout, so TLS goes on where it
// was at the next read.
var ErrNoInput = os.ErrDeadlineExceeded

// A Feed lies under TLS, and gives it what has been read from the socket by other means.
type Feed struct {
	on    bool
	input []byte
}

// Give turns the feed on, and has its next reads take input.
func (f *Feed) Give(input []byte) { f.on, f.input = true, input }

// On tells whether reads must come from the feed.
func (f *Feed) On() bool { return f.on }

func (f *Feed) Read(b []byte) (int, error) {
	if len(f.input) == 0 {
		return 0, ErrNoInput
	}
	n := copy(b, f.input)
	f.input = f.input[n:]
	return n, nil
}
