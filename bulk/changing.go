package bulk

import (
	"errors"
	"io/fs"
	"os"
	"time"
)

// ErrChanging means that a file was written to while it was being watched. It comes inside an *fs.PathError.
var ErrChanging = errors.New("the file is still changing: run this again once it is whole")

// stillFor is how long a file must stay as it was read. The file is watched for that long, however old it says it is:
// a file server has a clock of its own, and programs that copy a file set its time.
var stillFor = time.Second

// sighting is how a file looked at one moment.
type sighting struct {
	fs.FileInfo
	path string
	at   time.Time
}

func sight(path string) (*sighting, error) {
	info, err := os.Stat(path)
	return &sighting{info, path, time.Now()}, err
}

// holdBackChanging looks at each file again, once stillFor has passed since it was read. All the files share that wait.
func holdBackChanging(items []*Item) {
	for _, item := range items {
		before := item.seen
		if before == nil {
			continue
		}
		time.Sleep(stillFor - time.Since(before.at))
		now, err := sight(before.path)
		if err == nil && (now.Size() != before.Size() || !now.ModTime().Equal(before.ModTime())) {
			err = &fs.PathError{Op: "read", Path: before.path, Err: ErrChanging}
		}
		if item.seen = nil; err != nil {
			item.Err, item.Skipped, item.checksum = err, false, noChecksum
		}
	}
}
