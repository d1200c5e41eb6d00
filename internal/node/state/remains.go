package state

import (
	"bytes"

	"tidewater.example/tidewater/entry"
)

// maxRemains bounds the rows that a source may send of one block of each table, with all that it has replayed there.
const maxRemains = 1 << 20

// Remains is what a damaged copy still has from some key on.
type Remains struct {
	// End is the next key at which the copy can begin again, or empty. Nothing is said of keys from there on.
	End   []byte
	whole bool // no bad page lies before End, so there are no other rows
	rows  map[string]remain
}

// remain is the newest version of a row that a copy can read.
type remain struct {
	value []byte // nil if it is deleted
	sure  bool   // no bad page can hide a newer one
}

// Remains implements Copy.
func (s *Snapshot) Remains(rest KeyRange) (Remains, error) {
	if end := s.stored.NextBlock(rest.Start); end != nil && rest.contains(end) {
		rest.End = end
	}
	stored, whole := s.stored.Remains(rest.Start, rest.End)
	left := Remains{End: rest.End, whole: whole, rows: map[string]remain{}}
	for key, row := range stored {
		if row.Deleted {
			row.Value = nil
		}
		left.rows[key] = remain{row.Value, row.Sure}
	}
	if s.replayed != nil {
		for _, c := range s.replayed(rest) {
			left.rows[string(c.Key)] = remain{c.Value, true}
		}
	}
	return left, nil
}

// Append appends the form in which one node sends it to another.
func (left Remains) Append(b []byte) []byte {
	b = entry.AppendUint(entry.AppendBool(entry.AppendBytes(b, left.End), left.whole), uint64(len(left.rows)))
	for key, row := range left.rows {
		b = entry.AppendBool(entry.AppendBytes(entry.AppendBytes(b, key), row.value), row.sure)
	}
	return b
}

// ReadRemains reads what Append wrote.
func ReadRemains(r *entry.Reader) Remains {
	left := Remains{End: bytes.Clone(r.Bytes(maxKeyBytes)), whole: r.Bool(), rows: map[string]remain{}}
	for i := r.Count(maxRemains); i > 0 && r.Err() == nil; i-- {
		key := string(r.Bytes(maxKeyBytes))
		left.rows[key] = remain{append([]byte(nil), r.Bytes(maxValueBytes)...), r.Bool()}
	}
	return left
}

// versionsIn gathers each row's versions. A copy that is whole needs no other.
func versionsIn(all []Remains) map[string][]remain {
	versions := map[string][]remain{}
	for _, left := range all {
		if left.whole {
			clear(versions)
		}
		for key, row := range left.rows {
			versions[key] = append(versions[key], row)
		}
		if left.whole {
			break
		}
	}
	return versions
}
