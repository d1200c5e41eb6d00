package state

import (
	"bytes"
	"cmp"
	"slices"

	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/rules"
)

// If a row lies under a newer bad page in every copy, no store can say which copy has its latest version. Most rows say that
// themselves, by the position that they record. For the others a join guesses, and the digest finds any wrong guesses.

// maxTrials bounds a search to a few seconds. That is every combination of 20 rows, or any three wrong guesses among 180.
const maxTrials = 1 << 20

// doubt is a row whose latest version is not known.
type doubt struct {
	key          []byte
	versions     [][]byte // the likeliest first; nil stands for no row
	mayBeDeleted bool
}

// weigh keeps those of a row's versions that may be the latest.
func weigh(key []byte, found []remain) doubt {
	d := doubt{key: key}
	for _, row := range found {
		if row.sure {
			return doubt{key: key, versions: [][]byte{row.value}}
		}
		d.versions = append(d.versions, row.value)
	}
	// A drawing begins with its state, which only rises. Within one state it grows with each answer, as a proposal does with each vote.
	stage := func(value []byte) byte {
		if key[0] != rules.DrawingPrefix || len(value) == 0 {
			return 0
		}
		return value[0]
	}
	slices.SortFunc(d.versions, func(b, a []byte) int {
		return cmp.Or(cmp.Compare(recordedPosition(key, a), recordedPosition(key, b)), cmp.Compare(stage(a), stage(b)), cmp.Compare(len(a), len(b)), bytes.Compare(a, b))
	})
	latest := recordedPosition(key, d.versions[0])
	d.versions = slices.DeleteFunc(slices.CompactFunc(d.versions, bytes.Equal), func(v []byte) bool { return recordedPosition(key, v) < latest })
	d.mayBeDeleted = latest == 0 && d.versions[0] != nil
	return d
}

// Reconsider is for an import whose Finish has returned ErrMismatch. It seeks other versions of the joined rows that match the
// root entry. If there are such, it returns the ranges for which ReceiveJoined must be called again.
func (im *Import) Reconsider() (ranges []int) {
	var all wholeSum
	var doubts []doubt
	for i := range im.parts {
		if all.addRange(&im.parts[i].sum); len(im.parts[i].doubts) > 0 {
			doubts, ranges = append(doubts, im.parts[i].doubts...), append(ranges, i)
		}
	}
	if im.chosen = settle(doubts, all.rowSum, im.digest); im.chosen == nil {
		return nil
	}
	return ranges
}

// amendment puts another version of a row in the place of the likeliest.
type amendment struct {
	Row
	difference rowSum
}

func (d doubt) amendment(value []byte, since uint64) amendment {
	hasher := newRowHasher(since)
	if d.versions[0] != nil {
		hasher.remove(d.key, d.versions[0])
	}
	if value != nil {
		hasher.add(d.key, value)
	}
	return amendment{Row{Key: d.key, Value: value}, hasher.finish()}
}

// settle takes the sum of all rows in their likeliest versions. It returns the versions that give a digest instead, or nil.
func settle(doubts []doubt, sum rowSum, digest merkle.Hash) map[string][]byte {
	var choices [][]amendment
	var deletions []amendment // They are one choice, since only one row is ever deleted: governance.SwitchKey.
	for _, d := range doubts {
		var others []amendment
		for _, value := range d.versions[1:] {
			others = append(others, d.amendment(value, sum.since))
		}
		if len(others) > 0 {
			choices = append(choices, others)
		}
		if d.mayBeDeleted {
			deletions = append(deletions, d.amendment(nil, sum.since))
		}
	}
	for _, choices := range [][][]amendment{choices, append(slices.Clip(choices), deletions)} {
		s := &amendmentSearch{digest: digest, found: map[string][]byte{}}
		for count := 1; count <= len(choices); count++ {
			if s.try(sum, choices, count) {
				return s.found
			}
		}
	}
	return nil
}

type amendmentSearch struct {
	digest merkle.Hash
	trials int
	found  map[string][]byte
}

// try amends a sum in every way that takes one amendment from each of count choices.
func (s *amendmentSearch) try(sum rowSum, choices [][]amendment, count int) bool {
	if count == 0 {
		s.trials++
		return sum.digest() == s.digest
	}
	for i := 0; i+count <= len(choices) && s.trials < maxTrials; i++ {
		for _, a := range choices[i] {
			amended := sum
			if amended.add(&a.difference); s.try(amended, choices[i+1:], count-1) {
				s.found[string(a.Key)] = a.Value
				return true
			}
		}
	}
	return false
}
