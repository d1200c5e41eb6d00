package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"tidewater.example/tidewater/merkle"
)

// This file makes one state out of damaged copies, for nodes and for recoveries alike. The result may lack rows that no copy has,
// or hold old versions of them. Only the digest of a root entry, in Import.Finish, says whether it is right.

// ErrNoSoundCopy means that no copy gives anything of some rows.
var ErrNoSoundCopy = errors.New("no source has a sound copy of the rows")

// Copy is one of several copies of the state at one size, any of which may be damaged.
type Copy interface {
	// Rows lends out what an Export of a range holds, and fails at the first damage. last is the key of the row before the range,
	// if that is known. A copy that has no index finds its place by it.
	Rows(rest KeyRange, last []byte, visit func(key, value []byte) error) error
	// Remains returns what is left at the beginning of a range, where Rows has failed.
	Remains(rest KeyRange) (Remains, error)
}

// ReceiveJoined is Receive from several copies. It goes on to a further copy only when one has failed.
func (im *Import) ReceiveJoined(i int, copies iter.Seq[Copy]) (merkle.Hash, error) {
	j := &joiner{copies: copies, chosen: im.chosen}
	digest, err := im.take(i, func(add func(key, value []byte) error) error { return j.rows(im.parts[i].span, add) })
	im.parts[i].doubts = j.doubts
	return digest, err
}

type joiner struct {
	copies iter.Seq[Copy]
	chosen map[string][]byte // versions that the digest has decided on; nil stands for no row
	doubts []doubt

	add     func(key, value []byte) error
	refused error  // by add
	last    []byte // the key of the last row
	next    []byte // the key from which rows are due
}

func (j *joiner) rows(span KeyRange, add func(key, value []byte) error) error {
	j.add = add
	parts := stateParts(span)
	if len(parts) == 0 { // Its export still has a head.
		parts = []KeyRange{span}
	}
	for _, rest := range parts {
		for j.next = bytes.Clone(rest.Start); ; rest.Start = bytes.Clone(j.next) {
			done, err := j.takeTurns(rest.End)
			if !done && j.refused == nil && bytes.Equal(rest.Start, j.next) {
				if done, err = j.bridge(rest, err); err != nil {
					return err
				}
			}
			if j.refused != nil {
				return j.refused
			} else if done {
				break
			}
		}
	}
	return nil
}

func (j *joiner) visit(key, value []byte) error {
	if j.refused = j.add(key, value); !IsExportHead(key) {
		j.last, j.next = append(j.last[:0], key...), append(append(j.next[:0], key...), 0)
	}
	return j.refused
}

// takeTurns has each copy go on from the last row that came, until one reaches the end. It returns the first failure.
func (j *joiner) takeTurns(end []byte) (done bool, failure error) {
	for c := range j.copies {
		err := c.Rows(KeyRange{Start: bytes.Clone(j.next), End: end}, bytes.Clone(j.last), j.visit)
		if err == nil || j.refused != nil {
			return err == nil, err
		}
		failure = cmp.Or(failure, err)
	}
	return false, failure
}

// bridge is for a key at which every copy fails. Their bad pages may only adjoin, or be of different ages, so it joins what is
// left of them row by row, up to the next key at which some copy can begin again.
func (j *joiner) bridge(rest KeyRange, failure error) (done bool, err error) {
	var all []Remains
	gap, done := rest, true
	for c := range j.copies {
		if left, err := c.Remains(rest); err == nil {
			if all = append(all, left); bytes.Compare(left.End, gap.Start) > 0 && gap.contains(left.End) {
				gap.End, done = left.End, false
			}
		}
	}
	if len(all) == 0 {
		return false, fmt.Errorf("%w from key %.60q on: %s", ErrNoSoundCopy, rest.Start, fmt.Sprint(failure)) // not wrapped, since it is no failure of the import's own
	}
	versions := versionsIn(all)
	for _, key := range slices.Sorted(maps.Keys(versions)) {
		if !gap.contains([]byte(key)) {
			continue
		}
		value, decided := j.chosen[key]
		if !decided {
			d := weigh([]byte(key), versions[key])
			if value = d.versions[0]; len(d.versions) > 1 || d.mayBeDeleted {
				j.doubts = append(j.doubts, d)
			}
		}
		if value != nil && j.visit([]byte(key), value) != nil {
			break
		}
	}
	j.next = bytes.Clone(gap.End)
	return done, nil
}
