//go:build cgo

package main

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/miekg/pkcs11"
)

// maxSessions is how many calls the token works on at once, unless it allows fewer.
const maxSessions = 4

// token is a login. All sessions of a process share it.
type token struct {
	module      *pkcs11.Ctx
	openSession opener
	slot        uint
	flags       uint // of every session
	opened      atomic.Int32
	idle        chan *session
}

func logIn(path, label, pin string) (*token, error) {
	module := pkcs11.New(path)
	if module == nil {
		return nil, fmt.Errorf("%s cannot be loaded as a PKCS #11 module: check module-path", path)
	}
	return logInTo(module, module.OpenSession, label, pin)
}

// opener is a module's OpenSession.
type opener func(slot, flags uint) (pkcs11.SessionHandle, error)

func logInTo(module *pkcs11.Ctx, openSession opener, label, pin string) (_ *token, err error) {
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
	t := &token{module: module, openSession: openSession, slot: slot, flags: pkcs11.CKF_SERIAL_SESSION | pkcs11.CKF_RW_SESSION, idle: make(chan *session, maxSessions)}
	first, err := t.open()
	if err != nil { // Only a new key needs to write.
		t.flags = pkcs11.CKF_SERIAL_SESSION
		if first, err = t.open(); err != nil {
			return nil, err
		}
	}
	if err := module.Login(first.handle, pkcs11.CKU_USER, pin); err != nil && !errors.Is(err, pkcs11.Error(pkcs11.CKR_USER_ALREADY_LOGGED_IN)) {
		return nil, err
	}
	t.idle <- first
	return t, nil
}

func (t *token) open() (*session, error) {
	if t.opened.Add(1) > maxSessions {
		t.opened.Add(-1)
		return nil, pkcs11.Error(pkcs11.CKR_SESSION_COUNT)
	}
	handle, err := t.openSession(t.slot, t.flags)
	if err != nil {
		t.opened.Add(-1)
		return nil, err
	}
	return &session{t.module, handle, map[string]pkcs11.ObjectHandle{}}, nil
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

// take opens a session only if all are at work, since other programs may need the rest. If it gets none, it waits for one of its own.
func (t *token) take() *session {
	if len(t.idle) == 0 {
		if s, err := t.open(); err == nil {
			return s
		}
	}
	return <-t.idle
}

func (t *token) inSession(work func(*session) ([]byte, error)) ([]byte, error) {
	s := t.take()
	defer func() { t.idle <- s }()
	return work(s)
}

// close logs out once no call is under way, as the standard demands.
func (t *token) close() {
	for range t.opened.Load() {
		_ = t.module.CloseSession((<-t.idle).handle)
	}
	_ = t.module.Finalize()
}
