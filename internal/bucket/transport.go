package bucket

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
)

// maxErrorBytes is how much is read of an answer that should hold an S3 error.
const maxErrorBytes = 64 << 10

// longestDrain is what the slowest line takes for the most that buffers are thought to hold.
const longestDrain = 2 * partBytes / slowestBytes * time.Second

var errNotFromS3 = errors.New("a proxy or another server has answered 404 in the bucket's place")

// transport stands under the S3 library, which hides two things from its callers. It reads a whole part before it sends any,
// so only here can a slow upload be told from a dead one. And it calls any 404 a missing object, whoever has sent it.
type transport struct{ http.RoundTripper }

// movedKey leads from a context of whileTransferring to the function that keeps it alive.
type movedKey struct{}

// whileMoving returns a context that ends once moved has not been called for some time. Bytes that are said to be sent may still
// lie in buffers, so the silence begins only when the slowest line would have carried them.
func whileMoving(ctx context.Context, silence time.Duration) (_ context.Context, moved func(sent int), stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(silence, func() { cancel(errSlow) })
	var mutex sync.Mutex
	var drainedAt time.Time
	moved = func(sent int) {
		mutex.Lock()
		defer mutex.Unlock()
		draining := min(max(0, time.Until(drainedAt))+time.Duration(sent)*time.Second/slowestBytes, longestDrain)
		drainedAt = time.Now().Add(draining)
		timer.Reset(draining + silence)
	}
	return ctx, moved, func() { timer.Stop(); cancel(nil) }
}

// whileTransferring returns a context that ends once its requests have moved no byte for some time, or only trickle.
func whileTransferring(ctx context.Context, silence time.Duration, size int64) (_ context.Context, stop func()) {
	ctx, cancel := context.WithTimeoutCause(ctx, silence+time.Duration(size/slowestBytes)*time.Second, errSlow)
	ctx, moved, stopWatching := whileMoving(ctx, silence)
	return context.WithValue(ctx, movedKey{}, moved), func() { stopWatching(); cancel() }
}

func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	moved, watched := request.Context().Value(movedKey{}).(func(int))
	if !watched {
		return t.RoundTripper.RoundTrip(request)
	}
	if request.Body != nil && request.Body != http.NoBody {
		request = request.Clone(request.Context())
		request.Body = watchedBody{request.Body, moved}
	}
	answer, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	} else if answer.StatusCode == http.StatusNotFound {
		return checkNotFound(answer)
	}
	answer.Body = watchedBody{answer.Body, func(int) { moved(0) }}
	return answer, nil
}

// checkNotFound passes a 404 on only if it holds an S3 error.
func checkNotFound(answer *http.Response) (*http.Response, error) {
	defer answer.Body.Close()
	body, err := io.ReadAll(io.LimitReader(answer.Body, maxErrorBytes))
	if err != nil {
		return nil, err
	}
	var said minio.ErrorResponse
	if xml.Unmarshal(body, &said) != nil || said.Code == "" {
		return nil, errNotFromS3
	}
	answer.Body = io.NopCloser(bytes.NewReader(body))
	return answer, nil
}

type watchedBody struct {
	io.ReadCloser
	moved func(bytes int)
}

func (w watchedBody) Read(data []byte) (int, error) {
	n, err := w.ReadCloser.Read(data)
	w.moved(n)
	return n, err
}
