package entry

import (
	"strings"

	"tidewater.example/tidewater/sig"
)

// MaxClock bounds the clocks that count. It is in the year 10,889, so sums of times cannot overflow.
const MaxClock Time = 1 << 48

// Reading is a voter's signed word on what its clock said.
type Reading struct {
	Node      string
	Size      uint64 // of the voter's log at that moment, which shows how new the reading is
	Clock     Time
	Signature sig.Signature
}

// Message returns what the voter signs, in a term.
func (r Reading) Message(id ID, term uint64) []byte {
	b := append(append(make([]byte, 0, 80), "tidewater clock v1\n"...), id[:]...)
	return AppendTime(AppendUint(AppendUint(b, term), r.Size), r.Clock)
}

// Append appends the reading.
func (r Reading) Append(b []byte) []byte {
	return append(AppendTime(AppendUint(AppendBytes(b, r.Node), r.Size), r.Clock), r.Signature[:]...)
}

// Reading reads a reading. The result shares no memory with the input.
func (r *Reader) Reading() Reading {
	return Reading{Node: strings.Clone(r.Name()), Size: r.Uint(), Clock: Time(r.Below(uint64(MaxClock))), Signature: r.Signature()}
}

// Clocks is a clock entry. It puts the voters' clocks in the log, and so bounds the dates of the entries after it.
type Clocks struct {
	// Held says that until the next clock entry, the dates of writes do not move ledger time.
	Held     bool
	Readings []Reading // in ascending order of node
}

// Entry returns the clock entry.
func (c *Clocks) Entry() []byte {
	b := AppendUint(AppendBool(begin(nil, KindClocks), c.Held), uint64(len(c.Readings)))
	for _, reading := range c.Readings {
		b = reading.Append(b)
	}
	return b
}

// ParseClocks parses a clock entry.
func ParseClocks(entry []byte) (*Clocks, error) {
	r := open(entry, KindClocks)
	c := &Clocks{Held: r.Bool()}
	for i := range r.Count(2 * MaxVoters) {
		if c.Readings = append(c.Readings, r.Reading()); i > 0 && c.Readings[i].Node <= c.Readings[i-1].Node {
			r.Failf("readings are out of order or repeated")
		}
	}
	return c, r.Finish("clock entry")
}
