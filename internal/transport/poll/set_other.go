//go:build !linux

package poll

import (
	"context"
	"errors"
	"syscall"
)

// Set needs epoll.
type Set struct{}

// NewSet fails on this system.
func NewSet(context.Context) (*Set, error) { return nil, errors.ErrUnsupported }

// Add fails on this system.
func (*Set) Add(syscall.RawConn, func([]byte)) (func(), error) { return nil, errors.ErrUnsupported }

// Run does nothing on this system.
func (*Set) Run() {}
