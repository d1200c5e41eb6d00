package hsm

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/hsmwire"
)

const (
	programName   = "tidewater-pkcs11"
	loginPatience = 10 * time.Second
	signPatience  = 3 * time.Second
	// rest is the least time between two starts of the program, so that thousands of failing writes start no more than one.
	rest       = 500 * time.Millisecond
	maxPINFile = 1024
)

// token is this process's login to one token.
type token struct {
	uri     URI
	pinFile *door.Door[*[]byte] // reads into the buffer of its latest caller; under mu, and nil until it is needed

	mu        sync.Mutex
	program   *hsmwire.Program // nil unless it has logged in
	failure   error            // why there is none
	changed   time.Time        // when either was set
	wrongPINs []string         // which are never tried again, since a few wrong tries lock a token
}

var tokens sync.Map // by URI with no object

func tokenAt(uri URI) *token {
	uri.Object = ""
	t, _ := tokens.LoadOrStore(uri, &token{uri: uri})
	return t.(*token)
}

// call puts a call that fails to a new program too, unless the first was new. A session may have expired, or the token have been
// put back since, and modules differ in what they need then. A new process suits them all.
func (t *token) call(call hsmwire.Call, patience time.Duration) ([]byte, error) {
	for lately := time.Now().Add(-rest); ; {
		program, started, err := t.connect()
		if err == nil {
			var reply hsmwire.Reply
			switch reply, err = program.Call(call, patience); {
			case err == nil:
				return reply.Bytes, nil
			case errors.Is(err, hsmwire.ErrSilent):
				t.drop(program, err)
			case started.Before(lately):
				t.drop(program, nil)
				continue
			}
		}
		return nil, fmt.Errorf("HSM token %q: %w", t.uri.Token, err)
	}
}

func (t *token) connect() (_ *hsmwire.Program, started time.Time, _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.program == nil && (t.failure == nil || time.Since(t.changed) > rest) {
		t.program, t.failure = t.logIn()
		t.changed = time.Now()
	}
	return t.program, t.changed, t.failure
}

func (t *token) drop(program *hsmwire.Program, failure error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.program == program {
		program.Stop()
		t.program, t.failure, t.changed = nil, failure, time.Now()
	}
}

// ErrWrongPIN is in the error of a key whose PIN the token has refused.
var ErrWrongPIN = errors.New("the PIN is wrong, and this program will not try it again, so as not to lock the token: correct the PIN")

func (t *token) logIn() (*hsmwire.Program, error) {
	pin, err := t.readPIN()
	if err != nil {
		return nil, err
	} else if slices.Contains(t.wrongPINs, pin) {
		return nil, ErrWrongPIN
	}
	program, err := hsmwire.Start(programName, slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, PINVariable+"=") }))
	if err != nil {
		return nil, fmt.Errorf("it is reached through the program %s, which must be installed on the PATH: %w", programName, err)
	}
	reply, err := program.Call(hsmwire.Call{Op: hsmwire.Login, Module: t.uri.Module, Token: t.uri.Token, PIN: pin}, loginPatience)
	if err == nil {
		return program, nil
	}
	if program.Stop(); reply.WrongPIN {
		t.wrongPINs, err = append(t.wrongPINs, pin), ErrWrongPIN
	}
	return nil, err
}

// readPIN reads it anew for each login, so that a corrected file takes effect with no restart.
func (t *token) readPIN() (string, error) {
	pin, source := os.Getenv(PINVariable), "the environment variable "+PINVariable
	if t.uri.PINFile != "" {
		text, err := t.readPINFile()
		if err != nil {
			return "", fmt.Errorf("reading its PIN: %w", err)
		}
		pin, source = strings.TrimRight(string(entry.FileText(text)), "\r\n"), t.uri.PINFile
		if pin != strings.TrimSpace(pin) { // Either guess could cost one of the token's few tries.
			return "", fmt.Errorf("the PIN in %s begins or ends with white space, so it was not tried: remove that or, if it is part of the PIN, use %s in place of pin-source", source, PINVariable)
		}
	}
	if pin == "" {
		return "", fmt.Errorf("it needs a PIN: put that in %s", source)
	}
	return pin, nil
}

// readPINFile gives up on a disk that hangs.
func (t *token) readPINFile() ([]byte, error) {
	if t.pinFile == nil {
		t.pinFile = door.New(func(text *[]byte) (err error) {
			*text, err = files.ReadAtMost(t.uri.PINFile, maxPINFile)
			return err
		})
	}
	var text []byte
	if err := t.pinFile.Await(func(into **[]byte) { *into = &text }); err != nil {
		return nil, err
	}
	return text, nil
}
