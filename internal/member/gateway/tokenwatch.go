package gateway

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/door"
)

// tokenRecheck is how long a gateway relies on what it has read of the named tokens.
const tokenRecheck = time.Second

// AwaitTokenRecheck returns once no running gateway relies on what it has read of the named tokens before the call.
func AwaitTokenRecheck() { time.Sleep(tokenRecheck) }

// tokenWatch is what a running gateway knows of its named tokens. Any goroutine may use it, and a nil one has none.
type tokenWatch struct {
	folder *NamedTokens
	door   *door.Door[tokenLook]
	read   sync.Map // of readToken, by name

	inUse    atomic.Bool
	lookedAt atomic.Pointer[time.Time] // nil until it is known whether the folder exists
}

// tokenLook is the work of one visit to the folder.
type tokenLook struct {
	at    time.Time // no later than the visit's start
	names map[string]bool
}

type readToken struct {
	*NamedToken
	err error // why its file could not be read
	at  time.Time
}

func watchTokens(folder *NamedTokens) *tokenWatch {
	if folder == nil {
		return nil
	}
	w := &tokenWatch{folder: folder}
	w.door = door.New(w.visit)
	w.areInUse(time.Now())
	return w
}

// look reads whether the folder exists, and the token of that name unless it is empty.
func (w *tokenWatch) look(name string, now time.Time) error {
	if w.door.Hangs() { // Names would pile up without a bound.
		return door.ErrHangs
	}
	return w.door.Await(func(look *tokenLook) {
		if look.names == nil {
			look.at, look.names = now, map[string]bool{}
		}
		if name != "" {
			look.names[name] = true
		}
	})
}

func (w *tokenWatch) visit(look tokenLook) error {
	for name := range look.names {
		if token, err := w.folder.load(name); errors.Is(err, fs.ErrNotExist) {
			w.read.Delete(name)
		} else {
			w.inUse.CompareAndSwap(false, err == nil)
			w.read.Store(name, readToken{token, err, look.at})
		}
	}
	w.read.Range(func(name, kept any) bool { // Where the whole folder cannot be read, any name gives an error.
		if kept.(readToken).err != nil && look.at.Sub(kept.(readToken).at) > 2*door.Patience {
			w.read.Delete(name)
		}
		return true
	})
	if _, err := os.Stat(w.folder.dir); err == nil || errors.Is(err, fs.ErrNotExist) {
		w.inUse.CompareAndSwap(false, err == nil)
		w.lookedAt.Store(&look.at)
	}
	return nil
}

// find returns the token that has a secret, or nil if there is none. With an error, nobody can tell.
func (w *tokenWatch) find(secret string, now time.Time) (*NamedToken, error) {
	name, _, _ := strings.Cut(secret, ".")
	if w == nil || entry.CheckName(name) != nil {
		return nil, nil
	}
	if token, at, _ := w.known(name, secret); token != nil && now.Sub(at) < tokenRecheck {
		return token, nil
	}
	if err := w.look(name, now); err != nil {
		return nil, err
	}
	token, _, err := w.known(name, secret)
	return token, err
}

func (w *tokenWatch) known(name, secret string) (*NamedToken, time.Time, error) {
	kept, _ := w.read.Load(name)
	token, ok := kept.(readToken)
	if !ok || token.err != nil || !token.matches(secret) {
		return nil, token.at, token.err
	}
	return token.NamedToken, token.at, nil
}

// areInUse tells whether a named token may ever have been made in the folder. While the folder cannot be read, the last
// answer stands, since no token that was made meanwhile can be used here either.
func (w *tokenWatch) areInUse(now time.Time) bool {
	if w == nil {
		return false
	}
	if last := w.lookedAt.Load(); !w.inUse.Load() && (last == nil || now.Sub(*last) >= tokenRecheck) {
		_ = w.look("", now)
	}
	return w.inUse.Load() || w.lookedAt.Load() == nil
}
