package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"syscall"

	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/platform"
)

// A node that takes a late volume for an empty or old disk catches up in the bare folder, and leaves its true disk behind
// its counter. So it lists which parts have volumes of their own, and waits until each of those has its current label.

// WaitError says why a node must wait for a part of its data folder. Nothing has been changed, and Open may be tried again.
type WaitError struct {
	Part   string // as a path from the node's folder
	Reason string
}

func (w *WaitError) Error() string { return w.Part + " " + w.Reason }

func waitFor(part, reason string) *WaitError {
	const advice = "; mount the right volume or, if this folder is the one to go on with, stop the node and run 'tidewater node vouch DIR --for volumes'"
	return &WaitError{Part: path.Join("data", part), Reason: reason + advice}
}

// volumeKind is the way in which a part has a volume of its own. It is empty if the part has none.
type volumeKind string

const (
	mount volumeKind = "mount"
	link  volumeKind = "link"
)

func (c Config) kindOf(part string) volumeKind {
	if dir := c.path(part); isLink(dir) {
		return link
	} else if c.isMountPoint(dir) {
		return mount
	}
	return ""
}

// isMountPoint tells whether a folder and the one that holds it are on different mounts. Linux refuses to
// rename between two mounts, even of one file system, before it looks for the file.
func (c Config) isMountPoint(dir string) bool {
	const absent = ".no-such-file"
	return errors.Is(c.FS.Rename(c.FS.PathJoin(c.FS.PathDir(dir), absent), c.FS.PathJoin(dir, absent)), syscall.EXDEV)
}

func isLink(path string) bool {
	_, err := os.Readlink(path)
	return err == nil
}

// volumeList is what the last opening found. It is stored as a label is.
type volumeList struct {
	Volumes map[string]volumeKind `json:"volumes"` // by part
	Opening uint64                `json:"opening"` // of the labels; 0 in an earlier release's list
	// Counter is the platform counter's last advance at that time. Until the next, a ledger that is behind it has been accepted.
	Counter  platform.Stamp `json:"counter"`
	Outdated outdated       `json:"outdated,omitzero"` // as in the labels

	devices []string // the parts that release 0.3.0 found on other devices
	lender  lender   // of the log; the labels store it
}

// listPath names the list's file. It lies beside the data folder, where it can be read while no part is mounted.
func (c Config) listPath() string { return c.path(".") + ".volumes" }

// readList returns an empty list if the file is missing or damaged.
func (c Config) readList() (list volumeList, err error) {
	stored, err := disk.ReadFile(c.FS, c.listPath())
	if err != nil && !errors.Is(err, os.ErrNotExist) && !disk.Unreadable(err) {
		return list, err
	}
	content, intact := disk.Unseal(stored, 0)
	if !intact || len(content) == 0 {
		return earlierList(string(stored)), nil
	}
	if err := json.Unmarshal(content, &list); err != nil {
		return list, fmt.Errorf("reading %s: %w", c.listPath(), err)
	}
	return list, nil
}

// survey is what a data folder looks like before it is opened.
type survey struct {
	list   volumeList
	labels map[string]sighting // by part
}

// survey returns a WaitError if the node must wait for a part, and another error if a part must not be used. It writes nothing.
func (c Config) survey() (s survey, err error) {
	if s.list, err = c.readList(); err != nil {
		return s, err
	}
	s.labels = map[string]sighting{}
	for _, part := range parts {
		if _, err := c.FS.Stat(c.path(part)); errors.Is(err, os.ErrNotExist) && isLink(c.path(part)) {
			return s, &WaitError{Part: path.Join("data", part), Reason: "is a link to a folder that does not exist; mount its volume, or create that folder"}
		}
		if s.labels[part], err = c.checkLabel(part); err == nil && !s.labels[part].labelled() {
			err = c.checkUnlabelledPlace(part)
		}
		if err != nil {
			return s, err
		}
		if reason := c.whyWait(part, s); reason != "" && !c.Vouched {
			return s, waitFor(part, reason)
		}
	}
	if c.Vouched {
		return s, nil
	}
	if c.archiveMayBeLate(s.labels) {
		return s, waitFor(archivePart, "is empty and an earlier release has left no mark in it, so its volume may be late")
	}
	return s, c.checkAgainstCounter(s)
}

// onVolume tells whether a part has a volume of its own, or had one that may be late. A link cannot be late once the folder
// that holds it is there, so one that is gone has been removed.
func (c Config) onVolume(part string, list volumeList) bool {
	return list.Volumes[part] == mount || c.kindOf(part) != ""
}

// whyWait judges a part by its label. A part with no volume of its own is never waited for: it heals like any wiped or old disk.
func (c Config) whyWait(part string, s survey) string {
	found, byEarlier := s.labels[part], s.list.Opening == 0
	switch {
	case !c.onVolume(part, s.list):
	case s.list.Volumes[part] != "" && !found.present && (!byEarlier || !c.holds(c.path(part), part)):
		return "had a volume of its own and now has no label, so that volume is late or has been emptied"
	case slices.Contains(s.list.devices, part) && c.kindOf(part) == "":
		return "was on a device of its own, which is not mounted"
	case found.labelled() && found.Node != c.Node:
		return "is labelled as a volume of node " + found.Node
	case found.intact && found.Opening < s.list.Opening && part != statePart: // An old state only takes longer to replay.
		return "is an old copy, perhaps in the place of a late volume"
	}
	return ""
}

// checkAgainstCounter finds a copy of the ledger's volume that the label does not give away, since it was made while the node
// ran, or before there were labels.
func (c Config) checkAgainstCounter(s survey) error {
	if c.Counter == nil || c.Counter.Last() == s.list.Counter && s.list.Opening > 0 {
		return nil
	}
	for _, part := range [...]string{ledgerPart, rootPart} {
		if !c.onVolume(part, s.list) {
			continue
		}
		stamp, err := ledger.PeekStamp(c.FS, c.LedgerDir(), c.Ledger)
		if err == nil && c.Counter.Outdates(stamp) {
			return waitFor(part, "is behind the platform counter, so it is an old copy or another node's")
		}
		return err
	}
	return nil
}

// adopt labels the parts and then lists the volumes, so that no crash leaves the list ahead of a label.
func (c Config) adopt(found survey) (list volumeList, err error) {
	if err := disk.MakeDir(c.FS, c.path(archivePart)); err != nil {
		return list, err
	}
	if err := c.nestState(); err != nil {
		return list, err
	}
	if list.lender, err = c.findLender(found.labels); err != nil {
		return list, err
	}
	if list.Outdated, err = c.findOutdated(found); err != nil {
		return list, err
	}
	list.Volumes, list.Opening = map[string]volumeKind{}, found.list.Opening
	for _, part := range parts {
		list.Opening = max(list.Opening, found.labels[part].Opening)
		if kind := c.kindOf(part); kind != "" {
			list.Volumes[part] = kind
		}
	}
	listed := len(list.Volumes) > 0 || len(found.list.Volumes) > 0
	if listed {
		list.Opening++
	}
	for _, part := range slices.Backward(parts) { // A label in ledger/ so shows that the archive has had its own.
		if err := c.writeLabel(part, list); err != nil {
			return list, err
		}
	}
	if !listed {
		return list, nil
	}
	if c.Counter != nil {
		list.Counter = c.Counter.Last()
	}
	return list, c.writeSealed(c.listPath(), list)
}
