package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"tidewater.example/tidewater/entry"
)

const (
	// A read or an upload may take a second for each slowestBytes, besides its silence.
	slowestBytes = 32 << 10
	// A call ends once it has stood still for this long.
	readSilence    = 3 * time.Second
	listingSilence = 5 * time.Second
	uploadSilence  = 30 * time.Second
	// partBytes is the least that S3 allows. An upload keeps one part in memory, and has up to 10,000.
	partBytes = 5 << 20
	maxParts  = 10_000
	attempts  = 3
)

var (
	errSlow         = errors.New("it did not answer in time")
	errRangeIgnored = errors.New("the server, or a proxy before it, does not honour the header Range")
)

// Bucket is safe for concurrent use.
type Bucket struct {
	client       minio.Core
	credentials  *credentials.Credentials
	name, prefix string
	address      string

	reads, readBytes, writtenBytes, failures atomic.Uint64
}

// Open makes no call yet.
func Open(s Settings, ledger entry.ID) (*Bucket, error) {
	server, name, err := s.parse()
	if err != nil {
		return nil, err
	}
	direct, err := minio.DefaultTransport(server.Scheme == "https")
	if err != nil {
		return nil, err
	}
	b := &Bucket{credentials: s.credentials(), name: name, prefix: ledger.String() + "/", address: server.Host + "/" + name}
	b.client.Client, err = minio.New(server.Host, &minio.Options{
		Creds: b.credentials, Secure: server.Scheme == "https", Region: s.Region, MaxRetries: attempts, Transport: transport{direct},
	})
	if err != nil {
		return nil, fmt.Errorf("the bucket's url: %w", err)
	}
	return b, nil
}

// Address returns the bucket's host and name.
func (b *Bucket) Address() string { return b.address }

// Name returns the bucket's name at its server.
func (b *Bucket) Name() string { return b.name }

// Object is one item of a listing.
type Object struct {
	Name string // within its folder
	Size int64
}

// List returns all the objects in a folder, or else an error.
func (b *Bucket) List(ctx context.Context, folder string) (objects []Object, err error) {
	ctx, moved, stop := whileMoving(ctx, listingSilence)
	defer stop()
	prefix := b.prefix + folder + "/"
	for listed := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		if moved(0); listed.Err != nil {
			return nil, b.explain(ctx, listed.Err)
		}
		objects = append(objects, Object{strings.TrimPrefix(listed.Key, prefix), listed.Size})
	}
	if ctx.Err() != nil { // The library then ends the listing as if it were whole.
		return nil, b.explain(ctx, ctx.Err())
	}
	return objects, nil
}

// Read fills data from an offset in an object, with one request. The error is fs.ErrNotExist if the bucket says that
// it has no such object, and io.EOF if it says that the object is too short.
func (b *Bucket) Read(ctx context.Context, key string, data []byte, offset int64) error {
	ctx, stop := whileTransferring(ctx, readSilence, int64(len(data)))
	defer stop()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(data))-1); err != nil {
		return err
	}
	b.reads.Add(1)
	body, info, header, err := b.client.GetObject(ctx, b.name, b.prefix+key, options)
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		return fs.ErrNotExist
	case minio.InvalidRange:
		return io.EOF
	}
	if err != nil {
		return b.explain(ctx, err)
	}
	defer body.Close()
	if !beginsAt(header.Get("Content-Range"), offset, info.Size == int64(len(data))) {
		return b.explain(ctx, errRangeIgnored)
	} else if 0 <= info.Size && info.Size < int64(len(data)) {
		return io.EOF
	}
	n, err := io.ReadFull(body, data)
	b.readBytes.Add(uint64(n))
	return b.explain(ctx, err)
}

// beginsAt tells whether an answer begins at the offset that was asked for. HTTP lets any server or proxy send the whole object
// instead. Some send the range without naming it, and then only its length shows that.
func beginsAt(contentRange string, offset int64, rightLength bool) bool {
	if contentRange == "" {
		return offset == 0 || rightLength
	}
	return strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", offset))
}

// Write stores an object, in the place of any that has its key.
func (b *Bucket) Write(ctx context.Context, key string, from io.Reader, size int64) error {
	ctx, stop := whileTransferring(ctx, uploadSilence, size)
	defer stop()
	// A bucket with a retention lock takes no object without its MD5.
	options := minio.PutObjectOptions{SendContentMd5: true, PartSize: uint64(max(partBytes, size/maxParts+1))}
	if _, err := b.client.Client.PutObject(ctx, b.name, b.prefix+key, from, size, options); err != nil {
		return b.explain(ctx, err)
	}
	b.writtenBytes.Add(uint64(size))
	return nil
}

// explain counts a failure, and says what to do. It wraps nothing, so that a broken connection never passes for the
// end of an object.
func (b *Bucket) explain(ctx context.Context, err error) error {
	if err == nil {
		return nil
	} else if cause := context.Cause(ctx); errors.Is(cause, errSlow) {
		err = cause
	} else if cause != nil {
		return ctx.Err()
	}
	b.failures.Add(1)
	switch answer := minio.ToErrorResponse(err); {
	case answer.Code == minio.NoSuchBucket:
		return errors.New("the bucket does not exist: create it, or correct its url")
	case answer.Code == "RequestTimeTooSkewed":
		return fmt.Errorf("the bucket refuses the time of the request (%q): correct the clock of this machine, or of the bucket's server", answer.Code)
	case answer.Code == "InvalidObjectState":
		return fmt.Errorf("the bucket has archived the object (%q): restore it to a storage class that can be read at once", answer.Code)
	case answer.StatusCode == http.StatusForbidden, answer.Code == "ExpiredToken":
		b.credentials.Expire() // Their file may have new ones by the next call.
		if trouble := troubleWithNamedFile(); trouble != nil {
			return fmt.Errorf("the bucket refuses the request (%.60q), and the file of credentials gives no keys (%s): %s", answer.Code, trouble.Error(), whereCredentialsGo)
		}
		return fmt.Errorf("the bucket refuses the credentials (%.60q): check what they allow, or %s", answer.Code, whereCredentialsGo)
	}
	return fmt.Errorf("the bucket fails: %.300q", err.Error())
}

// Usage is what a Bucket has done since it was opened.
type Usage struct{ Reads, ReadBytes, WrittenBytes, Failures uint64 }

// Usage may be called on nil.
func (b *Bucket) Usage() Usage {
	if b == nil {
		return Usage{}
	}
	return Usage{b.reads.Load(), b.readBytes.Load(), b.writtenBytes.Load(), b.failures.Load()}
}
