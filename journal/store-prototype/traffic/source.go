package traffic

import (
	"slices"

	"tidewater.example/tidewater/journal/store-prototype/kv"
)

// Part is the rows whose keys begin with a prefix.
type Part struct {
	Prefix []byte
	Rows   kv.Range
}

// Ranges implements kv.Source.
func (m *Model) Ranges(classes kv.Classes, age, ages int) (ranges []kv.Range) {
	for _, part := range m.Parts(classes, age, ages) {
		ranges = append(ranges, part.Rows)
	}
	return ranges
}

// Parts is Ranges with their prefixes. The model must stand still while they are read.
func (m *Model) Parts(classes kv.Classes, age, ages int) (parts []Part) {
	share := func(count uint32) (from, to uint32) {
		return uint32(int(count) * age / ages), uint32(int(count) * (age + 1) / ages)
	}
	const numberBytes = 13
	if classes.Has(kv.Live) || classes.Has(kv.Final) {
		versions := make([]uint8, m.bills) // 0 for a bill that has left its slot
		for _, s := range m.slots {
			versions[s.serial] = s.version
		}
		from, to := share(m.bills)
		for _, member := range slices.Compact(slices.Clone(carriers[:])) {
			prefix := append(append([]byte{kv.BillPrefix}, members[member]...), '/')
			parts = append(parts, Part{prefix, billRows(versions, classes, member, from, to)})
		}
	}
	if classes.Has(kv.Final) {
		for _, member := range slices.Compact(slices.Clone(banks[:])) {
			from, to := share(m.drawings)
			key := drawings.appendKey(nil, member, 0)
			parts = append(parts, Part{key[:len(key)-2*numberBytes-1], drawings.rows(member, from, to)})
		}
		for member := range uint8(len(members)) {
			from, to := share(m.references)
			key := references.appendKey(nil, member, 0)
			parts = append(parts, Part{key[:len(key)-numberBytes], references.rows(member, from, to)})
		}
	}
	if classes.Has(kv.Index) {
		for _, list := range [...]byte{awaiting, held} {
			for member := range uint8(len(members)) {
				parts = append(parts, Part{appendList(nil, list, member), m.indexRows(list, member)})
			}
		}
	}
	return parts
}

// sorted returns the numbers of the chosen serials in ascending order.
func sorted(from, to uint32, chosen func(serial uint32) bool) (numbers []uint64) {
	for serial := from; serial < to; serial++ {
		if chosen(serial) {
			numbers = append(numbers, number(serial))
		}
	}
	slices.Sort(numbers)
	return numbers
}

func billRows(versions []uint8, classes kv.Classes, member uint8, from, to uint32) kv.Range {
	latest := func(serial uint32) bill {
		if versions[serial] == 0 {
			return bill{serial, life(serial)}
		}
		return bill{serial, versions[serial]}
	}
	chosen := func(serial uint32) bool { return carrier(serial) == member && classes.Has(latest(serial).class()) }
	return func(yield func(kv.Row) bool) {
		var row kv.Row
		for _, n := range sorted(from, to, chosen) {
			b := latest(uint32(n))
			if row = (kv.Row{Key: b.appendKey(row.Key[:0]), Value: b.appendValue(row.Value[:0]), Class: b.class()}); !yield(row) {
				return
			}
		}
	}
}

func (f *family) rows(member uint8, from, to uint32) kv.Range {
	return func(yield func(kv.Row) bool) {
		row := kv.Row{Class: kv.Final}
		for _, n := range sorted(from, to, func(serial uint32) bool { return f.owner(serial) == member }) {
			row.Key, row.Value = f.appendKey(row.Key[:0], member, uint32(n)), f.appendValue(row.Value[:0], uint32(n))
			if !yield(row) {
				return
			}
		}
	}
}

func (m *Model) indexRows(list byte, member uint8) kv.Range {
	return func(yield func(kv.Row) bool) {
		var byCarrier [len(members)][]uint64
		for _, s := range m.slots {
			if by, listed := s.listedBy(list); listed && by == member {
				byCarrier[carrier(s.serial)] = append(byCarrier[carrier(s.serial)], number(s.serial))
			}
		}
		row := kv.Row{Class: kv.Index}
		for _, numbers := range byCarrier {
			slices.Sort(numbers)
			for _, n := range numbers {
				if row.Key = (bill{serial: uint32(n)}).appendKey(appendList(row.Key[:0], list, member)); !yield(row) {
					return
				}
			}
		}
	}
}
