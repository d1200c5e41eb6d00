package bulk

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"tidewater.example/tidewater/document"
)

// ErrChanging means that a file was written to while it was being watched. It comes inside an *fs.PathError.
var ErrChanging = errors.New("the file is still changing: run this again once it is whole")

// stillFor is how long a file must stay as it was read. The file is watched for that long, however old it says it is:
// a file server has a clock of its own, and programs that copy a file set its time.
var stillFor = time.Second

// sighting is how a file looked at one moment.
type sighting struct {
	regular  bool
	size     int64
	modified time.Time
	path     string
	at       time.Time
}

func sight(path string) (*sighting, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	return &sighting{info.Mode().IsRegular(), info.Size(), info.ModTime(), path, time.Now()}, nil
}

// stayed looks at the file again, once stillFor has passed since the sighting, and fails if it has changed.
func (before *sighting) stayed() error {
	time.Sleep(stillFor - time.Since(before.at))
	now, err := sight(before.path)
	if err == nil && (now.size != before.size || !now.modified.Equal(before.modified)) {
		return &fs.PathError{Op: "read", Path: before.path, Err: ErrChanging}
	}
	return err
}

// holdBackChanging looks at each file again. All the files share one wait.
func holdBackChanging(items *shelf, sightings []*sighting) {
	for index, seen := range sightings {
		if seen == nil {
			continue
		}
		if err := seen.stayed(); err != nil {
			item := items.open(index)
			item.Err, item.Skipped, item.checksum = err, false, noChecksum
		}
	}
}

// ReadWhole is document.Read for the file of one bill. Half of a PDF looks like any other file, so it watches the file
// for a second, and fails with ErrChanging. JSON and a pipe show where they end, and take no wait.
func ReadWhole(path string) (*document.Document, error) {
	seen, err := sight(path)
	if err != nil {
		return nil, err
	}
	file, err := document.Read(path)
	if err != nil || file.JSON || !seen.regular {
		return file, err
	}
	if err := seen.stayed(); err != nil {
		return nil, err
	}
	return file, nil
}
