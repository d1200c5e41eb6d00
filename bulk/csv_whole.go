package bulk

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// This file keeps a bill's line from being passed over as other text, and from being read in part.

var (
	checksumText = regexp.MustCompile(`[0-9A-Fa-f]{64}`)
	fileEnding   = regexp.MustCompile(`\.[A-Za-z][A-Za-z0-9]+$`)
)

// checkTop refuses a bill's line above the header, where sorting puts it, or joined to the header by a stray line end.
func (h header) checkTop(title [][]byte, header []byte) error {
	if checksumText.Match(header) {
		return fmt.Errorf("line %d holds both the header and a bill: save the manifest with one kind of line end", h.line)
	}
	for i, text := range title {
		cells, _ := newRecordReader(text, h.separator).Read() // a title need not be CSV
		line, _ := h.arrange(cells)
		// A plan gives a file that it could not read a note, and no checksum.
		if file := line.row[fileColumn]; checksumText.Match(text) || fileEnding.MatchString(file) || file != "" && line.row[noteColumn] != "" {
			return fmt.Errorf("line %d looks like a bill's, but stands above the header in line %d: move the header to the top", i+1, h.line)
		}
	}
	return nil
}

// swallowsCells tells whether a quoted cell has run on over others. It then holds a line end and a bill's checksum, in either
// order, or it stood between two ditto marks, and so begins and ends where a cell does.
func (h header) swallowsCells(cell string) bool {
	if strings.ContainsAny(cell, "\r\n") && checksumText.MatchString(cell) {
		return true
	}
	cell, bounds := strings.Trim(cell, " "), "\r\n"+string(h.separator)
	return strings.ContainsRune(cell, h.separator) && strings.ContainsAny(cell[:1], bounds) && strings.ContainsAny(cell[len(cell)-1:], bounds)
}

// checkLastLine refuses a last line that may have been cut short: bank1:c1 may be what is left of bank1:c17, and an
// empty cell of a party. last is the manifest's last byte. Some spreadsheets write no last line end, so that alone is no fault.
func (h header) checkLastLine(cells []string, last byte) error {
	switch {
	case last == '\n' || last == '\r' || len(cells) > len(h.columns):
		return nil
	case len(cells) < len(h.columns):
		return errors.New("the line has too few cells and no line end, so the manifest may have been cut short")
	}
	column := h.columns[len(cells)-1]
	if last == '"' || column == unnamed || column == noteColumn || column == fileColumn || column == checksumColumn { // The last two check each other.
		return nil
	}
	return fmt.Errorf("the manifest stops in this line's %s, with no line end, so it may have been cut short: if the line is whole, add a line end", columnNames[column])
}
