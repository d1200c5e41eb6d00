// Package buckettest gives tests a bucket on a real server.
package buckettest

import (
	"context"
	"crypto/rand"
	"net/http"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/lab/effort"
)

// Variable has the URL that scripts/s3-server prints.
const Variable = "TIDEWATER_TEST_S3"

// The credentials of that server.
const (
	AccessKey = "test"
	Secret    = "test-secret"
)

// Server is a real S3 server.
type Server struct {
	*minio.Client
	URL string
	t   testing.TB
}

// Real returns the server, and puts its credentials into the environment. It skips the test if no server is named.
func Real(t testing.TB) *Server {
	t.Helper()
	url := os.Getenv(Variable)
	if url == "" {
		effort.Lack(t, "a real S3 server: run scripts/s3-server, and set "+Variable+" to the URL that it prints")
	}
	t.Setenv("AWS_ACCESS_KEY_ID", AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", Secret)
	t.Setenv("AWS_SESSION_TOKEN", "")
	client, err := minio.New(strings.TrimPrefix(url, "http://"), &minio.Options{Creds: credentials.NewStaticV4(AccessKey, Secret, "")})
	if err != nil {
		t.Fatal(err)
	}
	return &Server{Client: client, URL: url, t: t}
}

// NewBucket makes an empty bucket, which lasts as long as the test.
func (s *Server) NewBucket() bucket.Settings {
	s.t.Helper()
	settings := bucket.Settings{URL: s.URL + "/" + strings.ToLower(rand.Text())}
	s.Make(settings)
	s.t.Cleanup(func() { s.Delete(settings) })
	return settings
}

// Make makes a bucket.
func (s *Server) Make(b bucket.Settings) {
	s.t.Helper()
	err := s.MakeBucket(context.Background(), path.Base(b.URL), minio.MakeBucketOptions{})
	// A running node's upload may have made a deleted one again.
	if err != nil && minio.ToErrorResponse(err).StatusCode != http.StatusConflict {
		s.t.Fatalf("making a bucket at %s: %v", s.URL, err)
	}
}

// Delete deletes a bucket with all that it holds.
func (s *Server) Delete(b bucket.Settings) {
	s.t.Helper()
	if err := s.RemoveBucketWithOptions(context.Background(), path.Base(b.URL), minio.RemoveBucketOptions{ForceDelete: true}); err != nil {
		s.t.Errorf("deleting a bucket at %s: %v", s.URL, err)
	}
}
