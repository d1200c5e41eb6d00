package feed

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/files"
)

const maxCursorBytes = 16 << 10

// ErrCursor marks a cursor's file that cannot be used.
var ErrCursor = errors.New("cannot use the cursor")

func cursorError(path string, cause error) error {
	return fmt.Errorf("%w in %s: %s", ErrCursor, path, strings.TrimPrefix(cause.Error(), "refused: "))
}

// load reads a cursor's file. One that holds a bare number names the next position, not the last.
func load(path string) (client.Cursor, error) {
	content, err := files.ReadAtMost(path, maxCursorBytes)
	text := strings.TrimSpace(string(content))
	if next, err := strconv.ParseUint(text, 10, 63); err == nil {
		text = strconv.FormatUint(max(next, 1)-1, 10)
	}
	return client.Cursor(text), err
}

// firstUnhandled returns the position after the cursor in a file. If that cannot be read, no event is known to be handled.
func firstUnhandled(path string) uint64 {
	cursor, _ := load(path)
	at, _ := parsePlace(cursor)
	return at.last + 1
}

func store(path string, cursor client.Cursor) error {
	return files.Replace(path, fmt.Appendln(nil, cursor), 0o644)
}

var errNotOurs = errors.New("'tidewater feed' did not write it")

// place is a cursor in its parts.
type place struct {
	last  uint64
	feed  string // names the ledger, the member and the era
	marks string // roots of the history that was read; the newest may lie past last
}

func parsePlace(cursor client.Cursor) (p place, ok bool) {
	number, feed, named := strings.Cut(string(cursor), "@")
	feed, marks, _ := strings.Cut(feed, ":")
	last, err := strconv.ParseUint(number, 10, 63)
	return place{last, feed, marks}, err == nil && named
}

func (p place) cursor() client.Cursor {
	return client.Cursor(strings.TrimSuffix(fmt.Sprintf("%d@%s:%s", p.last, p.feed, p.marks), ":"))
}

func (p place) followsRecovery() bool { return strings.Contains(p.feed, "~") }

// Done moves the cursor in a file past a position that has been handled. It never moves it back.
// After a recovery it refuses a position that the feed has not reached since, which may be that of a void event.
func Done(path string, position uint64) error {
	cursor, err := load(path)
	if err != nil {
		return cursorError(path, err)
	}
	at, ok := parsePlace(cursor)
	if !ok {
		return cursorError(path, errNotOurs)
	}
	handed, err := loadGiven(path, at)
	if err != nil {
		return cursorError(path, err)
	}
	if limit := at; position > at.last {
		if handed != nil {
			limit = handed.newest()
		}
		if limit.followsRecovery() && position > limit.last {
			return cursorError(path, fmt.Errorf("the feed has not given position %d since the ledger was recovered; if you got it before, it is void", position))
		}
		at = place{position, limit.feed, limit.marks}
		if err := cmp.Or(checkNoUnknownReader(path), checkNotVoid(path, at)); err != nil {
			return err
		}
	}
	return store(path, at.cursor())
}
