package bucket_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/bucket/buckettest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, settings bucket.Settings, ledger byte) *bucket.Bucket {
	b, err := bucket.Open(settings, entry.ID{ledger})
	must(t, err)
	return b
}

func TestARealServerGivesBackWhatItTook(t *testing.T) {
	settings := buckettest.Real(t).NewBucket()
	b, data := open(t, settings, 1), make([]byte, 11<<20) // three parts
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	must(t, b.Write(t.Context(), "packs/large", bytes.NewReader(data), int64(len(data))))
	must(t, b.Write(t.Context(), "packs/small", bytes.NewReader(data), 10))
	must(t, open(t, settings, 2).Write(t.Context(), "packs/of-another-ledger", bytes.NewReader(data), 10))
	if listed, err := b.List(t.Context(), "packs"); err != nil || !slices.Equal(listed, []bucket.Object{{Name: "large", Size: 11 << 20}, {Name: "small", Size: 10}}) {
		t.Errorf("it lists %v (%v)", listed, err)
	}
	read := make([]byte, 1000)
	if must(t, b.Read(t.Context(), "packs/large", read, 5<<20-500)); !bytes.HasPrefix(data[5<<20-500:], read) {
		t.Error("it gives other bytes")
	}
	for offset, key := range map[int64]string{0: "packs/small", 5: "packs/small", 12 << 20: "packs/large"} {
		if err := b.Read(t.Context(), key, read, offset); !errors.Is(err, io.EOF) {
			t.Errorf("%s at %d gives %v", key, offset, err)
		}
	}
	if err := b.Read(t.Context(), "packs/none", read, 0); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing object gives %v", err)
	}
}

// A node takes an empty listing, or a missing object, for a loss.
func TestNoFailurePassesForALoss(t *testing.T) {
	server := buckettest.Real(t)
	settings := server.NewBucket()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	check := func(ctx context.Context, b *bucket.Bucket, want string) {
		t.Helper()
		_, err := b.List(ctx, "packs")
		for _, err := range []error{err, b.Read(ctx, "packs/none", make([]byte, 1), 0)} {
			if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || !strings.Contains(err.Error(), want) {
				t.Errorf("it says %v, and not %q", err, want)
			}
		}
	}
	check(ended, open(t, settings, 1), "canceled")
	check(t.Context(), open(t, bucket.Settings{URL: server.URL + "/no-such-bucket"}, 1), "does not exist")
	hangsUp := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer hangsUp.Close()
	check(t.Context(), open(t, bucket.Settings{URL: hangsUp.URL + "/history"}, 1), "the bucket fails")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	check(t.Context(), open(t, settings, 1), "refuses the credentials")
}

func TestCredentialsComeFromAFileOrFromARoleThatIsAskedFor(t *testing.T) {
	settings, file := buckettest.Real(t).NewBucket(), filepath.Join(t.TempDir(), "credentials")
	var asked atomic.Bool
	role := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Store(true)
		fmt.Fprintf(w, `{"AccessKeyId": %q, "SecretAccessKey": %q, "Expiration": "2999-01-01T00:00:00Z"}`, buckettest.AccessKey, buckettest.Secret)
	}))
	defer role.Close()
	for _, name := range []string{"ACCESS_KEY_ID", "ACCESS_KEY", "SECRET_ACCESS_KEY", "SECRET_KEY", "PROFILE", "WEB_IDENTITY_TOKEN_FILE", "CONTAINER_CREDENTIALS_RELATIVE_URI"} {
		t.Setenv("AWS_"+name, "")
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	t.Setenv("AWS_CONFIG_FILE", file+".none")
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", role.URL) // in place of the metadata address

	b := open(t, settings, 1)
	if _, err := b.List(t.Context(), "packs"); err == nil || !strings.Contains(err.Error(), "AWS_ACCESS_KEY_ID") || asked.Load() {
		t.Errorf("with no credentials it says %v, and asked is %t", err, asked.Load())
	}
	settings.Role = true
	_, err := open(t, settings, 1).List(t.Context(), "packs")
	must(t, err)
	for _, secret := range []string{"an old one", buckettest.Secret} {
		must(t, os.WriteFile(file, fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", buckettest.AccessKey, secret), 0o600))
		if _, err := b.List(t.Context(), "packs"); (err == nil) != (secret == buckettest.Secret) {
			t.Errorf("with %q in the file it says %v", secret, err)
		}
	}
}

func TestABadURLIsRefusedAndNotRepeated(t *testing.T) {
	for url, want := range map[string]string{
		"": "https://HOST/BUCKET", "s3://history": "https://HOST/BUCKET", "https://host.example": "bucket's name", "https://host.example/history/folder": "nothing after",
		"https://key:hunter2@host.example/history": "AWS_ACCESS_KEY_ID", "https://host.example/history?secret=hunter2": "https://HOST/BUCKET", "https://key:hunter2/x@host.example/b": "HOST",
	} {
		if err := (bucket.Settings{URL: url}).Check(); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q gives %v", url, err)
		}
	}
	must(t, bucket.Settings{URL: "http://127.0.0.1:8333/history/"}.Check())
}
