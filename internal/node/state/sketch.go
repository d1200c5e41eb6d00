package state

import (
	"bytes"
	"errors"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/rules"
	"tidewater.example/tidewater/trade"
)

// The rules of trade run ahead, on the core that has fetched a write's rows, and leave a sketch. The ordered goroutine
// only checks that the sketch still holds, and fills in the position. Where it does not, as after a race for one row,
// the same rules run again in order. So the result is that of one goroutine. See journal/decisions/sketches.md.

// sketchWrite runs the rule of a write's reference, and the rules of trade. Those of governance only ever run in order.
// The position plays no part.
func sketchWrite(into *rules.Sketch, sketcher *rules.Sketcher, rows rules.Rows, c *rules.Context, roster *governance.Roster, w *entry.Write) {
	sketcher.Begin(c.Time, c.Doubt)
	sketcher.EndIn(into, judge(sketcher, rows, c.Member, c.Key, roster, w))
}

func judge(sketcher *rules.Sketcher, rows rules.Rows, member string, key uint32, roster *governance.Roster, w *entry.Write) error {
	sketcher.Concern(roster.SetOf(member))
	if w.Ref != "" {
		key := rules.AppendReferenceKey(sketcher.Room(2+len(member)+len(w.Ref)), member, w.Ref)
		if row := rows.Get(key); row != nil {
			return earlierAt(row)
		}
		sketcher.Put(key, 0).AppendPosition()
	}
	if w.Op >= entry.FirstGovernanceOp {
		return nil
	}
	return trade.Judge(sketcher, rows, member, key, roster, w)
}

// sketchAll sketches each write of trade whose rows have all been loaded. That leaves out a write which names a row
// of an earlier one in the workspace, and whose sketch would hardly ever hold.
func (w *workspace) sketchAll() {
	if w.roster == nil {
		return
	}
	w.own.all = &w.rows
	for i := range w.signed {
		s := &w.signed[i]
		w.own.filer = w.filers.has(s.member)
		for j := range s.writes {
			write := &s.writes[j]
			if w.own.rows, w.own.last = w.rowsOf(write), 0; write.Op < entry.FirstGovernanceOp && w.own.areLoaded() {
				w.sketchAhead(s, write)
			}
		}
	}
}

// sketchAhead gives up at a panic. The rows were not all fetched at one moment, so together they may break an invariant
// of the rules, and a rule may ask for a row that was not fetched. A real fault comes up again in order.
func (w *workspace) sketchAhead(s *signed, write *write) {
	defer func() {
		if !write.sketched {
			_ = recover()
		}
	}()
	sketchWrite(&write.sketch, &w.sketcher, &w.own, &rules.Context{Time: s.date, Member: s.member, Key: s.key}, w.roster, &write.Write)
	write.sketched = true
}

// deniedWork returns about how long it took to word the denials and conflicts in the sketches. A turn no longer
// measures that, and a flood of such writes must still be charged for it.
func (s *signed) deniedWork() (work time.Duration) {
	for i := range s.writes {
		if s.writes[i].sketch.Err != nil {
			work += 2 * time.Microsecond
		}
	}
	return work
}

// ownRows is the rows that were fetched for one write.
type ownRows struct {
	all   *fetchedRows
	rows  []fetchedRow
	filer bool
	last  int // the rules ask for rows nearly in the order in which they were fetched
}

var errNotFetched = errors.New("a rule asks for a row that was not fetched for its write")

func (w *workspace) rowsOf(write *write) []fetchedRow {
	return w.rows.rows[write.firstRow:][:write.rows]
}

func (o *ownRows) areLoaded() bool {
	for i := range o.rows {
		if !o.rows[i].loaded {
			return false
		}
	}
	return len(o.rows) > 0
}

func (o *ownRows) find(key []byte) *fetchedRow {
	for range o.rows {
		if row := &o.rows[o.last]; bytes.Equal(o.all.keyOf(row), key) {
			return row
		}
		if o.last++; o.last == len(o.rows) {
			o.last = 0
		}
	}
	panic(errNotFetched)
}

// Get implements rules.Rows.
func (o *ownRows) Get(key []byte) []byte { return o.all.valueOf(o.find(key)) }

// sketchHolds tells whether a write has a sketch, and the rules would make the same one at the tip.
func (m *Machine) sketchHolds(s *signed, w *write, now entry.Time) bool {
	if !w.sketched || m.txn.fetched == nil || m.txn.gathered != nil || s.space.roster != m.tip.roster || s.space.filers != m.txn.filers ||
		w.sketch.TurnsOnTime() && !w.sketch.HoldsAt(now, m.doubt(s, now)) {
		return false
	}
	own := s.space.rowsOf(w)
	for i := range own {
		if !s.space.rows.isCurrent(&own[i]) {
			return false
		}
	}
	return true
}

// placeSketch adds the changes of a sketch that holds to the log, for the next position. It returns how many bytes they take there.
func (m *Machine) placeSketch(s *signed, w *write) (total int64) {
	own, position := ownRows{all: &s.space.rows, rows: s.space.rowsOf(w)}, m.tip.size
	for i := range w.sketch.Changes {
		c := &w.sketch.Changes[i]
		var previous []byte
		var hash uint64
		var older address
		if !c.New {
			row := own.find(c.Key)
			previous, hash, older = own.all.valueOf(row), row.hash, row.version
		}
		v := c.FillKey(m.log.begin(c.MaxSize()+len(previous)), position)
		if c.New {
			hash = m.log.hash(v[versionHead:])
		}
		total += m.log.finish(c.FillValue(v, position), len(v)-versionHead, hash, previous, older)
	}
	return total
}
