//go:build cgo

package main

import (
	"bytes"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/miekg/pkcs11"

	"tidewater.example/tidewater/internal/lab/effort"
	"tidewater.example/tidewater/internal/lab/softhsm"
)

func TestANewKeyCannotLeaveItsToken(t *testing.T) {
	effort.Long(t)
	soft := softhsm.New(t)
	soft.Setenv()
	token, err := logIn(softhsm.Module, soft.URI.Token, softhsm.PIN)
	if err != nil {
		t.Fatal(err)
	}
	defer token.close()
	_, err = token.inSession(func(s *session) ([]byte, error) {
		if _, err := s.generate("key"); err != nil {
			return nil, err
		}
		key, _ := s.find(pkcs11.CKO_PRIVATE_KEY, "private", "key")
		read := func(kind uint) ([]*pkcs11.Attribute, error) {
			return s.module.GetAttributeValue(s.handle, key, []*pkcs11.Attribute{pkcs11.NewAttribute(kind, nil)})
		}
		if _, err := read(pkcs11.CKA_VALUE); !errors.Is(err, pkcs11.Error(pkcs11.CKR_ATTRIBUTE_SENSITIVE)) {
			t.Errorf("reading the private key: %v", err)
		}
		never, err := read(pkcs11.CKA_NEVER_EXTRACTABLE)
		if err == nil && never[0].Value[0] == 0 {
			t.Error("the key can be wrapped")
		}
		return nil, err
	})
	if err != nil {
		t.Fatal(err)
	}
}

// SoftHSM never locks a token, so this takes the flags that the standard gives one.
func TestNoPINIsTriedOnATokenThatIsLockedOrAboutToBe(t *testing.T) {
	for flags, want := range map[uint]string{pkcs11.CKF_USER_PIN_LOCKED: "security officer", pkcs11.CKF_USER_PIN_FINAL_TRY: "none was tried"} {
		if reply := replyWith(nil, mayTryPIN(flags|pkcs11.CKF_USER_PIN_COUNT_LOW)); !strings.Contains(reply.Failure, want) || reply.WrongPIN {
			t.Errorf("flags %#x: %+v", flags, reply)
		}
	}
	if err := mayTryPIN(pkcs11.CKF_USER_PIN_COUNT_LOW); err != nil {
		t.Error(err)
	}
}

func TestOneReadOnlySessionIsEnoughToSign(t *testing.T) {
	effort.Long(t)
	soft := softhsm.New(t)
	soft.Setenv()
	token, err := logIn(softhsm.Module, soft.URI.Token, softhsm.PIN)
	if err == nil {
		_, err = token.inSession(func(s *session) ([]byte, error) { return s.generate("key") })
		token.close()
	}
	if err != nil {
		t.Fatal(err)
	}
	var taken atomic.Bool
	module := pkcs11.New(softhsm.Module)
	token, err = logInTo(module, func(slot, flags uint) (pkcs11.SessionHandle, error) {
		if flags&pkcs11.CKF_RW_SESSION != 0 {
			return 0, pkcs11.Error(pkcs11.CKR_TOKEN_WRITE_PROTECTED)
		} else if taken.Swap(true) {
			return 0, pkcs11.Error(pkcs11.CKR_SESSION_COUNT)
		}
		return module.OpenSession(slot, flags)
	}, soft.URI.Token, softhsm.PIN)
	if err != nil {
		t.Fatal(err)
	}
	defer token.close()
	var all sync.WaitGroup
	for range 20 {
		all.Go(func() {
			if _, err := token.inSession(func(s *session) ([]byte, error) { return s.sign("key", []byte("message")) }); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
}

func TestTheFormsOfAPublicKey(t *testing.T) {
	key := append([]byte{0x04, 0x20}, make([]byte, 30)...) // It begins as a header does.
	for header, taken := range map[string]bool{"": true, "\x04\x20": true, "\x03\x21\x00": true, "\x03\x21\x01": false, "\x04": false, "\x04\x20\x00": false} {
		if got := barePoint(append([]byte(header), key...)); taken && !bytes.Equal(got, key) || !taken && got != nil {
			t.Errorf("after %x it finds %x", header, got)
		}
	}
}
