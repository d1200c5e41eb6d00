package store

import "bytes"

// NextBlock returns the least key past a given one at which a block of some table begins, or nil. It reads no page, so
// a scan that has met damage can try again from there.
func (v *View) NextBlock(after []byte) (least []byte) {
	for _, r := range v.version.runs {
		for _, t := range r.tables[r.search(after):] {
			begins := t.first
			if bytes.Compare(begins, after) <= 0 {
				begins = t.separators.after(after)
			}
			if begins != nil && (least == nil || bytes.Compare(begins, least) < 0) {
				least = begins
			}
		}
	}
	return bytes.Clone(least)
}

// after returns the first separator past a key, or nil.
func (f *separators) after(key []byte) (separator []byte) {
	for list := f.lists[f.offset(f.groupOf(key)):]; len(list) > 0; {
		i := itemAt(list, 0)
		if i.end() > len(list) || i.shared > len(separator) {
			break
		}
		if separator = append(separator[:i.shared], list[i.rest:i.value]...); bytes.Compare(separator, key) > 0 {
			return separator
		}
		list = list[i.end():]
	}
	return nil
}
