package client

import (
	"errors"
	"time"

	"tidewater.example/tidewater/internal/files"
)

// lockPatience is how long a change of a profile waits for another to finish.
const lockPatience, lockPoll = time.Second, 100 * time.Millisecond

// lockProfile keeps every other change out of a profile's folder, until unlock is called or the program ends.
// A change must decide by what it reads after that. Programs that only use the profile take no lock.
func lockProfile(dir string) (unlock func(), err error) {
	for range lockPatience / lockPoll {
		if unlock, err = files.LockDir(dir); !errors.Is(err, files.ErrLocked) {
			return unlock, err
		}
		time.Sleep(lockPoll)
	}
	return nil, errorf(NotNow, RuleBusy, "another program is changing the profile in %s: let it finish or end it, and try again", dir)
}
