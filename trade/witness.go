package trade

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
)

// Witness works out the bystanders of writes from before version 3, which left no row of them, from their bills'
// earlier entries. It remembers how far it has got with each bill, so it suits one walk forward by one goroutine.
// A nil Witness knows of no such write.
type Witness struct {
	End     uint64 // version 3 was in force by this position
	WriteAt WriteAt
	Lost    []governance.Span // whose loss the members have accepted
	Recall  *Recall

	replayed int

	seen  map[string]ownership // by bill
	notes map[string]noteRun   // by bill, the latest
}

// Anybody stands for a bystander that only a lost entry could name. It is no member's name.
const Anybody = "*"

// noteRun is a stretch of positions in which a bill did not change, so that all its notes there have the same bystanders.
type noteRun struct {
	first, end uint64
	had        ownership
}

// ownership is who had a bill, and who its title, after its entries below a position.
type ownership struct {
	end, changes     uint64
	holder, endorsee string
	unknown          error    // why an entry since the last issue or endorsement could not be read
	skipped          []uint64 // those of them whose loss is accepted
}

// Replayed returns how many earlier entries it has read.
func (x *Witness) Replayed() int {
	if x == nil {
		return 0
	}
	return x.replayed
}

// Bills returns the bills whose rows EachBystander reads for the write at a position.
func (x *Witness) Bills(position uint64, w entry.Write) (ids []string) {
	switch {
	case x == nil || position >= x.End || BystandersKey(position, w) == nil:
		return nil
	case w.Op == OpEndorse: // its author had the bill and the title
		return nil
	case KindOf(w.Op) == KindBill:
		return []string{w.Document}
	}
	e, _ := ParseEvent(w) // it was saved
	for _, named := range e.Bills {
		ids = append(ids, named.ID)
	}
	return ids
}

// EachBystander visits the bystanders of the write at a position, and perhaps members that it names or is by. get reads
// a row from any state that includes the write. It fails if it needs an entry that cannot be read, unless that
// entry's loss is accepted. Nothing waits for such an entry, and it may have given the bill to any member, so it then visits Anybody too.
func (x *Witness) EachBystander(position uint64, w entry.Write, get func(key []byte) ([]byte, error), visit func(member string)) error {
	for _, id := range x.Bills(position, w) {
		had, err := x.owners(position, w.Op, id, get)
		if err != nil {
			return err
		}
		if eachNamed(visit, had.holder, had.endorsee); len(had.skipped) > 0 {
			visit(Anybody)
		}
	}
	return nil
}

// owners returns the holder and endorsee that the write at a position found, unless it names them or is by them.
func (x *Witness) owners(position uint64, op entry.Op, id string, get func(key []byte) ([]byte, error)) (ownership, error) {
	if run := x.notes[id]; op == OpNoteBill && run.first <= position && position < run.end {
		return run.had, nil
	}
	row, err := get(BillKey(id))
	if err != nil {
		return ownership{}, err
	}
	b, err := DecodeBill(id, row)
	if err != nil {
		return ownership{}, err
	}
	// No other write ends a title, and the holder that one replaces is its author or a party to its credit.
	had, end := ownership{holder: b.Holder.Member, endorsee: b.Endorsee.Member}, b.ChangedAt+1
	err = b.VisitChanges(position+1, math.MaxUint64, get, func(next uint64) error { end = next; return errSearchEnds })
	if errors.Is(err, errSearchEnds) || err == nil && op == OpIssueBill {
		had, err = x.before(position, &b, get)
	}
	if err == nil && op == OpNoteBill {
		if x.notes == nil {
			x.notes = map[string]noteRun{}
		}
		x.notes[id] = noteRun{position, end, had}
	}
	return had, err
}

func (x *Witness) before(position uint64, b *Bill, get func(key []byte) ([]byte, error)) (ownership, error) {
	had := x.seen[b.ID]
	if had.end > position {
		had = ownership{}
	}
	if recalled := x.Recall.latest(b.ID, position); recalled.end > had.end && !slices.ContainsFunc(recalled.skipped, x.counts) {
		had = recalled
	}
	err := b.VisitChanges(had.end, position, get, func(at uint64) error {
		x.replayed++
		if member, w, err := x.WriteAt(at); err == nil {
			had.follow(member, w)
		} else if x.excuses(at) {
			had.skipped = append(had.skipped, at)
		} else {
			had.unknown = err
		}
		if had.end, had.changes = at+1, had.changes+1; had.changes%recallEvery == 0 && had.unknown == nil {
			x.Recall.keep(b.ID, had)
		}
		return nil
	})
	if err != nil {
		return had, err
	}
	if x.seen == nil {
		x.seen = map[string]ownership{}
	}
	had.end = position
	x.seen[b.ID] = had
	return had, had.unknown
}

func (x *Witness) excuses(position uint64) bool {
	return governance.Span{First: position, End: position + 1}.Within(x.Lost)
}

// counts tells whether an entry that an earlier witness skipped must not be skipped now, as when it has come back.
func (x *Witness) counts(position uint64) bool {
	_, _, err := x.WriteAt(position)
	return err == nil || !x.excuses(position)
}

// follow takes a saved write that changed the bill.
func (o *ownership) follow(signer string, w entry.Write) {
	e, _ := ParseEvent(w)
	if w.Op == OpHonour || w.Op == OpEndorse {
		o.holder = cmp.Or(e.For, signer)
	}
	if o.holder = cmp.Or(e.Holder.Member, o.holder); w.Op == OpIssueBill || w.Op == OpEndorse {
		o.endorsee, o.unknown, o.skipped = e.Endorsee.Member, nil, nil
	}
}
