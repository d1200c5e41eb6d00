// Package softhsm gives a test a PKCS #11 token of its own, in Debian's SoftHSM.
package softhsm

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/hsm"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/localnet/localnettest"
)

// Module is where Debian puts SoftHSM's library, and PIN is that of every token here.
const (
	Module = "/usr/lib/softhsm/libsofthsm2.so"
	PIN    = "s3cret-pin"
)

// Need ends a test on a machine that lacks SoftHSM or cgo. It puts tidewater-pkcs11 beside
// localnettest.Binary, and returns that folder.
func Need(t testing.TB) string {
	t.Helper()
	if _, err := os.Stat(Module); err != nil || !hasCgo() {
		effort.Lack(t, "Debian's softhsm2, and a C compiler")
	}
	return filepath.Dir(localnettest.Signer(t))
}

func hasCgo() bool {
	enabled, _ := exec.Command("go", "env", "CGO_ENABLED").Output()
	return string(enabled) == "1\n"
}

// Token is a token that only programs with its Env can see.
type Token struct {
	URI hsm.URI  // with a file that holds the PIN
	Env []string // PATH and SOFTHSM2_CONF

	t      testing.TB
	folder string
}

// New makes a token.
func New(t testing.TB) *Token {
	t.Helper()
	programs, dir := Need(t), t.TempDir()
	settings := filepath.Join(dir, "softhsm2.conf")
	token := &Token{
		URI: hsm.URI{Module: Module, Token: "a bank's token", PINFile: filepath.Join(dir, "pin")},
		Env: []string{"PATH=" + programs + ":" + os.Getenv("PATH"), "SOFTHSM2_CONF=" + settings},
		t:   t, folder: filepath.Join(dir, "tokens"),
	}
	token.check(os.Mkdir(token.folder, 0o700))
	token.check(os.WriteFile(settings, []byte("directories.tokendir = "+token.folder+"\n"), 0o600))
	token.SetPINFile(PIN + "\n")
	cmd := exec.Command("softhsm2-util", "--init-token", "--free", "--label", token.URI.Token, "--pin", PIN, "--so-pin", "officer")
	cmd.Env = token.Env
	token.check(cmd.Run())
	return token
}

// Setenv lets this process see the token, until the test ends.
func (k *Token) Setenv() {
	for _, variable := range k.Env {
		name, value, _ := strings.Cut(variable, "=")
		k.t.Setenv(name, value)
	}
}

// SetPINFile replaces the text of the file that the URI names.
func (k *Token) SetPINFile(text string) { k.check(os.WriteFile(k.URI.PINFile, []byte(text), 0o600)) }

// Pull takes the token away. SoftHSM looks at a key's file for each signature, so open sessions notice at once.
func (k *Token) Pull() {
	k.check(os.Rename(k.folder, k.folder+".pulled"))
	k.check(os.Mkdir(k.folder, 0o700))
}

// PutBack undoes Pull.
func (k *Token) PutBack() {
	k.check(os.Remove(k.folder))
	k.check(os.Rename(k.folder+".pulled", k.folder))
}

func (k *Token) check(err error) {
	if k.t.Helper(); err != nil {
		k.t.Fatal(err)
	}
}
