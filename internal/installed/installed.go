// Package installed keeps the recovery order that an operator has put into a profile or a node's folder. That file, and the
// genesis beside it, are all that a client or a node believes without a proof.
package installed

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/receipt"
)

// File is the order's name in the folder. It differs from the name under which orders travel, so that none is installed by a mere copy.
const File = "installed-order.json"

// Founding returns the trust that a genesis gives by itself.
func Founding(g *governance.Genesis) (*receipt.Trust, error) {
	return receipt.NewTrust(g.ID(), receipt.Lineage{Genesis: g.Hash(), First: g.FirstSet()})
}

// Trust returns the trust that a folder's order gives or, if it has none, that of the genesis. dir may be empty.
func Trust(dir string, g *governance.Genesis) (*receipt.Trust, error) {
	if dir == "" {
		return Founding(g)
	}
	path := filepath.Join(dir, File)
	file, err := files.ReadAtMost(path, receipt.MaxAnchorSize)
	if errors.Is(err, fs.ErrNotExist) {
		return Founding(g)
	} else if err != nil {
		return nil, err
	}
	var trust *receipt.Trust
	order, err := receipt.ParseOrder(file)
	if err == nil {
		trust, err = order.Installed(g.ID())
	}
	if err == nil {
		_, err = governance.DecodeRecovery(trust.Order().Details)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged, so replace it with a copy of the recovery order: %w", path, err)
	}
	return trust, nil
}

// Directory returns who the nodes are by a result of Trust alone.
func Directory(trust *receipt.Trust, g *governance.Genesis) *governance.Directory {
	directory := g.Roster().Directory()
	for _, o := range trust.Orders() {
		if recovery, err := governance.DecodeRecovery(o.Details); err == nil {
			directory = recovery.Directory(directory)
		}
	}
	return directory
}

// Position returns that of a trust's newest order, or 0 if it has none. Only a later root entry can prove a newer directory.
func Position(trust *receipt.Trust) uint64 {
	if o := trust.Order(); o != nil {
		return o.Base.Size
	}
	return 0
}

// ErrRival means that two orders cannot both be the members' will.
var ErrRival = errors.New("another recovery order is installed, and this one neither follows it nor ends its nodes")

// Has tells whether a folder has a verified order already. It refuses an order that may not replace the folder's.
func Has(dir string, g *governance.Genesis, order *receipt.Trust) (bool, error) {
	present, err := Trust(dir, g)
	if err != nil || present.Order() == nil {
		return false, err
	}
	old := present.Order()
	for _, o := range order.Orders() {
		if o.Fingerprint(g.ID()) == old.Fingerprint(g.ID()) {
			return o == order.Order(), nil
		}
		if recovery, err := governance.DecodeRecovery(o.Details); err == nil && slices.ContainsFunc(recovery.Ended, old.Set.Equal) {
			return false, nil
		}
	}
	both := slices.DeleteFunc(old.Signers(), func(member string) bool { return !order.Order().SignedBy(member) })
	return false, fmt.Errorf("%s: %w. The installed one has fingerprint %s. Unless that is the newer, keep both files as evidence against the members that signed both: %s",
		dir, ErrRival, present.Fingerprint(), strings.Join(both, ", "))
}

// Store durably puts an order into a folder. The caller has verified it, and has asked Has.
func Store(dir string, order *receipt.Order) error {
	return files.Replace(filepath.Join(dir, File), order.Marshal(), 0o644)
}
