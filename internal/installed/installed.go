// Package installed keeps the recovery order that an operator has put into a profile or a node's folder. That file, and the
// genesis beside it, are all that a client or a node believes without a proof.
package installed

import (
	"encoding/hex"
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
	return read(filepath.Join(dir, File), g)
}

func read(path string, g *governance.Genesis) (*receipt.Trust, error) {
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

// Store durably puts an order into a folder. The caller has verified it, and has asked Has. If it replaces orders in place of
// following them, those stay in the folder, so that a place that was reached under them can still be judged.
func Store(dir string, g *governance.Genesis, order *receipt.Order) error {
	before, err := Trust(dir, g)
	if err != nil {
		return err
	}
	after, err := order.Installed(g.ID())
	if err != nil {
		return err
	}
	old, path := EraOf(before), filepath.Join(dir, File)
	for _, step := range old[old.Shared(EraOf(after)):] {
		file, err := files.ReadAtMost(path, receipt.MaxAnchorSize)
		if err == nil {
			err = files.Replace(replacedPath(dir, step.Name), file, 0o644)
		}
		if err != nil {
			return err
		}
	}
	return files.Replace(path, order.Marshal(), 0o644)
}

func replacedPath(dir, era string) string { return filepath.Join(dir, "replaced-order-"+era+".json") }

// Replaced returns the era of a name, if the folder had its order until another replaced that. Anybody may have chosen the name.
func Replaced(dir string, g *governance.Genesis, name string) (Era, error) {
	if _, err := hex.DecodeString(name); err == nil && dir != "" {
		trust, err := read(replacedPath(dir, name), g)
		if err != nil {
			return nil, err
		} else if era, found := EraOf(trust).Back(name); found {
			return era, nil
		}
	}
	return nil, fmt.Errorf("its fingerprint begins with %.16q", name)
}
