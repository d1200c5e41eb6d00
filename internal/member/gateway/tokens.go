package gateway

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/files"
)

// scope is what a token allows. Every token allows reading.
type scope int

const (
	readScope scope = 1 + iota
	writeScope
	governScope
)

func (s scope) String() string { return [...]string{"", "read", "write", "govern"}[s] }

// Tokens are the secrets that callers show. They are separate so that a dashboard cannot move a bill, and
// a back-office system cannot vote. Nobody can use one that is empty.
type Tokens struct{ Read, Write, Govern string }

const maxTokenFile = 4096

var tokenForm = regexp.MustCompile(`^[A-Za-z0-9._~+/=-]+$`)

// LoadTokens reads read.token, write.token and, if governing, govern.token from a folder. It makes any
// that is missing.
func LoadTokens(dir string, governing bool) (t Tokens, err error) {
	var failures [3]error
	t.Read, failures[0] = loadToken(dir, readScope)
	t.Write, failures[1] = loadToken(dir, writeScope)
	if governing {
		t.Govern, failures[2] = loadToken(dir, governScope)
	}
	if err = errors.Join(failures[:]...); err == nil && (t.Read == t.Write || t.Read == t.Govern || t.Write == t.Govern) {
		err = fmt.Errorf("two of the tokens in %s are the same", dir)
	}
	return t, err
}

func loadToken(dir string, s scope) (string, error) {
	path := filepath.Join(dir, s.String()+".token")
	text, err := files.ReadAtMost(path, maxTokenFile)
	if errors.Is(err, fs.ErrNotExist) {
		if err = files.CreateOnce(path, []byte(rand.Text()+"\n")); err == nil { // gateways that start together agree on one
			text, err = files.ReadAtMost(path, maxTokenFile)
		}
	}
	token := strings.TrimSpace(string(entry.FileText(text)))
	if err == nil && (len(token) < 22 || len(token) > 512 || !tokenForm.MatchString(token)) {
		err = fmt.Errorf("%s must hold 22 to 512 letters, digits or ._~+/=-; remove it to have a new token made", path)
	}
	return token, err
}

// scopeOf returns the scope of a token that is not empty, or 0.
func (t *Tokens) scopeOf(shown string) scope {
	for i, token := range [...]string{t.Read, t.Write, t.Govern} {
		if subtle.ConstantTimeCompare([]byte(shown), []byte(token)) == 1 {
			return readScope + scope(i)
		}
	}
	return 0
}

func (t *Tokens) permit(has, needs scope) error {
	switch {
	case needs == governScope && t.Govern == "":
		return refuse(http.StatusForbidden, "no-key", "this gateway has not loaded the governance key; one that is started with --governance has")
	case needs == readScope || needs == has:
		return nil
	}
	return refuse(http.StatusForbidden, "scope", "this needs the %v token, and the request has the %v token", needs, has)
}
