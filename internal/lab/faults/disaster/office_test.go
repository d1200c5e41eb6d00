package disaster

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
	"tidewater.example/tidewater/internal/wake"
)

// gateway is a member's, as a process.
type gateway struct {
	*rig
	url, token string
}

func (r *rig) startGateway(member string) *gateway {
	process := exec.Command(localnettest.Binary(r.t), "gateway", "--as", r.Profile(member), "--listen", "127.0.0.1:0", "--json")
	output, err := process.StdoutPipe()
	r.must(errors.Join(err, process.Start()))
	r.t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	var started struct{ URL string }
	r.must(json.NewDecoder(output).Decode(&started))
	token, err := os.ReadFile(filepath.Join(r.Profile(member), "gateway", "write.token"))
	r.must(err)
	return &gateway{r, started.URL, strings.TrimSpace(string(token))}
}

// call hands a good answer's body to read, and returns any other as the error.
func (g *gateway) call(ctx context.Context, method, path, ref string, body []byte, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, g.url+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + g.token}, "Content-Type": {"application/json"}}
	if ref != "" {
		request.Header.Set("Idempotency-Key", ref)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		problem, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s: %s", response.Status, problem)
	}
	return read(response.Body)
}

func into(result any) func(io.Reader) error {
	return func(body io.Reader) error { return json.NewDecoder(body).Decode(result) }
}

func (g *gateway) put(key, value string) uint64 {
	var saved struct{ Position uint64 }
	body, err := json.Marshal(map[string]any{"id": key, "value": []byte(value)})
	g.must(errors.Join(err, g.call(g.ctx, http.MethodPost, "/v1/records/put", value, body, into(&saved))))
	return saved.Position
}

func (g *gateway) show(key, node string, stale bool) string {
	var record struct{ Value []byte }
	g.must(g.call(g.ctx, http.MethodGet, fmt.Sprintf("/v1/records/show?id=%s&node=%s&stale=%v", key, node, stale), "", nil, into(&record)))
	return string(record.Value)
}

type event struct {
	Position    uint64
	Time        entry.Time
	Description string
}

// backOffice books a feed's events as the manual says: it skips a position that it has handled, and undoes what a refusal calls void.
type backOffice struct {
	*rig
	name   string
	cursor string // its file
	undone chan uint64

	booking sync.Mutex
	booked  []event
}

var wayOn = regexp.MustCompile(`from position (\d+) on .* go on from the cursor (\d+@[\w.~:-]+)`)

// startBackOffices follows a member's feed through each of its interfaces.
func (r *rig) startBackOffices(g *gateway, member string) (offices []*backOffice) {
	ctx, cancel := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	dir, binary := r.t.TempDir(), localnettest.Binary(r.t)
	r.t.Cleanup(func() { cancel(); running.Wait() })
	for name, read := range map[string]func(*backOffice) error{
		"the pages":  func(o *backOffice) error { return o.readPage(ctx, g) },
		"the stream": func(o *backOffice) error { return o.readStream(ctx, g) },
		"the pipe":   func(o *backOffice) error { return o.readPipe(ctx, binary, member) },
	} {
		o := &backOffice{rig: r, name: "the reader of " + name, cursor: filepath.Join(dir, name), undone: make(chan uint64, 100)}
		offices = append(offices, o)
		running.Go(func() {
			for wake.Sleep(ctx, 20*time.Millisecond) {
				if told := wayOn.FindStringSubmatch(fmt.Sprint(read(o))); told != nil {
					from, _ := strconv.ParseUint(told[1], 10, 64)
					o.undo(from)
					o.store(told[2])
				}
			}
		})
	}
	return offices
}

func (o *backOffice) book(e event) {
	o.booking.Lock()
	defer o.booking.Unlock()
	if len(o.booked) == 0 || e.Position > o.booked[len(o.booked)-1].Position {
		o.booked = append(o.booked, e)
	}
}

func (o *backOffice) undo(from uint64) {
	o.booking.Lock()
	defer o.booking.Unlock()
	o.booked = slices.DeleteFunc(o.booked, func(e event) bool { return e.Position >= from })
	select {
	case o.undone <- from:
	default: // compare reports the many that came before.
	}
}

func (o *backOffice) has(position uint64) bool {
	o.booking.Lock()
	defer o.booking.Unlock()
	return len(o.booked) > 0 && o.booked[len(o.booked)-1].Position >= position
}

func (o *backOffice) awaitUndoing() (from uint64) {
	o.await(o.name+" is told of the void events", func() bool { return len(o.undone) > 0 })
	return <-o.undone
}

func (o *backOffice) compare(ledger []event) {
	o.await(o.name+" has caught up", func() bool { return o.has(ledger[len(ledger)-1].Position) })
	o.booking.Lock()
	defer o.booking.Unlock()
	if !slices.Equal(o.booked, ledger) || len(o.undone) > 0 {
		o.t.Errorf("%s has %d events, which must be the ledger's %d, and was told %d more times to undo some", o.name, len(o.booked), len(ledger), len(o.undone))
	}
}

func (o *backOffice) store(cursor string) {
	if err := os.WriteFile(o.cursor, []byte(cursor), 0o600); err != nil {
		o.t.Error(err)
	}
}

func (o *backOffice) query() string {
	cursor, _ := os.ReadFile(o.cursor) // It has none at first.
	return "cursor=" + url.QueryEscape(string(cursor))
}

func (o *backOffice) readPage(ctx context.Context, g *gateway) error {
	var page struct {
		Events []event
		Cursor string
	}
	if err := g.call(ctx, http.MethodGet, "/v1/feed?limit=1000&"+o.query(), "", nil, into(&page)); err != nil {
		return err
	}
	for _, e := range page.Events {
		o.book(e)
	}
	o.store(page.Cursor)
	return nil
}

func (o *backOffice) readStream(ctx context.Context, g *gateway) error {
	return g.call(ctx, http.MethodGet, "/v1/feed/stream?"+o.query(), "", nil, func(body io.Reader) error {
		lines, id := bufio.NewScanner(body), ""
		defer func() {
			if id != "" {
				o.store(id)
			}
		}()
		for lines.Scan() {
			var e event
			switch field, value, _ := strings.Cut(lines.Text(), ": "); {
			case field == "id":
				id = value
			case field == "event" && lines.Scan():
				return errors.New(lines.Text())
			case field == "data" && json.Unmarshal([]byte(value), &e) == nil:
				o.book(e)
			}
		}
		return lines.Err()
	})
}

// readPipe marks only some events as done, so that it has always handled more than its cursor shows.
func (o *backOffice) readPipe(ctx context.Context, binary, member string) error {
	var complaint strings.Builder
	feed := exec.CommandContext(ctx, binary, "feed", "--follow", "--json", "--cursor", o.cursor, "--as", o.Profile(member))
	feed.Stderr = &complaint
	output, err := feed.StdoutPipe()
	if err := errors.Join(err, feed.Start()); err != nil {
		return err
	}
	// Each mark starts a process, and a reader that waited for that could fall behind the load for ever.
	marks := make(chan uint64)
	var marking sync.WaitGroup
	marking.Go(func() {
		for position := range marks {
			if said, err := exec.CommandContext(ctx, binary, "feed", "done", fmt.Sprint(position), "--cursor", o.cursor).CombinedOutput(); err != nil && ctx.Err() == nil {
				o.t.Errorf("feed done: %v: %s", err, said)
			}
		}
	})
	var e event
	for events := json.NewDecoder(output); events.Decode(&e) == nil; {
		o.book(e)
		select {
		case marks <- e.Position:
		default:
		}
	}
	close(marks)
	marking.Wait()
	return errors.Join(feed.Wait(), errors.New(complaint.String()))
}
