//go:build cgo

package main

import (
	"errors"
	"fmt"

	"github.com/miekg/pkcs11"
)

// maxSessions is how many calls the token works on at once, unless it allows fewer.
const maxSessions = 4

// token is a login. All sessions of a process share it.
type token struct {
	module *pkcs11.Ctx
	idle   chan *session
}

func logIn(path, label, pin string) (_ *token, err error) {
	module := pkcs11.New(path)
	if module == nil {
		return nil, fmt.Errorf("%s cannot be loaded as a PKCS #11 module: check module-path", path)
	}
	if err := module.Initialize(); err != nil {
		return nil, fmt.Errorf("its module does not start, so check that the HSM is connected and set up: %w", err)
	}
	defer func() {
		if err != nil {
			_ = module.Finalize()
		}
	}()
	slot, info, err := findToken(module, label)
	if err != nil {
		return nil, err
	}
	if err := mayTryPIN(info.Flags); err != nil {
		return nil, err
	}
	sessions := uint(maxSessions)
	if info.MaxRwSessionCount != pkcs11.CK_EFFECTIVELY_INFINITE {
		sessions = min(sessions, info.MaxRwSessionCount)
	}
	t := &token{module, make(chan *session, sessions)}
	for i := range sessions {
		handle, err := module.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION|pkcs11.CKF_RW_SESSION)
		if err == nil && i == 0 {
			err = module.Login(handle, pkcs11.CKU_USER, pin)
		}
		if err != nil && !errors.Is(err, pkcs11.Error(pkcs11.CKR_USER_ALREADY_LOGGED_IN)) {
			return nil, err
		}
		t.idle <- &session{module, handle, map[string]pkcs11.ObjectHandle{}}
	}
	return t, nil
}

func findToken(module *pkcs11.Ctx, label string) (slot uint, info pkcs11.TokenInfo, err error) {
	slots, err := module.GetSlotList(true)
	if err != nil {
		return 0, info, err
	}
	found := 0
	for _, other := range slots {
		if about, err := module.GetTokenInfo(other); err == nil && about.Label == label { // another's token may be out of order
			slot, info, found = other, about, found+1
		}
	}
	if found == 0 {
		err = errors.New("it is not present: connect it, or check its label")
	} else if found > 1 {
		err = fmt.Errorf("%d tokens have that label: give each its own", found)
	}
	return slot, info, err
}

// mayTryPIN leaves a token's last try to a person. A service that is restarted with a wrong PIN would otherwise lock it.
func mayTryPIN(flags uint) error {
	switch {
	case flags&pkcs11.CKF_USER_PIN_LOCKED != 0:
		return pkcs11.Error(pkcs11.CKR_PIN_LOCKED)
	case flags&pkcs11.CKF_USER_PIN_FINAL_TRY != 0:
		return errors.New("one more wrong PIN would lock it, so none was tried: check the PIN, and log in once with the vendor's tool")
	}
	return nil
}

func (t *token) inSession(work func(*session) ([]byte, error)) ([]byte, error) {
	s := <-t.idle
	defer func() { t.idle <- s }()
	return work(s)
}

// close logs out once no call is under way, as the standard demands.
func (t *token) close() {
	for range cap(t.idle) {
		_ = t.module.CloseSession((<-t.idle).handle)
	}
	_ = t.module.Finalize()
}
