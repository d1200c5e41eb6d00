package bucket

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestACredentialProcessIsRunAsAWSDescribes(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"ACCESS_KEY_ID", "ACCESS_KEY", "SECRET_ACCESS_KEY", "SECRET_KEY"} {
		t.Setenv("AWS_"+name, "")
	}
	own, settings := filepath.Join(dir, "credentials"), filepath.Join(dir, "config")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", own)
	t.Setenv("AWS_CONFIG_FILE", settings)
	t.Setenv("AWS_PROFILE", "history")
	const script = `[ "$1" != fail ] && echo "{\"Version\": 1, \"AccessKeyId\": \"key\", \"SecretAccessKey\": \"$#:$1\" $2}"`
	program := filepath.Join(dir, "get keys")
	if err := os.WriteFile(program, []byte(script), 0o600); err != nil {
		t.Fatal(err)
	}
	process := `credential_process = "/bin/sh" "` + program + `"`
	for _, c := range []struct {
		own, settings, secret, failure string
		expired                        bool
	}{
		{own: process, secret: "0:"},
		{own: process + ` "a b"`, secret: "1:a b"},
		{settings: process + " a", secret: "1:a"},
		{own: process + ` a ',"Expiration":"2001-01-01T00:00:00Z"'`, secret: "2:a", expired: true},
		{own: "aws_access_key_id = key\naws_secret_access_key = plain", settings: process, secret: "plain", expired: true},
		{own: process + " fail", failure: "credential_process /bin/sh fails: exit status 1", expired: true},
		{own: "credential_process = true", failure: "prints no JSON", expired: true},
	} {
		if err := errors.Join(os.WriteFile(own, []byte("[history]\n"+c.own), 0o600), os.WriteFile(settings, []byte("[profile history]\n"+c.settings), 0o600)); err != nil {
			t.Fatal(err)
		}
		source := Settings{}.credentials()
		keys, err := source.GetWithContext(nil)
		if keys.SecretAccessKey != c.secret || (err == nil) != (c.failure == "") || err != nil && !strings.Contains(err.Error(), c.failure) || source.IsExpired() != c.expired {
			t.Errorf("%+v gives %q and %v, and has expired: %v", c, keys.SecretAccessKey, err, source.IsExpired())
		}
	}
}
