package datadir

import (
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// A link's target may be on another mount than the link whether or not its own volume is there. So for a part that
// is a link, the list of volumes names each mount point on the way to the target, in one word:
//
//	PART@PATH   it is a mount point
//	PART=PATH   it is also another device than its parent, which a sandbox's mount of a bare folder is not
//
// The path is escaped as in a URL. PART@ alone says that this has been looked at; release 0.2.0 did not.

// checkLink returns the lines for a part that is a link, or ErrNotMounted if they lack one that was noted.
func (c Config) checkLink(part string, noted []string) (lines string, err error) {
	link, err := filepath.Abs(c.path(part))
	if err != nil {
		return "", err
	}
	holder, err := filepath.EvalSymlinks(filepath.Dir(link))
	if err != nil {
		return "", err
	}
	target, err := filepath.EvalSymlinks(link)
	if err != nil {
		return "", err
	}
	if names, err := os.ReadDir(target); err == nil && len(names) == 0 && !c.isVolume(target) &&
		slices.Contains(noted, part) && !slices.Contains(noted, part+"@") {
		return "", c.notMounted(target)
	}
	lines = part + "@\n"
	// A mount that also holds the link is there, or the link would not be.
	for dir := target; !within(holder, dir); dir = filepath.Dir(dir) {
		for i, holds := range []bool{c.isVolume(dir), otherDevice(dir)} {
			if word := part + "@="[i:i+1] + url.PathEscape(dir); holds {
				lines += word + "\n"
			} else if slices.Contains(noted, word) {
				return "", c.notMounted(dir)
			}
		}
	}
	return lines, nil
}

// within tells whether path is dir, or lies in it. Both are absolute.
func within(path, dir string) bool { return dir == "/" || strings.HasPrefix(path+"/", dir+"/") }

func otherDevice(dir string) bool {
	var own, parent syscall.Stat_t
	return syscall.Stat(dir, &own) == nil && syscall.Stat(filepath.Dir(dir), &parent) == nil && own.Dev != parent.Dev
}
