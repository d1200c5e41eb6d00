package bulk

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// This file reads and writes a manifest as a table of text, in the forms that spreadsheets save.

// Limits on a manifest.
const (
	MaxManifestSize  = 256 << 20 // bytes
	MaxManifestLines = 1_000_000

	headerWithin = 20 // lines, which leaves room for a title
)

// The columns of a manifest, in the order in which they are written. The last two are only read.
const (
	numberColumn = iota
	fileColumn
	checksumColumn
	holderColumn
	consigneeColumn
	endorseeColumn
	blankColumn
	noteColumn
	straightColumn
	versionColumn

	writtenColumns = noteColumn + 1
)

var columnNames = row{"number", "file", "checksum", "holder", "consignee", "endorsee", "blank", "note", "straight", "version"}

// row is the cells of one line, by column.
type row [versionColumn + 1]string

// tableLine is a row as it was found.
type tableLine struct {
	row
	number int
	fault  error
}

var errNoHeader = errors.New("no header names the columns file and checksum")

// parseTable returns the lines below the header that are not empty. It fails only if no line can be trusted.
func parseTable(text []byte) (lines []tableLine, err error) {
	if !bytes.Contains(text, []byte("\n")) { // as Excel for Mac saves it
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))
	}
	h, body, err := findHeader(text)
	if err != nil {
		return nil, err
	}
	records := newRecordReader(body, h.separator)
	for {
		cells, err := records.Read()
		if errors.Is(err, io.EOF) {
			return lines, nil
		} else if slip, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("line %d: %w: put a cell that holds a quotation mark in quotation marks, and double the one inside", h.line+slip.StartLine, slip.Err)
		}
		line, isEmpty := h.arrange(cells)
		if isEmpty {
			continue
		}
		if len(lines) == MaxManifestLines {
			return nil, fmt.Errorf("it has more than the limit of %d bills: split it", MaxManifestLines)
		}
		line.number, _ = records.FieldPos(0)
		line.number += h.line
		if slices.ContainsFunc(cells, h.swallowsCells) {
			return nil, fmt.Errorf("line %d: a quotation mark makes one cell of the cells or bills' lines after it: remove it, or close it in its own cell", line.number)
		}
		if int(records.InputOffset()) == len(body) {
			line.fault = cmp.Or(h.checkLastLine(cells, body[len(body)-1]), line.fault)
		}
		lines = append(lines, line)
	}
}

func newRecordReader(text []byte, separator rune) *csv.Reader {
	records := csv.NewReader(bytes.NewReader(text))
	records.Comma, records.FieldsPerRecord, records.TrimLeadingSpace = separator, -1, separator != '\t'
	return records
}

// header is where a table's columns are.
type header struct {
	line      int
	separator rune
	columns   []int // for each cell; unnamed under an empty name
}

func findHeader(text []byte) (h header, body []byte, err error) {
	var title [][]byte
	for h.line = 1; h.line <= headerWithin; h.line++ {
		var line []byte
		line, text, _ = bytes.Cut(text, []byte("\n"))
		for _, h.separator = range ",;\t" {
			names, _ := newRecordReader(bytes.ToLower(line[:min(len(line), 4096)]), h.separator).Read() // a title need not be CSV
			for i := range names {
				names[i] = strings.TrimSpace(names[i])
			}
			if slices.Contains(names, columnNames[fileColumn]) && slices.Contains(names, columnNames[checksumColumn]) {
				if h.columns, err = columnsOf(names); err != nil {
					return h, nil, err
				}
				return h, text, h.checkTop(title, line)
			}
		}
		title = append(title, line)
	}
	return h, nil, errNoHeader
}

const unnamed = -1

// columnsOf reads a column of the user's own as a note, but only beside all the parties' columns. Otherwise it may be
// one of those misspelt, and a "consigne" that was passed over would leave its bills to the defaults.
func columnsOf(names []string) (columns []int, err error) {
	hasParties := !slices.ContainsFunc(columnNames[holderColumn:noteColumn], func(name string) bool { return !slices.Contains(names, name) })
	for _, name := range names {
		column := slices.Index(columnNames[:], name)
		switch {
		case name == "":
			column = unnamed
		case column < 0 && !hasParties:
			return nil, fmt.Errorf("the header has the unknown column %.80q: the columns are %s", name, strings.Join(columnNames[:], ", "))
		case column < 0 || column == noteColumn:
			column = noteColumn
		case slices.Contains(columns, column):
			return nil, fmt.Errorf("the header has the column %q twice", name)
		}
		columns = append(columns, column)
	}
	return columns, nil
}

func (h header) arrange(cells []string) (line tableLine, isEmpty bool) {
	isEmpty = true
	for i, cell := range cells {
		if cell = strings.TrimSpace(cell); cell == "" {
			continue
		}
		isEmpty = false
		if i >= len(h.columns) || h.columns[i] == unnamed {
			line.fault = fmt.Errorf("%.80q stands under no column: a cell that holds a %q needs quotation marks", cell, h.separator)
			continue
		}
		column := h.columns[i]
		if column != noteColumn && !utf8.ValidString(cell) {
			line.fault = fmt.Errorf("the %s %.80q is not UTF-8: save the manifest as CSV UTF-8", columnNames[column], cell)
		}
		line.row[column] = cell
	}
	if number := line.row[numberColumn]; isRecalculated(number, stem(strings.TrimPrefix(line.row[fileColumn], textMark))) {
		line.fault = fmt.Errorf("the number %.80q looks as if a spreadsheet had changed it: write it whole, with an apostrophe before it", number)
	}
	for column, cell := range line.row {
		line.row[column] = strings.TrimPrefix(cell, textMark)
	}
	return line, isEmpty
}

// isRecalculated tells whether a number has been rounded, or has lost the zeros with which its file's name begins.
func isRecalculated(number, name string) bool {
	return scientific.MatchString(number) || number != "" && number != name && number == strings.TrimLeft(name, "0")
}

// textMark begins a cell that a spreadsheet would otherwise take for a formula, a number or a date. It is no part of the text.
const textMark = "'"

var (
	scientific = regexp.MustCompile(`^\d([.,]\d+)?[Ee][+-]\d+$`)
	// valueLike is a word, alone or with what may be a day and a year. In some language it may be TRUE, or a month.
	valueLike = regexp.MustCompile(`^[A-Za-z]{3,9}([-/., ]*\d{1,4}([-/., ]+\d{1,4})?)?$`)
)

func asText(column int, cell string) string {
	first, _ := utf8.DecodeRuneInString(cell)
	if cell == "" || column == checksumColumn || unicode.IsLetter(first) && (column != numberColumn || !valueLike.MatchString(cell)) {
		return cell
	}
	return textMark + cell
}

// formatTable writes a byte-order mark only where Excel needs one, since few programs expect it.
func formatTable(rows []row) []byte {
	var text bytes.Buffer
	records := csv.NewWriter(&text)
	_ = records.Write(columnNames[:writtenColumns]) // a buffer cannot fail
	for _, cells := range rows {
		for column, cell := range cells {
			cells[column] = asText(column, cell)
		}
		_ = records.Write(cells[:writtenColumns])
	}
	records.Flush()
	if utf8.RuneCount(text.Bytes()) == text.Len() {
		return text.Bytes()
	}
	return append([]byte("\ufeff"), text.Bytes()...)
}
