package badbucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/bucket/buckettest"
	"tidewater.example/tidewater/internal/node/pack"
	"tidewater.example/tidewater/internal/wake"
)

// Trouble is what the proxy before a real bucket does to requests.
type Trouble struct {
	Delay          time.Duration
	BytesPerSecond int  // of each answer, unless 0
	Status         int  // unless 0, the proxy answers with it in the bucket's place
	Cut            bool // answers break off in the middle
}

// Real is a bucket on the server of scripts/s3-server, behind a proxy of its own.
type Real struct {
	name    string
	client  *minio.Client
	proxy   *httptest.Server
	trouble atomic.Pointer[Trouble]
}

// NewReal makes an empty bucket that works.
func NewReal(server *url.URL) (*Real, error) {
	client, err := minio.New(server.Host, &minio.Options{Creds: credentials.NewStaticV4(buckettest.AccessKey, buckettest.Secret, "")})
	b := &Real{name: strings.ToLower(rand.Text()), client: client}
	if err == nil {
		err = client.MakeBucket(context.Background(), b.name, minio.MakeBucketOptions{})
	}
	if err != nil {
		return nil, fmt.Errorf("making a bucket at %s: %w", server, err)
	}
	b.Impose(Trouble{})
	forward := httputil.NewSingleHostReverseProxy(server) // It keeps the header Host, which is signed.
	forward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	b.proxy = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t := b.trouble.Load()
		if wake.Sleep(r.Context(), t.Delay); t.Status != 0 {
			http.Error(w, http.StatusText(t.Status), t.Status)
		} else {
			forward.ServeHTTP(troubledAnswer{w, r.Context(), t}, r)
		}
	}))
	return b, nil
}

type troubledAnswer struct {
	http.ResponseWriter
	ctx     context.Context
	trouble *Trouble
}

func (a troubledAnswer) Write(data []byte) (written int, err error) {
	const pieceBytes = 1 << 10
	if !a.trouble.Cut && a.trouble.BytesPerSecond == 0 {
		return a.ResponseWriter.Write(data)
	}
	for written < len(data) && err == nil {
		if a.trouble.Cut && written > 0 {
			return written, http.ErrAbortHandler
		} else if a.trouble.BytesPerSecond > 0 {
			wake.Sleep(a.ctx, pieceBytes*time.Second/time.Duration(a.trouble.BytesPerSecond))
		}
		var n int
		n, err = a.ResponseWriter.Write(data[written:min(written+pieceBytes, len(data))])
		written, err = written+n, errors.Join(err, http.NewResponseController(a.ResponseWriter).Flush())
	}
	return written, err
}

// Settings returns what leads a node to the bucket.
func (b *Real) Settings() bucket.Settings { return bucket.Settings{URL: b.proxy.URL + "/" + b.name} }

// Impose sets what happens to later requests.
func (b *Real) Impose(t Trouble) { b.trouble.Store(&t) }

// Packs returns the keys of the stored packs, oldest first.
func (b *Real) Packs() (keys []string, err error) {
	for o := range b.client.ListObjectsIter(context.Background(), b.name, minio.ListObjectsOptions{Recursive: true}) {
		if o.Err != nil {
			return nil, o.Err
		} else if strings.HasSuffix(o.Key, pack.Suffix) {
			keys = append(keys, o.Key)
		}
	}
	return keys, nil
}

// LosePacks removes them all.
func (b *Real) LosePacks() error {
	keys, err := b.Packs()
	for _, key := range keys {
		err = errors.Join(err, b.client.RemoveObject(context.Background(), b.name, key, minio.RemoveObjectOptions{}))
	}
	return err
}

// Close ends the proxy, and deletes the bucket.
func (b *Real) Close() error {
	b.proxy.CloseClientConnections()
	b.proxy.Close()
	return b.client.RemoveBucketWithOptions(context.Background(), b.name, minio.RemoveBucketOptions{ForceDelete: true})
}
