// Package traffic makes the reads and changes of the registry's writes, and knows every right answer.
//
// A write replaces 0.85 rows, adds 0.36, looks up 0.01 old references, and changes 1.4 index rows.
package traffic

import (
	"bytes"
	"fmt"

	"golang.org/x/sys/unix"

	"tidewater.example/tidewater/journal/store-prototype/direct"
	"tidewater.example/tidewater/journal/store-prototype/kv"
)

// Size is the state at position 0.
type Size struct{ Rows, Live int }

// slot holds one bill after another. A write to a slot whose bill is finished issues a new one.
type slot struct {
	bill
	batch uint16 // the last that changed it
}

// Model is the state at one position. The same steps always lead to the same state.
type Model struct {
	Position uint64

	slots                       []slot
	memory                      []byte
	bills, drawings, references uint32 // how many there have been
	evenPicks                   uint64
	batch                       uint16
}

// New returns the model at position 0.
func New(size Size) (*Model, error) {
	writes := float64(size.Rows) / 0.36
	m := &Model{bills: uint32(0.15 * writes), drawings: uint32(0.04 * writes), references: uint32(0.17 * writes), evenPicks: 1 << 32}
	count := int(float64(size.Live) / 0.85)
	if count > int(m.bills) {
		return nil, fmt.Errorf("%d rows cannot hold %d live bills", size.Rows, size.Live)
	}
	var err error
	if m.slots, m.memory, err = direct.Map[slot](count); err != nil {
		return nil, err
	}
	_ = unix.Madvise(m.memory, unix.MADV_HUGEPAGE) // only a matter of speed
	for i := range m.slots {
		serial := m.bills - uint32(count-i)
		m.slots[i].bill = bill{serial, 1 + uint8(draw(serial, 12)%uint64(life(serial)))}
	}
	return m, nil
}

// Bytes returns the memory that the model itself takes.
func (m *Model) Bytes() int { return len(m.memory) }

// pick chooses evenly. With skew, 10% of the writes go to 1,000 hot slots, and 60% to one that was chosen
// evenly between 1,000 and 4 million such choices ago, each doubling of that distance being as likely.
func (m *Model) pick(random uint64, skewed bool) *slot {
	var choice uint64
	switch share := random % 10; {
	case skewed && share == 0:
		choice = random >> 8 % 1000
	case skewed && share <= 6:
		span := uint64(1024) << (random >> 8 % 12)
		choice = m.evenPicks - span - random>>32%span
	default:
		m.evenPicks++
		choice = m.evenPicks
	}
	return &m.slots[mix(choice)%uint64(len(m.slots))]
}

// Batch is the work of some consecutive writes.
type Batch struct {
	Reads   []kv.Read
	Changes []kv.Row

	wants [][]byte
	arena []byte
}

// keep takes what was appended to the arena.
func (b *Batch) keep(grown []byte) []byte {
	kept := grown[len(b.arena):len(grown):len(grown)]
	b.arena = grown
	return kept
}

func (b *Batch) read(key, want []byte) {
	b.Reads, b.wants = append(b.Reads, kv.Read{Key: key, Likely: want != nil}), append(b.wants, want)
}

// Check compares the answers in Reads with the model's.
func (b *Batch) Check() error {
	for i, read := range b.Reads {
		if !bytes.Equal(read.Value, b.wants[i]) {
			return fmt.Errorf("row %q is %x, not %x", read.Key, read.Value, b.wants[i])
		}
	}
	return nil
}

// Next makes count writes. It describes them in b, unless that is nil.
func (m *Model) Next(b *Batch, count int, skewed bool) {
	if m.batch++; b != nil {
		b.Reads, b.Changes, b.wants, b.arena = b.Reads[:0], b.Changes[:0], b.wants[:0], b.arena[:0]
	}
	oldReferences := m.references
	for range count {
		m.Position++
		random := mix(m.Position | 1<<62)
		s := m.pick(random, skewed)
		if s.finished() {
			s.bill = bill{serial: m.bills}
			m.bills++
		}
		if b != nil {
			// A node's overlay answers for a row that the same batch has changed.
			b.update(s.bill, s.batch != m.batch || s.version == 0)
		}
		s.version, s.batch = s.version+1, m.batch
		switch random = mix(random); {
		case random%100 < 17:
			b.add(references, m.references)
			m.references++
		case random%100 < 21:
			b.add(drawings, m.drawings)
			m.drawings++
		case random%100 < 22 && b != nil:
			b.read(b.row(references, uint32(random>>32)%oldReferences))
		}
	}
}

func (b *Batch) row(f *family, serial uint32) (key, value []byte) {
	key = b.keep(f.appendKey(b.arena, f.owner(serial), serial))
	return key, b.keep(f.appendValue(b.arena, serial))
}

func (b *Batch) add(f *family, serial uint32) {
	if b == nil {
		return
	}
	key, value := b.row(f, serial)
	b.read(key, nil)
	b.Changes = append(b.Changes, kv.Row{Key: key, Value: value, Class: kv.Final})
}

func (b *Batch) update(before bill, fetch bool) {
	after := bill{before.serial, before.version + 1}
	key := b.keep(before.appendKey(b.arena))
	if before.version == 0 {
		b.read(key, nil)
	} else if fetch {
		b.read(key, b.keep(before.appendValue(b.arena)))
	}
	b.Changes = append(b.Changes, kv.Row{Key: key, Value: b.keep(after.appendValue(b.arena)), Class: after.class(), Replaces: before.version > 0})
	for _, list := range [...]byte{held, awaiting} {
		from, was := before.listedBy(list)
		to, is := after.listedBy(list)
		if was && is && from == to {
			continue
		}
		if was {
			b.Changes = append(b.Changes, kv.Row{Key: b.keep(append(appendList(b.arena, list, from), key...)), Class: kv.Deleted})
		}
		if is {
			b.Changes = append(b.Changes, kv.Row{Key: b.keep(append(appendList(b.arena, list, to), key...)), Class: kv.Index})
		}
	}
}
