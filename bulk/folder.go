package bulk

import (
	"cmp"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"tidewater.example/tidewater/document"
)

var (
	// litter is what systems, editors and browsers leave in a folder by themselves.
	litter = regexp.MustCompile(`(?i)^(\.|~\$|~.*\.tmp$|#.*#$|(eh)?thumbs\.db|desktop\.ini$|icon\r$)|(~|\.(tmp|temp|bak|swp|lnk|part|crdownload|download)|zone\.identifier)$`)
	// notOneBill is a name that people give to a list, an archive or a copy. Its bill could never be taken back.
	notOneBill = regexp.MustCompile(`(?i)\.(xls[xmb]?|ods|csv|tsv|jsonl|zip|7z|rar|tar|t?gz|log|db|ini)$|^copy of |( \(\d+\)| copy( \d+)?|conflicted copy.*)\.[^.]*$`)
)

func (r *reader) openFolder() (iter.Seq[place], error) {
	names, err := os.ReadDir(r.Path)
	return func(yield func(place) bool) {
		for _, name := range names {
			read := func(item *Item) error {
				if item.Skipped = litter.MatchString(name.Name()); item.Skipped {
					return nil
				}
				if r.NumberFromName && notOneBill.MatchString(name.Name()) {
					return r.readDoubtful(item, filepath.Join(r.Path, name.Name()))
				}
				return r.readFile(item, filepath.Join(r.Path, name.Name()), r.Defaults)
			}
			if !name.IsDir() && !yield(place{name: name.Name(), read: read}) {
				return
			}
		}
	}, err
}

// readDoubtful takes a file whose name is no bill's number only if it has a number of its own.
func (r *reader) readDoubtful(item *Item, path string) error {
	file, err := r.document(path)
	if err == nil && file.Number == "" {
		err = fmt.Errorf("%q is named like a list, an archive or a copy, not like a bill: move it away, or give its number in a JSON Lines file", item.Place)
	}
	if err != nil {
		return err
	}
	return item.complete(file, r.Defaults)
}

func (r *reader) readFile(item *Item, path string, terms Terms) error {
	file, err := r.document(path)
	if err != nil {
		return err
	}
	if r.NumberFromName && file.Number == "" && terms.Number == "" {
		terms.Number = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	}
	return item.complete(file, terms)
}

func (r *reader) document(path string) (*document.Document, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() { // a pipe might never end
		return nil, fmt.Errorf("%s is not a plain file", path)
	}
	defer r.files.take(info.Size())()
	return document.Read(path)
}

func (item *Item) complete(file *document.Document, terms Terms) (err error) {
	item.Bill, err = terms.Bill(file)
	item.Bill.Number = cmp.Or(item.Bill.Number, file.Number) // so that it claims its number even if it fails
	return err
}
