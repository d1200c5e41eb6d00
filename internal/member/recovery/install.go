package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/door"
	"tidewater.example/tidewater/internal/installed"
	"tidewater.example/tidewater/internal/member/founding"
	"tidewater.example/tidewater/internal/member/recovery/basefile"
	"tidewater.example/tidewater/internal/node/datadir"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/nodedir"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/internal/node/state"
	"tidewater.example/tidewater/receipt"
)

// Installation puts a verified order into the folders of one organisation.
type Installation struct {
	Genesis *governance.Genesis
	Order   *receipt.Order
	Trust   *receipt.Trust // that Order.Verify has given

	Profiles, Nodes []string      // folders
	Base            string        // the file of the base, which only the order's new voters need
	Scratch         string        // where to keep the ledger's state while the base is checked; the default is the system's temporary folder
	Progress        Progress      // may be nil
	Patience        time.Duration // for each use of a profile's disk; 0 sets no limit
}

// Role is what an order makes of a node.
type Role string

// The roles.
const (
	RoleVoter      Role = "voter"       // the order names it, and it has been given the base
	RoleEmptyVoter Role = "empty-voter" // the order names it, but it may have run and lacks its data, so it must catch up from the others
	RoleJoiner     Role = "joiner"      // it gets the ledger from the others
)

// Run checks everything, and only then installs the order. It may be repeated, and returns each node's role by its name.
func (in *Installation) Run(ctx context.Context) (map[string]Role, error) {
	if err := checkNamedSigners(in.Trust.Order()); err != nil {
		return nil, err
	}
	roles, founders := map[string]Role{}, []*nodedir.Node{}
	for _, dir := range in.Profiles {
		err := in.diskOf(dir).Do(func() (err error) {
			if _, err = client.LoadGoverningProfile(dir); err == nil {
				_, err = in.has(dir)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	for _, dir := range in.Nodes {
		n, err := nodedir.LoadIdentity(dir)
		if err != nil {
			return nil, err
		}
		lock, err := n.Lock()
		if err != nil {
			return nil, err
		}
		defer lock.Close()
		role, due, err := in.examine(ctx, n)
		if roles[n.Settings.Name] = role; err != nil {
			return nil, err
		} else if due {
			founders = append(founders, n)
		}
	}
	if err := in.found(ctx, founders); err != nil {
		return nil, err
	}
	for _, dir := range slices.Concat(in.Profiles, in.Nodes) {
		if err := in.diskOf(dir).Do(func() error { return in.store(dir) }); err != nil {
			return nil, err
		}
	}
	return roles, nil
}

func (in *Installation) diskOf(dir string) door.Limit {
	if in.Patience == 0 || !slices.Contains(in.Profiles, dir) {
		return door.Limit{}
	}
	return door.Limit{Dir: dir, Patience: in.Patience}
}

func (in *Installation) store(dir string) error {
	if err := founding.WriteGenesis(in.Genesis, filepath.Join(dir, nodedir.GenesisFile)); err != nil {
		return err
	}
	return installed.Store(dir, in.Genesis, in.Order)
}

// has tells whether a folder has the order already, and refuses one that may not get it.
func (in *Installation) has(dir string) (bool, error) {
	if own, err := governance.ReadGenesis(filepath.Join(dir, nodedir.GenesisFile)); err == nil && own.ID() != in.Genesis.ID() {
		return false, fmt.Errorf("%s: %w", dir, receipt.ErrOtherLedger)
	}
	return installed.Has(dir, in.Genesis, in.Trust)
}

// examine tells what a node is to the order, and whether its disk is due to be founded.
func (in *Installation) examine(ctx context.Context, n *nodedir.Node) (role Role, due bool, err error) {
	name := n.Settings.Name
	has, err := in.has(n.Dir)
	voter, named := in.Trust.Order().Set.Voter(name)
	switch {
	case err != nil:
		return "", false, err
	case named && voter.Key != n.Settings.Key:
		return "", false, fmt.Errorf("the order has a node %s with other keys than those in %s", name, n.Dir)
	case named && !n.Ended():
		return in.examineVoter(n, has)
	case n.Ended() || slices.ContainsFunc(in.Trust.Sets(), func(set entry.NodeSet) bool { return set.Has(name) }):
		return "", false, fmt.Errorf("node %s is an old node, which must never run again: delete its signing.key if that is still there, and install the order in a new node", name)
	case !has:
		return RoleJoiner, false, in.checkUnused(ctx, n)
	}
	return RoleJoiner, false, nil
}

// examineVoter founds a disk only for a node that has never counted, since a wiped disk founded anew would pass for whole. A counter
// that was lost is blank too. So once the order is installed, the counter must be the one that was begun then, and the node never started.
func (in *Installation) examineVoter(n *nodedir.Node, installedBefore bool) (role Role, due bool, err error) {
	ledgerDir := datadir.Config{FS: vfs.Default, Dir: n.DataDir}.LedgerDir()
	filled := ledger.HoldsLog(vfs.Default, ledgerDir)
	if installedBefore && filled {
		// Until the node has run, its disk may be one that an interrupted refill has left half done.
		if err := in.checkSameSigners(n); err != nil {
			return "", false, err
		} else if !n.New() {
			role, err = roleByDisk(ledgerDir)
			return role, false, err
		}
	}
	if _, err := platform.Open(n.Settings.Platform); err != nil { // Its volume may be late.
		return "", false, fmt.Errorf("node %s: %w", n.Settings.Name, err)
	}
	counted, _, err := platform.Peek(n.Settings.Platform, platform.Owner{Ledger: in.Genesis.ID(), Node: n.Settings.Name})
	due = counted.Sync == 0 && (!installedBefore || counted.Start > 0 && n.New())
	switch {
	case err != nil:
		return "", false, err
	case due && in.Base == "":
		return "", false, fmt.Errorf("node %s is a new voter, and needs the base: name that file with --base", n.Settings.Name)
	case !due && !filled:
		return RoleEmptyVoter, false, nil
	case !due:
		role, err = roleByDisk(ledgerDir)
		return role, false, err
	}
	return RoleVoter, true, nil
}

// roleByDisk is for a voter that has a log, and may not be filled any more. The last step of filling stamps the disk, as catching up does.
func roleByDisk(ledgerDir string) (Role, error) {
	stamp, err := ledger.PeekStamp(vfs.Default, ledgerDir, ledger.Options{})
	if stamp == (platform.Stamp{}) {
		return RoleEmptyVoter, err
	}
	return RoleVoter, err
}

// checkSameSigners refuses to pass off one order of a plan for another that is in a voter's ledger already.
func (in *Installation) checkSameSigners(n *nodedir.Node) error {
	present, err := installed.Trust(n.Dir, in.Genesis)
	if err != nil || slices.Equal(present.Order().Consents, in.Trust.Order().Consents) {
		return err
	}
	return fmt.Errorf("node %s was installed with another order of this plan, signed by %s, and all nodes need the same one. If a majority of the new nodes "+
		"has this one, move %s aside and install again. If no order has a majority, the members must recover again",
		n.Settings.Name, strings.Join(present.Order().Signers(), ", "), n.DataDir)
}

func (in *Installation) found(ctx context.Context, founders []*nodedir.Node) error {
	if len(founders) == 0 {
		return nil
	}
	base, err := os.Open(in.Base)
	if err != nil {
		return err
	}
	defer base.Close()
	if err := withScratchState(in.Genesis, in.Scratch, func(scratch state.Config) error {
		return CheckBase(ctx, scratch, in.Trust, base, in.Progress)
	}); err != nil {
		return fmt.Errorf("%s: %w", in.Base, err)
	}
	for _, n := range founders {
		if _, err := base.Seek(0, io.SeekStart); err != nil {
			return err
		}
		if err := in.foundNode(ctx, n, base); err != nil {
			return fmt.Errorf("node %s: %w", n.Settings.Name, err)
		}
	}
	return nil
}

func (in *Installation) foundNode(ctx context.Context, n *nodedir.Node, file io.Reader) (err error) {
	counter, err := platform.OpenNodeCounter(vfs.Default, in.Genesis, n)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, counter.Close()) }()
	if !counter.Blank() { // A copy of the node's folder has run since it was examined.
		return platform.ErrHasRun
	}
	if err := counter.Open(); err != nil {
		return err
	}
	folder := datadir.Config{FS: vfs.Default, Dir: n.DataDir, Genesis: in.Genesis, Node: n.Settings.Name, Ledger: ledger.Options{Inline: true}}
	base, err := basefile.Open(file)
	if err == nil && base.Start != nil {
		err = installStart(folder, base)
	}
	if err != nil {
		return err
	}
	data, err := datadir.Open(folder)
	if err != nil {
		return err
	}
	return errors.Join(FoundDisk(ctx, data.Ledger, counter, in.Trust, base), data.Close())
}

// installStart gives a data folder a base's start as its snapshot. The next opening of the folder puts that in place.
func installStart(folder datadir.Config, base *basefile.Reader) error {
	data, err := datadir.Open(folder)
	if err != nil {
		return err
	}
	if err = basefile.ImportState(data.Folder.Incoming(), base.Start, base.Rows()); err == nil {
		err = datadir.Install(data.Folder, base.Start)
	}
	return errors.Join(err, data.Close())
}
