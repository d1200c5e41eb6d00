package office

import (
	"bufio"
	"context"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/lab/faults/load"
	"tidewater.example/tidewater/internal/lab/faults/record"
)

// finish tells the readers of feeds how far they must get, once that is known.
type finish struct {
	context.Context // ends when they have had time enough
	cancel          context.CancelFunc
	size            atomic.Uint64
}

func newFinish() *finish {
	f := new(finish)
	f.Context, f.cancel = context.WithCancel(context.Background())
	f.size.Store(math.MaxUint64)
	return f
}

func (f *finish) set(size uint64) {
	f.size.Store(size)
	time.AfterFunc(load.Patience, f.cancel)
}

// watch returns a context that ends once next has reached the finish, or the time is up.
func (f *finish) watch(next *atomic.Uint64) context.Context {
	ctx, cancel := context.WithCancel(f)
	go func() {
		defer cancel()
		for ctx.Err() == nil && next.Load() < f.size.Load() {
			time.Sleep(20 * time.Millisecond)
		}
	}()
	return ctx
}

func (o *Office) checkFinished(end *finish, source string, next uint64, err error) {
	if next < end.size.Load() {
		o.Incident("%s ended at position %d, before the ledger did: %v", source, next, err)
	}
}

// followFeed reads one feed of the SDK for the whole run. It leaves all failing over to the SDK.
func (o *Office) followFeed(end *finish, member string) {
	source := fmt.Sprintf("the SDK's feed of %q", member)
	var next atomic.Uint64
	next.Store(o.From)
	for span, err := range o.clients[o.classes[governance.Bank][0]].Spans(end.watch(&next), client.Query{From: o.From, Member: member}) {
		if err != nil {
			o.checkFinished(end, source, next.Load(), err)
			return
		}
		o.Page(source, member, next.Load(), span)
		next.Store(span.Next)
	}
	o.checkFinished(end, source, next.Load(), nil)
}

// followStream reads the member's feed as server-sent events, and goes to the other gateway when one ends.
func (p *pair) followStream(end *finish) {
	var next atomic.Uint64
	next.Store(p.From)
	var err error
	for ctx, side := end.watch(&next), 0; ctx.Err() == nil; side++ {
		err = p.readStream(ctx, side, &next)
		time.Sleep(retryPause)
	}
	p.checkFinished(end, "the gateways' stream", next.Load(), err)
}

func (p *pair) readStream(ctx context.Context, side int, next *atomic.Uint64) error {
	header := http.Header{}
	if next.Load() > p.From {
		header.Set("Last-Event-ID", fmt.Sprint(next.Load()-1))
	}
	response, err := p.call(ctx, side, http.MethodGet, fmt.Sprint("/v1/feed/stream?from=", p.From), header, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	id := ""
	for lines := bufio.NewReader(response.Body); ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return err
		}
		if value, ok := strings.CutPrefix(line, "id:"); ok {
			id = strings.TrimSpace(value)
		}
		// As in a browser, an event counts only once its empty line has come.
		if line != "\n" || id == "" {
			continue
		}
		number, _, _ := strings.Cut(id, "@")
		position, err := strconv.ParseUint(number, 10, 64)
		if err != nil {
			return err
		}
		page := record.Page{Source: "the gateways' stream", Member: p.member, From: next.Swap(position + 1), Next: position + 1, Positions: []uint64{position}}
		p.Add(func(r *record.Record) { r.Pages = append(r.Pages, page) })
		id = ""
	}
}
