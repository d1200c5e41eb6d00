package feed

import (
	"errors"
	"fmt"
	"strings"
)

// A pipe's reader may outlive its feed and a recovery. Its marks are bare positions, which look just like those of a new reader.
// So when a cursor starts again in a later era, a file beside it keeps the furthest place that was handed out before.
const voidSuffix = ".void"

// ErrAmbiguousMark means that Done has left the cursor where it was. Events may then come again, and none is lost.
var ErrAmbiguousMark = errors.New("the cursor has not moved")

func (p place) sameFeedInAnyEra(other place) bool {
	own, _, _ := strings.Cut(p.feed, "~")
	its, _, _ := strings.Cut(other.feed, "~")
	return own == its
}

// keepVoid is called before a feed that starts at a place replaces the record of what was handed out.
func keepVoid(path string, start place) error {
	if !start.followsRecovery() {
		return nil
	}
	old, err := readGiven(path + givenSuffix)
	if old == nil || old.newest().feed == start.feed || !old.newest().sameFeedInAnyEra(start) {
		return err
	}
	if err := checkNotVoid(path, old.newest()); errors.Is(err, ErrAmbiguousMark) { // A still earlier era has reached further.
		return nil
	} else if err != nil {
		return err
	}
	return store(path+voidSuffix, old.newest().cursor())
}

// checkNotVoid returns ErrAmbiguousMark if a void event may have been handed out at a mark's position.
func checkNotVoid(path string, mark place) error {
	void, err := readGiven(path + voidSuffix)
	if void == nil || !void.newest().sameFeedInAnyEra(mark) || mark.last > void.newest().last {
		return err
	}
	return fmt.Errorf("%w, since the positions up to %d were also handed out before the ledger was recovered. A mark of any later one moves it. "+
		"If no reader from before the recovery still runs, remove %s", ErrAmbiguousMark, void.newest().last, path+voidSuffix)
}
