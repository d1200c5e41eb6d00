package files

import "errors"

// ErrLocked means that another program, or another part of this one, holds a lock.
var ErrLocked = errors.New("another program holds it")
