// Package buckettest gives tests a bucket on a real server.
package buckettest

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/signer"

	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/lab/effort"
)

// Variable has the URL that scripts/s3-server prints.
const Variable = "TIDEWATER_TEST_S3"

// The credentials of that server. With the same secret, n1 to n99 are keys of other accounts, and test-n1 to test-n9 of this one.
const (
	AccessKey = "test"
	Secret    = "test-secret"
)

// Server is a real S3 server.
type Server struct {
	*minio.Client
	URL  string
	t    testing.TB
	made int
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

// Make makes a bucket, with another owner than the last ones.
func (s *Server) Make(b bucket.Settings) {
	s.t.Helper()
	err := s.MakeBucket(context.Background(), path.Base(b.URL), minio.MakeBucketOptions{})
	// A running node's upload may have made a deleted one again. Give shows that it works.
	if err != nil && minio.ToErrorResponse(err).StatusCode != http.StatusConflict {
		s.t.Fatalf("making a bucket at %s: %v", s.URL, err)
	}
	s.Give(b, fmt.Sprint("n", s.made%99+1))
	s.made++
}

// Give makes an account the owner of a bucket, and of the objects that are written from now on.
func (s *Server) Give(b bucket.Settings, account string) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if owner, err := s.give(b, account); err == nil && owner == account {
			return
		} else if time.Now().After(deadline) {
			s.t.Fatalf("giving %s to %s: its owner is %q (%v)", b.URL, account, owner, err)
		}
	}
}

// give returns the owner of a new object, since the server takes a change up in the background.
func (s *Server) give(b bucket.Settings, account string) (owner string, err error) {
	const trial = "trial"
	ctx, name := context.Background(), path.Base(b.URL)
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, b.URL+"?acl=", nil)
	if err != nil {
		return "", err
	}
	request.Header = http.Header{"X-Amz-Acl": {"private"}, "X-Amz-Content-Sha256": {"UNSIGNED-PAYLOAD"}}
	answer, err := http.DefaultClient.Do(signer.SignV4(*request, account, Secret, "", "us-east-1"))
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	if _, err := s.PutObject(ctx, name, trial, strings.NewReader("x"), 1, minio.PutObjectOptions{}); err != nil {
		return "", err
	}
	for listed := range s.ListObjectsIter(ctx, name, minio.ListObjectsOptions{Prefix: trial}) {
		owner = listed.Owner.ID
	}
	return owner, s.RemoveObject(ctx, name, trial, minio.RemoveObjectOptions{})
}

// Delete deletes a bucket with all that it holds.
func (s *Server) Delete(b bucket.Settings) {
	s.t.Helper()
	if err := s.RemoveBucketWithOptions(context.Background(), path.Base(b.URL), minio.RemoveBucketOptions{ForceDelete: true}); err != nil {
		s.t.Errorf("deleting a bucket at %s: %v", s.URL, err)
	}
}
