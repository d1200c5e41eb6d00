package bucket

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/lab/bubble"
	"tidewater.example/tidewater/internal/wake"
)

func TestASecretComesWholeFromItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	for _, name := range []string{"ACCESS_KEY_ID", "ACCESS_KEY", "SECRET_ACCESS_KEY", "SECRET_KEY", "PROFILE"} {
		t.Setenv("AWS_"+name, "")
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	t.Setenv("AWS_CONFIG_FILE", path+".none")
	for line, want := range map[string]string{
		"aws_secret_access_key = a#b;c": "a#b;c", "aws_secret_access_key = #a": "#a", "aws_secret_access_key = a # the old one": "a",
		`aws_secret_access_key = "a;b"`: "a;b", `aws_secret_access_key = a\`: `a\`, "AWS_SECRET_ACCESS_KEY=a": "a",
		"aws_secret_access_key = a   ; the old one": "a", "aws_secret_access_key = a\t# key": "a", "aws_secret_access_key = a ; old # key": "a",
		"aws_secret_access_key = \"a#b\"\t; key": "a#b", "aws_secret_access_key: a=\t# key": "a=",
	} {
		if err := os.WriteFile(path, []byte("\ufeff[default]\r\naws_access_key_id = key\r\n"+line+"\r\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if keys, err := (Settings{}).credentials().GetWithContext(nil); err != nil || keys.SecretAccessKey != want {
			t.Errorf("%s gives %q (%v)", line, keys.SecretAccessKey, err)
		}
	}
}

// bufferingProxy takes a whole request at once, and answers after some time.
type bufferingProxy time.Duration

func (p bufferingProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	if _, err := io.Copy(io.Discard, request.Body); err != nil || !wake.Sleep(request.Context(), time.Duration(p)) {
		return nil, errSlow
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestAnUploadIsNotSilentWhileBuffersDrain(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const slowest = partBytes / slowestBytes * time.Second
		for drain, succeeds := range map[time.Duration]bool{slowest: true, slowest + 2*uploadSilence: false} {
			ctx, stop := whileTransferring(t.Context(), uploadSilence, 10*partBytes)
			request := &http.Request{Body: io.NopCloser(bytes.NewReader(make([]byte, partBytes)))}
			answer, err := transport{bufferingProxy(drain)}.RoundTrip(request.WithContext(ctx))
			if err == nil {
				answer.Body.Close()
			}
			if stop(); (err == nil) != succeeds {
				t.Errorf("a part that takes %v gives %v", drain, err)
			}
		}
	})
}
