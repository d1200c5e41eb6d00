package sim

import (
	"iter"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/tidewater/entry"
)

// set is a set of machines. Machine i runs node n(i+1).
type set uint16

func setOf(ids ...int) (s set) {
	for _, id := range ids {
		s |= 1 << id
	}
	return s
}

// nodes returns the set of the nodes with these numbers.
func nodes(numbers ...int) set { return setOf(numbers...) >> 1 }

func setOfVoters(voters entry.NodeSet) (s set) {
	for _, voter := range voters.Voters {
		s |= setOf(idOf(voter.Name))
	}
	return s
}

func nameOf(id int) string { return "n" + strconv.Itoa(id+1) }

func idOf(name string) int {
	number, err := strconv.Atoi(name[1:])
	must(err)
	return number - 1
}

func (s set) has(id int) bool          { return s&(1<<id) != 0 }
func (s set) size() int                { return bits.OnesCount16(uint16(s)) }
func (s set) majorityIn(have set) bool { return 2*(s&have).size() > s.size() }
func (s set) String() string           { return "[" + strings.Join(s.names(), " ") + "]" }

func (s set) ids() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := s; rest != 0 && yield(bits.TrailingZeros16(uint16(rest))); {
			rest &= rest - 1
		}
	}
}

func (s set) names() (names []string) {
	for id := range s.ids() {
		names = append(names, nameOf(id))
	}
	return names
}

func (w *world) pick(s set) int { return oneOf(w.random, slices.Collect(s.ids())...) }

func (w *world) subset() set { return set(w.random.Uint32()) & w.all }

// few returns about a quarter of the machines.
func (w *world) few() set { return w.subset() & set(w.random.Uint32()) }

func (w *world) where(passes func(*machine) bool) (s set) {
	for _, m := range w.machines {
		if passes(m) {
			s |= setOf(m.id)
		}
	}
	return s
}
