package feed

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/files"
)

const maxCursorBytes = 256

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

func store(path string, cursor client.Cursor) error {
	return files.Replace(path, fmt.Appendln(nil, cursor), 0o644)
}

// Done moves the cursor in a file past a position that has been handled. It never moves it back.
func Done(path string, position uint64) error {
	cursor, err := load(path)
	if err != nil {
		return cursorError(path, err)
	}
	number, feed, named := strings.Cut(string(cursor), "@")
	last, err := strconv.ParseUint(number, 10, 63)
	if err != nil || !named {
		return cursorError(path, errors.New("'tidewater feed' did not write it"))
	}
	return store(path, client.Cursor(fmt.Sprintf("%d@%s", max(last, position), feed)))
}
