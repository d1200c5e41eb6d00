// Package badbucket is a bucket in memory that drops, delays, corrupts and loses objects. It speaks as much of S3 as a
// node with small packs needs, and checks no signature. Real puts faults before a bucket on a real server instead.
package badbucket

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/node/pack"
)

// Credentials are for the environment of a process that uses such a bucket, so that it looks for no real ones.
var Credentials = []string{"AWS_ACCESS_KEY_ID=any", "AWS_SECRET_ACCESS_KEY=any"}

// Condition is how a bucket treats requests. The shares are from 0 to 1.
type Condition struct {
	Delay   time.Duration
	Drop    float64 // of requests, whose connection is closed
	Corrupt float64 // of reads and writes of packs, in which a bit flips on the way
	Forget  float64 // of writes of packs, which are confirmed and not stored
}

// Bucket is one bucket on a loopback port of its own.
type Bucket struct {
	server *httptest.Server
	shut   atomic.Bool

	mutex     sync.Mutex
	objects   map[string][]byte // each is replaced, never changed
	condition Condition
	random    *rand.Rand
}

// New returns an empty bucket that works.
func New(seed uint64) *Bucket {
	b := &Bucket{objects: map[string][]byte{}, random: rand.New(rand.NewPCG(seed, 0))}
	b.server = httptest.NewServer(http.HandlerFunc(b.serve))
	return b
}

// Settings returns what leads a node to the bucket.
func (b *Bucket) Settings() bucket.Settings {
	return bucket.Settings{URL: b.server.URL + "/history", Region: "here"}
}

// Close ends the server.
func (b *Bucket) Close() {
	b.server.CloseClientConnections()
	b.server.Close()
}

// Impose sets how the bucket treats later requests.
func (b *Bucket) Impose(c Condition) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.condition = c
}

// Shut makes the bucket store nothing until the result is called, not even from a request that is under way.
func (b *Bucket) Shut() (reopen func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.shut.Store(true)
	return func() { b.shut.Store(false) }
}

// Packs returns the keys of the stored packs, oldest first.
func (b *Bucket) Packs() []string { return b.Keys("packs") }

// Keys returns the keys of the objects in a folder, in order.
func (b *Bucket) Keys(folder string) []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.objects)), func(key string) bool { return !strings.Contains(key, "/"+folder+"/") })
}

// Edit changes a stored object. If change returns nil, the object is lost.
func (b *Bucket) Edit(key string, change func(data []byte) []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.objects[key] = change(slices.Clone(b.objects[key])); b.objects[key] == nil {
		delete(b.objects, key)
	}
}

// Lose removes objects.
func (b *Bucket) Lose(keys ...string) {
	for _, key := range keys {
		b.Edit(key, func([]byte) []byte { return nil })
	}
}

// Flip flips a bit of a stored object, some share of the way into it.
func (b *Bucket) Flip(key string, spot float64) {
	b.Edit(key, func(data []byte) []byte { return flip(data, spot) })
}

func flip(data []byte, spot float64) []byte {
	if len(data) > 0 {
		data[int(spot*float64(len(data)))] ^= 4
	}
	return data
}

// fate is what happens to one request.
type fate struct {
	delay                 time.Duration
	drop, corrupt, forget bool
	spot                  float64
}

func (b *Bucket) draw(isPack bool) fate {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	c, draw := b.condition, b.random.Float64
	return fate{c.Delay, draw() < c.Drop, isPack && draw() < c.Corrupt, isPack && draw() < c.Forget, draw()}
}

func (b *Bucket) serve(w http.ResponseWriter, r *http.Request) {
	_, key, _ := strings.Cut(r.URL.Path[1:], "/")
	f, body := b.draw(strings.HasSuffix(key, pack.Suffix)), io.Reader(r.Body)
	if strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING-") {
		body = httputil.NewChunkedReader(body)
	}
	data, err := io.ReadAll(body)
	select {
	case <-time.After(f.delay):
	case <-r.Context().Done():
	}
	if f.drop || err != nil {
		panic(http.ErrAbortHandler)
	} else if f.corrupt {
		flip(data, f.spot)
	}
	answer := httptest.NewRecorder()
	if r.Method != http.MethodPut || !f.forget {
		b.answer(answer, r, key, data)
	}
	if f.corrupt {
		flip(answer.Body.Bytes(), f.spot)
	}
	maps.Copy(w.Header(), answer.Header())
	w.WriteHeader(answer.Code)
	_, _ = w.Write(answer.Body.Bytes()) // The client may have given up.
}

func (b *Bucket) answer(w http.ResponseWriter, r *http.Request, key string, data []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch stored, has := b.objects[key]; {
	case r.Method == http.MethodPut && b.shut.Load():
		http.Error(w, "<Error><Code>ServiceUnavailable</Code></Error>", http.StatusServiceUnavailable)
	case r.Method == http.MethodPut:
		b.objects[key] = data
	case r.Method != http.MethodGet:
		http.Error(w, "<Error><Code>NotImplemented</Code></Error>", http.StatusNotImplemented)
	case key == "":
		fmt.Fprint(w, "<ListBucketResult>")
		for _, key := range slices.Sorted(maps.Keys(b.objects)) {
			if strings.HasPrefix(key, r.URL.Query().Get("prefix")) {
				fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", key, len(b.objects[key]))
			}
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case has:
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(stored))
	default:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}
}
