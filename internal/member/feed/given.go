package feed

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/files"
)

const (
	givenSuffix   = ".given"
	maxGivenBytes = 1 << 20
)

// given is how far a feed has handed out events, in each era that it has run in, the newest last. It is kept beside the cursor,
// and is on disk before the events leave. A reader may have handled more than its cursor shows, so this place too must have
// survived a recovery. It also tells Done to which era a bare position belongs.
type given []place

// loadGiven returns nil if there is no record that goes on from the cursor, as after somebody has replaced that with one of a later era.
func loadGiven(path string, cursor place) (given, error) {
	g, err := readGiven(path + givenSuffix)
	if !slices.ContainsFunc(g, func(p place) bool { return p.feed == cursor.feed }) {
		return nil, err
	}
	return g, nil
}

// readGiven returns nil if there is no such file.
func readGiven(file string) (g given, err error) {
	content, err := files.ReadAtMost(file, maxGivenBytes)
	for line := range strings.FieldsSeq(string(content)) {
		p, ok := parsePlace(client.Cursor(line))
		if g = append(g, p); !ok {
			err = errNotOurs
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("cannot read %s, which tells which events have been handed out; remove it to go on: %w", file, err)
	}
	return g, nil
}

func (g given) newest() place { return g[len(g)-1] }

// furthest returns the place that covers all the others. That is an earlier era's until the feed has passed it again.
func (g given) furthest() (far place) {
	for _, p := range g {
		if p.last >= far.last {
			far = p
		}
	}
	return far
}

// reach returns the record once it covers a place on disk.
func (g given) reach(path string, p place) (given, error) {
	earlier := g
	if len(g) > 0 && g.newest().feed == p.feed {
		if p.last <= g.newest().last {
			return g, nil
		}
		earlier = g[:len(g)-1]
	}
	further := append(slices.Clip(earlier), p)
	var content []byte
	for _, each := range further {
		content = fmt.Appendln(content, each.cursor())
	}
	if err := files.Replace(path+givenSuffix, content, 0o644); err != nil {
		return g, err
	}
	return further, nil
}
