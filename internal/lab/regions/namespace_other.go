//go:build !linux

package regions

import (
	"errors"
	"net/netip"
	"os"
)

var errNeedsLinux = errors.New("regions need the network namespaces of Linux")

type namespace struct{ device *os.File }

func newNamespace(netip.Addr, string) (*namespace, error) { return nil, errNeedsLinux }
func (*namespace) close()                                 {}
func (*namespace) enter(func() error) error               { return errNeedsLinux }
