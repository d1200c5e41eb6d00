package bucket_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/lab/effort"
)

func behind(t *testing.T, proxy http.HandlerFunc) *bucket.Bucket {
	t.Setenv("AWS_ACCESS_KEY_ID", "any")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "any")
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return open(t, bucket.Settings{URL: server.URL + "/history", Region: "here"}, 1)
}

func TestOnlyTheBucketItselfCanSayThatAnObjectIsGone(t *testing.T) {
	for page, gone := range map[string]bool{
		"": false, "no route\n": false, "<html><body>Not Found</body></html>": false, "<Error><Code>NoSuchKey</Code></Error>": true,
	} {
		b := behind(t, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, page, http.StatusNotFound) })
		if err := b.Read(t.Context(), "packs/a", make([]byte, 1), 0); err == nil || bucket.Lacks(err) != gone {
			t.Errorf("the page %q gives %v", page, err)
		}
	}
}

func TestAnIgnoredRangeGivesNoOtherBytes(t *testing.T) {
	for _, said := range []string{"", "bytes 0-9/10"} {
		b := behind(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Header().Set("Content-Range", said)
			fmt.Fprint(w, "0123456789")
		})
		read := make([]byte, 2)
		if err := b.Read(t.Context(), "packs/a", read, 5); err == nil || bucket.Lacks(err) {
			t.Errorf("with the range %q it reads %q (%v)", said, read, err)
		}
	}
}

func TestAReadGoesOnWhileItMovesAndNoLonger(t *testing.T) {
	effort.Medium(t)
	const pieces, pieceBytes = 20, 16 << 10
	data := bytes.Repeat([]byte{7}, pieces*pieceBytes)
	for sent, succeeds := range map[int]bool{pieces: true, 1: false} {
		b := behind(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Header().Set("Content-Length", fmt.Sprint(len(data)))
			for range sent {
				time.Sleep(200 * time.Millisecond)
				_, _ = w.Write(data[:pieceBytes])
				_ = http.NewResponseController(w).Flush()
			}
			if !succeeds {
				<-r.Context().Done()
			}
		})
		if err := b.Read(t.Context(), "packs/a", make([]byte, len(data)), 0); (err == nil) != succeeds || bucket.Lacks(err) {
			t.Errorf("with %d of %d pieces sent, it says %v", sent, pieces, err)
		}
	}
}
