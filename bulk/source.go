// Package bulk issues many bills: those of a manifest, of a folder of DCSA transport documents, or of a JSON Lines file.
// Plan writes a manifest. docs/back-office.md describes them all.
//
// It keeps no record of its progress. Each document is one write, at a version that the source alone
// decides, so a second run saves what the first left unsettled and nothing else.
package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"iter"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/document"
)

// ErrNeedsManifest means that a folder's files were to be numbered by their names. A name says too little to make a bill
// that cannot be taken back, so Plan writes those numbers down for somebody to read first.
var ErrNeedsManifest = errors.New("a folder whose numbers come from names is issued from a manifest")

// Source is where documents are, and what to assume about them.
type Source struct {
	Path     string // of a manifest, a folder or a JSON Lines file
	Defaults Terms
	// NumberFromName gives a line of JSON that names a file, and has no number, that file's name less its extension.
	NumberFromName bool
	Progress       Progress
}

// Progress is told how many documents have been read so far. Its error ends the reading. It may be nil.
type Progress func(read int) error

// Item is one document of a source, and what has become of it.
type Item struct {
	Place   string         // a file's name, or "line N"
	Skipped bool           // it is a file of a folder that is not offered as a bill
	Bill    client.NewBill // with its whole terms, unless it is at fault
	Version uint64         // 0, or the one at which a line says that the number became void
	Done    *client.Done   // once it is saved
	Err     error

	numbers  []string          // its own, or all that it may have if it is at fault
	checksum document.Checksum // the one that its line of a manifest has, if any
	seen     *sighting         // of its file, unless a manifest's checksum vouches for that
	repeats  *Item             // an earlier item that is the very same write
	settled  chan struct{}     // closed once it has its outcome; nil unless another item may repeat it
}

// mayBeSaved tells whether a node must be asked about an item that has been read.
func (item *Item) mayBeSaved() bool { return item.Err == nil || errors.Is(item.Err, client.ErrUnfit) }

// object keeps a sound item from being issued anew. It may have been saved all the same, by an earlier release
// or when the source was different, and must then give its receipt. That is what a client does with an unfit file.
func (item *Item) object(objection error) {
	if item.Err != nil {
		return
	}
	file := *item.Bill.File
	file.Unfit, item.Bill.File = objection, &file
	_, item.Err = item.Bill.Complete()
}

// Read returns the source's documents in order, each with its terms or its fault. It asks no node. It reads the whole
// source before it returns, since the last document may have the first one's number. Each pass over the result gives new copies.
func (s Source) Read() (iter.Seq[*Item], error) {
	info, err := os.Stat(s.Path)
	if err != nil {
		return nil, err
	}
	read := newReader(s).readFile
	if info.IsDir() {
		read = newReader(s).readFolder
	}
	return read()
}

// readFile reads JSON Lines or a manifest. Its first character tells which, since a pipe has no name.
func (r *reader) readFile() (iter.Seq[*Item], error) {
	file, err := os.Open(r.Path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	raw := bufio.NewReader(file)
	mark, _ := raw.Peek(2) // a failure comes again at the next read
	isUTF16 := string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff"
	text := bufio.NewReader(transform.NewReader(raw, unicode.BOMOverride(transform.Nop)))
	head, _ := text.Peek(text.Size())
	if head = bytes.TrimSpace(head); len(head) > 0 && head[0] != '{' && head[0] != '[' {
		return r.readManifest(text)
	}
	return r.readLines(text, isUTF16)
}
