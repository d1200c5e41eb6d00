//go:build cgo

// Command tidewater-pkcs11 loads a vendor's PKCS #11 module, and signs for the program that has started it. It is the only
// part of Tidewater that needs cgo. Package hsm starts it, and replaces it after any failure, so it never recovers by itself.
package main

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/miekg/pkcs11"

	"tidewater.example/tidewater/internal/hsmwire"
)

var loggedIn atomic.Pointer[token]

func main() {
	if err := hsmwire.Serve(answer); err != nil {
		fmt.Fprintln(os.Stderr, "tidewater-pkcs11:", err)
		os.Exit(2)
	}
	if t := loggedIn.Load(); t != nil {
		time.AfterFunc(time.Second, func() { os.Exit(1) }) // the module may hang
		t.close()
	}
}

func answer(call hsmwire.Call) hsmwire.Reply { return replyWith(carryOut(call)) }

func replyWith(result []byte, err error) hsmwire.Reply {
	if err == nil {
		return hsmwire.Reply{Bytes: result}
	}
	code, _ := errors.AsType[pkcs11.Error](err)
	return hsmwire.Reply{
		Failure:  explain(code) + err.Error(),
		WrongPIN: code == pkcs11.CKR_PIN_INCORRECT || code == pkcs11.CKR_PIN_INVALID || code == pkcs11.CKR_PIN_LEN_RANGE,
	}
}

func carryOut(call hsmwire.Call) ([]byte, error) {
	switch t := loggedIn.Load(); {
	case t == nil && call.Op == hsmwire.Login:
		t, err := logIn(call.Module, call.Token, call.PIN)
		loggedIn.Store(t)
		return nil, err
	case t != nil && call.Op == hsmwire.Generate:
		return t.inSession(func(s *session) ([]byte, error) { return s.generate(call.Key) })
	case t != nil && call.Op == hsmwire.Find:
		return t.inSession(func(s *session) ([]byte, error) { return s.public(call.Key) })
	case t != nil && call.Op == hsmwire.Sign:
		return t.inSession(func(s *session) ([]byte, error) { return s.sign(call.Key, call.Message) })
	}
	return nil, fmt.Errorf("tidewater-pkcs11 did not expect the call %q: install the one of the same release as its caller", call.Op)
}

// explain returns the cause and the next step for the codes that an operator is likely to meet.
func explain(code pkcs11.Error) string {
	switch code {
	case pkcs11.CKR_PIN_LOCKED:
		return "it is locked, so have its security officer unlock it: "
	case pkcs11.CKR_PIN_EXPIRED:
		return "its PIN has expired, so set a new one with the vendor's tool: "
	case pkcs11.CKR_DEVICE_REMOVED, pkcs11.CKR_TOKEN_NOT_PRESENT, pkcs11.CKR_OBJECT_HANDLE_INVALID, pkcs11.CKR_KEY_HANDLE_INVALID,
		pkcs11.CKR_SESSION_HANDLE_INVALID, pkcs11.CKR_SESSION_CLOSED:
		return "it is not present, or has lost the key, so check that it is connected: "
	case pkcs11.CKR_SESSION_COUNT:
		return "it has no session free, so end another program that uses it: "
	case pkcs11.CKR_SESSION_READ_ONLY, pkcs11.CKR_TOKEN_WRITE_PROTECTED:
		return "it is write-protected or has no read-write session free, so it can make no key; name one that it has with ;object=: "
	case pkcs11.CKR_USER_NOT_LOGGED_IN:
		return "its login has ended, or the key wants the PIN at each use (CKA_ALWAYS_AUTHENTICATE), and such a key cannot be used: "
	case pkcs11.CKR_MECHANISM_INVALID, pkcs11.CKR_CURVE_NOT_SUPPORTED:
		return "it does not offer Ed25519 as PKCS #11 3.0 defines it, so check its firmware and policy: "
	}
	return ""
}
