package datadir

import "testing"

const mountTable = `20 1 8:1 / / rw - ext4 /dev/sda1 rw
21 20 8:1 /mnt/n\0401 /node/data rw - ext4 /dev/sda1 rw
22 20 8:1 /bare /node/state rw - ext4 /dev/sda1 rw
23 22 8:2 / /node/state rw - ext4 /dev/sdb1 rw
`

func TestAFoldersPlaceInItsFileSystem(t *testing.T) {
	for path, want := range map[string]string{
		"/": "/", "/node/database": "/node/database/", "/node/data": "/mnt/n 1/", "/node/data/ledger": "/mnt/n 1/ledger/", "/node/state": "/",
	} {
		if place, known := placeOf(path, mountTable); place != want || !known {
			t.Errorf("%s is at %q", path, place)
		}
	}
}

func FuzzPlaceOf(f *testing.F) {
	f.Add("/node/data", mountTable)
	f.Fuzz(func(t *testing.T, path, mounts string) {
		if place, _ := placeOf(path, mounts); place[len(place)-1] != '/' {
			t.Errorf("the place is %q", place)
		}
	})
}
