package hsm_test

import (
	"crypto"
	"crypto/ed25519"
	"encoding/pem"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/hsm"
	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/softhsm"
)

func newKey(t *testing.T) (*softhsm.Token, *hsm.Key) {
	token := softhsm.New(t)
	token.Setenv()
	token.URI.Object = "a key; with=odd&signs"
	key, err := hsm.GenerateKey(token.URI)
	if err != nil {
		t.Fatal(err)
	}
	return token, key
}

// sign returns the text of the failure, or "signed".
func sign(key *hsm.Key) string {
	signature, err := key.Sign(nil, []byte("message"), crypto.Hash(0))
	if err != nil {
		return err.Error()
	} else if !ed25519.Verify(key.Public().(ed25519.PublicKey), []byte("message"), signature) {
		return "a bad signature"
	}
	return "signed"
}

// await signs until the outcome is the wanted one.
func await(t *testing.T, key *hsm.Key, want string) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if got := sign(key); strings.Contains(got, want) {
			return
		} else if time.Since(began) > time.Minute || strings.Contains(got, softhsm.PIN) {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
}

func TestAKeySignsFromItsFileAndByItsLabel(t *testing.T) {
	token, made := newKey(t)
	block, _ := pem.Decode(made.Marshal())
	read, err := hsm.ParseKey(block)
	if err != nil {
		t.Fatal(err)
	}
	found, err := hsm.FindKey(token.URI)
	if err != nil {
		t.Fatal(err)
	}
	var all sync.WaitGroup
	for i := range 60 {
		all.Go(func() {
			if got := sign([]*hsm.Key{made, read, found}[i%3]); got != "signed" {
				t.Error(got)
			}
		})
	}
	all.Wait()
	if _, err := hsm.GenerateKey(token.URI); err == nil || !strings.Contains(err.Error(), "already") {
		t.Errorf("a second key under one label: %v", err)
	}
}

func TestEachSlipIsNamed(t *testing.T) {
	token, _ := newKey(t)
	for want, slip := range map[string]func(*testing.T, *hsm.URI){
		"no public Ed25519 key labelled": func(_ *testing.T, u *hsm.URI) { u.Object = "other" },
		"is not present":                 func(_ *testing.T, u *hsm.URI) { u.Token = "other" },
		"check module-path":              func(_ *testing.T, u *hsm.URI) { u.Module = u.PINFile },
		"reading its PIN":                func(_ *testing.T, u *hsm.URI) { u.PINFile += ".other" },
		hsm.PINVariable:                  func(t *testing.T, u *hsm.URI) { u.PINFile = ""; t.Setenv(hsm.PINVariable, "") },
		"must be installed on the PATH":  func(t *testing.T, u *hsm.URI) { u.Token = "third"; t.Setenv("PATH", "") },
	} {
		t.Run(want, func(t *testing.T) {
			uri := token.URI
			slip(t, &uri)
			if _, err := hsm.FindKey(uri); err == nil || !strings.Contains(err.Error(), want) {
				t.Error(err)
			}
		})
	}
}

func TestAPulledTokenAndAWrongPINAreSurvived(t *testing.T) {
	effort.Medium(t)
	token, key := newKey(t)
	await(t, key, "signed")
	token.Pull()
	await(t, key, "is not present: connect it")
	token.SetPINFile("wrong")
	token.PutBack()
	await(t, key, "the PIN is wrong")

	t.Run("it is not tried again", func(t *testing.T) {
		t.Setenv("PATH", "") // so that another try would fail in another way
		time.Sleep(600 * time.Millisecond)
		if got := sign(key); !strings.Contains(got, "the PIN is wrong") {
			t.Error(got)
		}
	})
	token.SetPINFile("\ufeff" + softhsm.PIN + "\r\n")
	await(t, key, "signed")
}

func FuzzParseURI(f *testing.F) {
	f.Add("pkcs11:token=a%20b+c;object=d?module-path=/m.so&pin-source=file:/run/pin")
	f.Add("pkcs11:token=a?module-path=/m.so")
	f.Fuzz(func(t *testing.T, text string) {
		if uri, err := hsm.ParseURI(text); err == nil && len(text) < 1000 {
			if again, err := hsm.ParseURI(uri.String()); again != uri {
				t.Errorf("%#v reads back as %#v: %v", uri, again, err)
			}
		}
	})
}

func TestABadURIIsRefusedWithoutBeingRepeated(t *testing.T) {
	for _, text := range []string{
		"9876", "pkcs11:token=a?module-path=/m.so&pin-value=9876", "pkcs11:token=a;pin=9876?module-path=/m.so", "pkcs11:token=a?module-path=/m.so&pin-source=9876",
		"pkcs11:token=a", "pkcs11:token=a?module-path=m.so", "pkcs11:token=a;token=b?module-path=/m.so", "pkcs11:token=%z?module-path=/m.so", "pkcs11:object=a?module-path=/m.so",
	} {
		if _, err := hsm.ParseURI(text); err == nil || strings.Contains(err.Error(), "9876") {
			t.Errorf("%s: %v", text, err)
		}
	}
}
