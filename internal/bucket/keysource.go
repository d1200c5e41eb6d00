package bucket

import (
	"errors"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// Calls wait this long for one attempt to get keys, all together. It is less than a listing's silence, so that the error names the cause.
	keysWait = listingSilence - 500*time.Millisecond
	// An attempt that has hung for this long gets a successor. Nothing can end it, so the time doubles with each that is left behind.
	keysPatience = time.Minute
)

var errNoKeysYet = errors.New("its keys have not come in time: see whether the file of credentials, its credential_process or the role's service hangs")

// keySource gets keys in a goroutine of its own, since a credential_process is run, and files are read, with no deadline.
// The library makes one call of it at a time, under a lock for which every request waits.
type keySource struct {
	open func() credentials.Provider // makes a new one, since one that hangs cannot be used again

	current   credentials.Provider // which has given the last keys
	pending   *keysAttempt
	abandoned int // attempts since the last that ended
}

type keysAttempt struct {
	provider credentials.Provider
	began    time.Time
	ended    chan struct{}
	keys     credentials.Value
	err      error
}

func (s *keySource) IsExpired() bool { return s.current == nil || s.current.IsExpired() }

func (s *keySource) Retrieve() (credentials.Value, error) { return s.RetrieveWithCredContext(nil) }

func (s *keySource) RetrieveWithCredContext(asking *credentials.CredContext) (credentials.Value, error) {
	if s.pending != nil && time.Since(s.pending.began) > keysPatience<<s.abandoned {
		s.pending, s.abandoned = nil, s.abandoned+1
	}
	if s.pending == nil {
		s.pending = askForKeys(s.open(), asking)
	}
	attempt := s.pending
	if !attempt.await() {
		return credentials.Value{}, errNoKeysYet
	}
	s.current, s.pending, s.abandoned = attempt.provider, nil, 0
	return attempt.keys, attempt.err
}

func askForKeys(provider credentials.Provider, asking *credentials.CredContext) *keysAttempt {
	a := &keysAttempt{provider: provider, began: time.Now(), ended: make(chan struct{})}
	go func() {
		defer close(a.ended)
		a.keys, a.err = provider.RetrieveWithCredContext(asking)
	}()
	return a
}

// await tells whether the attempt has ended. One that ends late serves the next call.
func (a *keysAttempt) await() bool {
	select {
	case <-a.ended:
	case <-time.After(keysWait - time.Since(a.began)):
	}
	select {
	case <-a.ended:
		return true
	default:
		return false
	}
}
