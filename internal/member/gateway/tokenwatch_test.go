package gateway

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/internal/lab/effort"
)

func TestNamedTokensComeAndGoWhileInUse(t *testing.T) {
	command := NamedTokensIn(t.TempDir())
	running := watchTokens(command)
	now := time.Now()
	finds := func(secret string, at time.Time) bool {
		token, err := running.find(secret, at)
		check(t, err)
		return token != nil
	}
	if running.areInUse(now) {
		t.Error("an empty folder counts as in use")
	}
	secret, err := command.Add(NamedToken{Name: "alice"})
	check(t, err)
	if !running.areInUse(now.Add(tokenRecheck)) || !finds(secret, now) {
		t.Error("a new token is not seen")
	}
	for _, wrong := range []string{"alice", "alice.", secret + "x", "bob" + strings.TrimPrefix(secret, "alice"), "../named/" + secret} {
		if finds(wrong, now) {
			t.Errorf("%q passes for a token", wrong)
		}
	}
	for _, name := range []string{"alice", "../alice", ""} {
		if _, err := command.Add(NamedToken{Name: name}); err == nil {
			t.Errorf("a token was made for %q", name)
		}
	}
	if check(t, command.Remove("alice")); finds(secret, now.Add(tokenRecheck)) {
		t.Error("a token outlives its file")
	}
}

func TestATokenThatCannotBeReadIsNeitherTakenNorCalledWrong(t *testing.T) {
	effort.Medium(t)
	t.Parallel()
	folder := NamedTokensIn(t.TempDir())
	running := watchTokens(folder)
	pipe := filepath.Join(folder.dir, "hung.json") // opening it waits for a writer
	check(t, errors.Join(os.Mkdir(folder.dir, 0o700), os.Mkdir(filepath.Join(folder.dir, "broken.json"), 0o700), syscall.Mkfifo(pipe, 0o600)))
	if token, err := running.find("broken.secret", time.Now()); token != nil || err == nil {
		t.Errorf("a file that cannot be read gives %v, %v", token, err)
	}
	if token, err := running.find("hung.secret", time.Now()); token != nil || !errors.Is(err, door.ErrHangs) {
		t.Fatalf("a file that hangs gives %v, %v", token, err)
	}
	check(t, os.WriteFile(pipe, nil, 0o600))
}
