package hub

import (
	"context"

	"tidewater.example/tidewater/internal/transport/poll"
)

// reader is one goroutine, and the set of the connections that it reads.
type reader struct{ set *poll.Set }

func newReader(ctx context.Context) (*reader, error) {
	set, err := poll.NewSet(ctx)
	return &reader{set}, err
}

func (r *reader) run() { r.set.Run() }

// listen reads a connection until it closes, but not while it leaves too much unread.
func (r *reader) listen(c *Conn) {
	turn, pause := context.WithCancel(c.socket.life)
	added := make(chan struct{})
	var remove func()
	remove, err := r.set.Add(c.socket.raw, func(input []byte) {
		if input == nil {
			_ = c.Close()
		} else if c.deliver(input); c.Unsent() > MaxUnreadBytes {
			<-added
			remove()
			pause()
			go func() {
				if c.AwaitRoom(MaxUnreadBytes) {
					r.listen(c)
				}
			}()
		}
	})
	close(added)
	if context.AfterFunc(turn, remove); err != nil {
		_ = c.Close()
	}
}
