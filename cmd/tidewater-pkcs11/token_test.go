//go:build cgo

package main

import (
	"errors"
	"strings"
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
