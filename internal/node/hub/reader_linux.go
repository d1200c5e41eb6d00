package hub

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/tidewater/internal/transport/poll"
	"tidewater.example/tidewater/internal/wake"
)

// turnBytes is the most that is read from a socket before the others have had their turn.
const turnBytes = 64 << 10

// reader has the crew read the connections that have input, and then do the work that has come of it.
//
// A turn of tiny frames takes milliseconds. So one goroutine at a time serves a party, and a party that has input gets a
// goroutine at once or, during a beat, if it is still waiting at the next one.
type reader struct {
	crew      *wake.Crew
	work      func()
	startWork func()
	serving   func() // serve, bound once
	sockets   *watched
	metronome *metronome

	mu      sync.Mutex
	inputs  map[int32]*input // by a number of their own, since descriptors are soon used again
	last    int32
	parties map[string]*party
	waiting queue[*party] // those that have input, and are not being served
	reading int           // turns that are under way
	due     bool          // work is owed
	tempo   tempo
	beating bool
	stopped bool
}

type party struct {
	waiting queue[*input]
	active  bool // it waits, or is being served
	buffer  [turnBytes]byte
}

// input is a connection as its reader sees it.
type input struct {
	conn   *Conn
	socket *detached
	party  *party
	listed bool // it waits for a turn, or for resume
	ending bool // the end of its input has come, and no further event will
}

// queue is first in, first out, and uses its memory again.
type queue[T any] struct {
	items []T
	head  int
}

func (q *queue[T]) len() int    { return len(q.items) - q.head }
func (q *queue[T]) push(item T) { q.items = append(q.items, item) }

func (q *queue[T]) pop() T {
	item := q.items[q.head]
	if q.head++; q.head >= q.len() {
		q.items, q.head = slices.Delete(q.items, 0, q.head), 0
	}
	return item
}

func newReader(ctx context.Context, crew *wake.Crew, work func()) (r *reader, err error) {
	r = &reader{crew: crew, work: work, startWork: crew.Task(work), inputs: map[int32]*input{}, parties: map[string]*party{}}
	r.serving = r.serve
	if r.metronome, err = newMetronome(ctx); err == nil {
		r.sockets, err = newWatched(ctx)
	}
	return r, err
}

// run returns once the context has ended.
func (r *reader) run() {
	var beats sync.WaitGroup
	beats.Go(func() {
		for room := make([]unix.EpollEvent, maxEvents); r.metronome.await(); {
			r.beat(room)
		}
	})
	room := make([]unix.EpollEvent, maxEvents)
	r.sockets.await(func() { r.start(r.collect(room)) })
	beats.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stopped = true
	_ = r.sockets.close()
}

// beat has one goroutine serve all that has come since the last beat.
func (r *reader) beat(room []unix.EpollEvent) {
	r.mu.Lock()
	late := r.waiting.len()
	r.keepTempo(0)
	beating, due := r.beating, r.due
	r.mu.Unlock()
	fresh := r.collect(room)
	if beating {
		fresh = min(fresh, 1)
	}
	if due {
		fresh = max(fresh, 1)
	}
	r.start(late + fresh)
}

// keepTempo starts or stops the beat. The caller holds the lock.
func (r *reader) keepTempo(arrivals int) {
	switch brisk := r.tempo.note(time.Now(), arrivals); {
	case brisk && !r.beating:
		r.beating = true
		r.sockets.mute()
		r.metronome.set(beatInterval)
	case !brisk && r.beating && arrivals == 0 && r.waiting.len() == 0: // so only a beat ends it, and leaves nobody waiting
		r.beating = false
		r.metronome.set(0)
		r.sockets.unmute()
	}
}

func (r *reader) start(goroutines int) {
	for range goroutines {
		r.crew.Go(r.serving)
	}
}

// collect lists the connections that have new input, and returns how many parties have begun to wait.
func (r *reader) collect(room []unix.EpollEvent) (parties int) {
	const ends = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	for more := true; more; {
		events := r.sockets.look(room)
		more = len(events) == len(room)
		r.mu.Lock()
		for _, event := range events {
			in := r.inputs[event.Fd]
			if in == nil {
				continue
			}
			if event.Events&(unix.EPOLLOUT|ends) != 0 {
				in.socket.writable.Raise()
			}
			in.ending = in.ending || event.Events&ends != 0
			if event.Events&(unix.EPOLLIN|ends) != 0 {
				parties += r.list(in)
			}
		}
		r.mu.Unlock()
	}
	return parties
}

// list has a connection wait for a turn, and returns 1 if its party has begun to wait. The caller holds the lock.
func (r *reader) list(in *input) (parties int) {
	if !in.listed {
		in.listed = true
		in.party.waiting.push(in)
	}
	return r.listParty(in.party)
}

func (r *reader) listParty(p *party) (parties int) {
	if p.active || p.waiting.len() == 0 {
		return 0
	}
	p.active = true
	r.waiting.push(p)
	return 1
}

// serve gives turns until no party waits, and then does the work that is owed.
func (r *reader) serve() {
	r.mu.Lock()
	for r.waiting.len() > 0 {
		if r.due && !r.beating { // there may be no end of turns
			r.due = false
			r.startWork()
		}
		p := r.waiting.pop()
		if in := p.waiting.pop(); in.conn.Unsent() > MaxUnreadBytes {
			go r.resume(in)
		} else {
			r.giveTurn(in)
		}
		p.active = false
		r.listParty(p)
	}
	due := r.due
	r.due = false
	if r.mu.Unlock(); due {
		r.work()
	}
}

// giveTurn reads from a connection once. The caller holds the lock, which is released meanwhile.
func (r *reader) giveTurn(in *input) {
	ending := in.ending
	in.listed = false
	r.reading++
	r.mu.Unlock()
	n, err := in.socket.tryRead(in.party.buffer[:])
	if err != nil {
		_ = in.conn.Close()
	} else if n > 0 {
		in.conn.deliver(in.party.buffer[:n])
	}
	r.mu.Lock()
	if r.reading--; n == turnBytes || n > 0 && ending {
		r.list(in)
	}
}

// resume lets a listed connection have turns, once its client has read enough of its replies.
func (r *reader) resume(in *input) {
	if in.conn.AwaitRoom(MaxUnreadBytes) {
		r.mu.Lock()
		defer r.mu.Unlock()
		in.listed = false
		r.start(r.list(in))
	}
}

// soon leaves the work to a goroutine that is reading, or to the next beat, if there is either.
func (r *reader) soon() {
	r.mu.Lock()
	r.keepTempo(1)
	later := r.beating || r.reading > 0
	r.due = r.due || later
	if r.mu.Unlock(); !later {
		r.startWork()
	}
}

// take makes a connection one of a party's, and returns the outlet for its writes. It is read once begin has been called.
func (r *reader) take(c *Conn, name string) (_ *poll.Outlet, begin func(), _ error) {
	socket, err := detach(c.socket.life, c.socket.TCPConn)
	if err != nil {
		return nil, nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped {
		return nil, nil, net.ErrClosed
	}
	if r.parties[name] == nil {
		r.parties[name] = new(party)
	}
	for r.last++; r.inputs[r.last] != nil; {
		r.last++
	}
	in, number := &input{conn: c, socket: socket, party: r.parties[name], listed: true}, r.last
	r.inputs[number] = in
	context.AfterFunc(c.socket.life, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.inputs, number)
	})
	return poll.NewOutletOf(socket, socket.tryWrite, c.socket.end), func() { r.resume(in) }, r.sockets.add(socket, number)
}
