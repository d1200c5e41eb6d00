package gateway

import (
	"log/slog"
	"sync"
)

// KeyLog logs one line when a key in an HSM stops signing, and one when it signs again, however many writes fail between.
type KeyLog struct {
	log *slog.Logger

	mu      sync.Mutex
	failing map[uint32]bool // by the key's number
}

// NewKeyLog returns a KeyLog for all the clients of one gateway.
func NewKeyLog(log *slog.Logger) *KeyLog { return &KeyLog{log: log, failing: map[uint32]bool{}} }

// Signed is for client.Options.
func (l *KeyLog) Signed(key uint32, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case err != nil && !l.failing[key]:
		l.log.Error("a key cannot sign, so its writes fail; check its HSM and its PIN", "key", key, "cause", err)
	case err == nil && l.failing[key]:
		l.log.Info("the key signs again", "key", key)
	}
	l.failing[key] = err != nil
}
