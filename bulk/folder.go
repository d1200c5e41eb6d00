package bulk

import (
	"cmp"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"regexp"

	"tidewater.example/tidewater/document"
)

var (
	// litter is what systems, editors and browsers leave in a folder by themselves. No node is asked about it, so a name that
	// a release has taken for a bill belongs in notOneBill.
	litter = regexp.MustCompile(`(?i)^(\.|~\$|~.*\.tmp$|#.*#$|(eh)?thumbs\.db|desktop\.ini$|icon\r$)|(~|\.(tmp|temp|bak|swp|lnk|part|crdownload|download)|zone\.identifier)$`)
	// unfinished is an upload that has not ended, or has broken off. It is no bill, whatever number it holds.
	unfinished = regexp.MustCompile(`(?i)\.(partial|filepart)$`)
	// notOneBill is a name that people give to a list, an archive or a copy, or that a program makes from a document's whole name,
	// as for an upload or a signature. Its bill could never be taken back.
	notOneBill = regexp.MustCompile(`(?i)\.(xls[xmb]?|ods|csv|tsv|jsonl|zip|7z|rar|tar|t?gz|log|db|ini|partial|filepart)$|^copy of |( \(\d+\)|\(\d\d?\)|\([^()]*\bcopy\b[^()]*\)| copy( \d+)?|(conflicted copy|\.sync-conflict-).*|\.(pdf|json|xml|txt|docx?|tiff?|jpe?g|png)([._].*)?)\.[^.]*$`)
)

func (r *reader) openFolder() (iter.Seq[place], error) {
	all, err := os.ReadDir(r.Path)
	if err != nil {
		return nil, err
	}
	var names, compared []string
	for _, file := range all {
		if name := file.Name(); !file.IsDir() {
			if names = append(names, name); r.NumberFromName && !litter.MatchString(name) {
				compared = append(compared, name)
			}
		}
	}
	objections := r.objectionsAmong(compared)
	return func(yield func(place) bool) {
		for _, name := range names {
			path := filepath.Join(r.Path, name)
			read := func(item *Item) error {
				if item.Skipped = litter.MatchString(name); item.Skipped {
					return nil
				}
				if item.objection = objections[name]; unfinished.MatchString(name) {
					item.objection = fmt.Errorf("%q is named like an unfinished upload: finish that, or move it away", name)
				}
				err := r.readFile(item, path, r.Defaults)
				if file := item.Bill.File; file != nil && file.Number == "" && r.NumberFromName && !r.numbersByName(name) {
					item.objection = cmp.Or(item.objection, isDoubtful(name))
				}
				return err
			}
			numbers := func() []string { return r.numbersOfFile(path, r.numbersByName(name)) }
			if unfinished.MatchString(name) {
				numbers = nil
			}
			if !yield(place{name, read, numbers}) {
				return
			}
		}
	}, nil
}

// numbersByName tells whether a file of the folder takes its name, if it has no number of its own.
func (r *reader) numbersByName(name string) bool {
	return r.NumberFromName && !litter.MatchString(name) && !notOneBill.MatchString(name)
}

func isDoubtful(name string) error {
	return fmt.Errorf("%q is named like a list, an archive, a copy or a by-product of another file, not like a bill: move it away, or give its number in a JSON Lines file", name)
}

func (r *reader) readFile(item *Item, path string, terms Terms) error {
	file, err := r.document(path, document.Read)
	if err != nil {
		return err
	}
	if r.NumberFromName && file.Number == "" && terms.Number == "" {
		terms.Number = stem(path)
	}
	return item.complete(file, terms)
}

func (r *reader) document(path string, read func(string) (*document.Document, error)) (*document.Document, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() { // a pipe might never end
		return nil, fmt.Errorf("%s is not a plain file", path)
	}
	defer r.files.take(info.Size())()
	return read(path)
}

func (item *Item) complete(file *document.Document, terms Terms) (err error) {
	item.Bill, err = terms.Bill(file)
	return err
}
