package datadir

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"tidewater.example/tidewater/internal/node/ledger"
)

// That a folder is a mount point says little. A container binds a bare folder as readily as a volume, and a sandbox
// makes mounts that no other process sees. So the list of volumes has these words for a part:
//
//	PART         it is on another mount than the folder that holds it; release 0.2.0 knows only this word
//	PART=        and on another device
//	PART@        it is a link, and the way to its target has been looked at
//	PART@PATH    a mount point on that way
//	PART=PATH    one that is on another device than its parent
//	PART@#INODE  the folder itself; while that stays, only a missing device is a missing volume
//	PART@=PATH   where the folder is within its own file system
//
// Paths are escaped as in a URL.

// survey compares how a part is mounted with how it was.
type survey struct {
	Config
	part         string
	noted, words []string
	sameFolder   bool
}

func listedBy020(part string, noted []string) bool {
	return slices.Contains(noted, part) && !slices.ContainsFunc(noted, func(word string) bool { return strings.HasPrefix(word, part+"@") })
}

// wasMountPoint tells whether a part may have been a volume that was mounted right there, and not behind a link.
func wasMountPoint(part string, noted []string) bool {
	return listedBy020(part, noted) || slices.Contains(noted, part+"=") && !slices.Contains(noted, part+"@")
}

// surveyPart returns the words for a part that exists, or ErrNotMounted.
func (c Config) surveyPart(part string, noted []string) ([]string, error) {
	dir := c.path(part)
	var stat syscall.Stat_t
	onDisk := syscall.Stat(dir, &stat) == nil
	inode := fmt.Sprintf("%s@#%d", part, stat.Ino)
	s := &survey{Config: c, part: part, noted: noted, sameFolder: onDisk && slices.Contains(noted, inode)}
	if isLink(dir) {
		if err := s.followLink(); err != nil {
			return nil, err
		}
	}
	if listedBy020(part, noted) && !isLink(dir) && s.lacksItsFiles(dir) {
		return nil, s.notMounted(dir)
	}
	if c.isVolume(dir) && c.hasMark(dir) { // The data has been moved, and the new folder is bound in its place.
		s.noted = slices.DeleteFunc(slices.Clone(noted), func(word string) bool { return word == part+"=" })
	}
	if err := s.mountPoint(dir, part, part+"="); err != nil || len(s.words) == 0 || !onDisk {
		return s.words, err
	}
	err := s.placeInFileSystem()
	return append(s.words, inode), err
}

// lacksItsFiles tells whether a folder is empty, though release 0.2.0 has left files in the part. It left none in
// a young ledger's archive.
func (s *survey) lacksItsFiles(dir string) bool {
	names, err := os.ReadDir(dir)
	return err == nil && len(names) == 0 && (s.part != "ledger/archive" || !ledger.Young(s.FS, s.LedgerDir()))
}

// mountPoint notes a folder under the first word if it is a mount point, and under the second if it is another device too.
func (s *survey) mountPoint(dir, mountWord, deviceWord string) error {
	mounted := s.isVolume(dir)
	device := mounted && otherDevice(dir)
	if !mounted && !s.sameFolder && slices.Contains(s.noted, mountWord) || !device && slices.Contains(s.noted, deviceWord) {
		return s.notMounted(dir)
	}
	if mounted {
		s.words = append(s.words, mountWord)
	}
	if device {
		s.words = append(s.words, deviceWord)
	}
	return nil
}

// followLink looks at each folder on the way to a link's target. That may be on another mount than the link
// whether or not its own volume is there.
func (s *survey) followLink() error {
	link, err := filepath.Abs(s.path(s.part))
	if err != nil {
		return err
	}
	holder, err := filepath.EvalSymlinks(filepath.Dir(link))
	if err != nil {
		return err
	}
	target, err := filepath.EvalSymlinks(link)
	if err != nil {
		return err
	}
	if slices.Contains(s.noted, s.part) && !slices.Contains(s.noted, s.part+"@") && !s.isVolume(target) && s.lacksItsFiles(target) {
		return s.notMounted(target)
	}
	s.words = append(s.words, s.part+"@")
	// A mount that also holds the link is there, or the link would not be.
	for dir := target; !within(holder, dir); dir = filepath.Dir(dir) {
		if err := s.mountPoint(dir, s.part+"@"+url.PathEscape(dir), s.part+"="+url.PathEscape(dir)); err != nil {
			return err
		}
	}
	return nil
}

// placeInFileSystem finds a volume that is missing behind a bind mount, whatever device the bare folder is on.
// Its folder /n1 has then turned into one such as /mnt/volume/n1, which no node has used.
func (s *survey) placeInFileSystem() error {
	dir, prefix := s.path(s.part), s.part+"@="
	mounts, _ := os.ReadFile("/proc/self/mountinfo") // Other systems have none, and no place is noted.
	path, err := filepath.Abs(dir)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	place, known := placeOf(path, string(mounts))
	if err != nil || !known {
		return err
	}
	word := prefix + url.PathEscape(place)
	for _, old := range s.noted {
		if was, ok := strings.CutPrefix(old, prefix); ok && old != word && strings.HasSuffix(word, was) && !s.hasMark(dir) {
			return s.notMounted(dir)
		}
	}
	s.words = append(s.words, word)
	return nil
}

var unescapeMount = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// placeOf returns a folder's path from the root of its file system, with a slash at each end. It takes Linux's
// table of mounts, in which a later mount hides an earlier one.
func placeOf(path, mounts string) (place string, known bool) {
	longest := 0
	for line := range strings.Lines(mounts) {
		fields := strings.Split(line, " ")
		if len(fields) < 6 {
			continue
		}
		root, point := unescapeMount.Replace(fields[3]), unescapeMount.Replace(fields[4])
		if within(path, point) && len(point) >= longest {
			place, longest, known = filepath.Join(root, strings.TrimPrefix(path, point)), len(point), true
		}
	}
	return strings.TrimSuffix(place, "/") + "/", known
}

// within tells whether path is dir, or lies in it. Both are absolute.
func within(path, dir string) bool { return dir == "/" || strings.HasPrefix(path+"/", dir+"/") }

func otherDevice(dir string) bool {
	var own, parent syscall.Stat_t
	return syscall.Stat(dir, &own) == nil && syscall.Stat(filepath.Dir(dir), &parent) == nil && own.Dev != parent.Dev
}
