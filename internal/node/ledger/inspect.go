package ledger

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// The scrub takes days to read a large archive. An inspection looks only at the names and sizes of its
// files, so the loss of one is known at once, and as one hole.
const (
	inspectPeriod = 500 * time.Millisecond
	// segmentsPerInspection bounds the cost. It covers about 10 GB, and the next one goes on from there.
	segmentsPerInspection = 256
	// namesPerInspection bounds the cost of listing the folder, which a larger archive does less often.
	namesPerInspection = 2048
	// pagedPerInspection bounds the packs whose indexes are read for keepPages, as after an upgrade.
	pagedPerInspection = 8
	// An unnamed pack is published after so many inspections, even if the log has room for more. One does not count if the
	// unnamed pack has grown by a busyShare of a log file, since that file will soon be freed.
	unnamedInspections = 4
	busyShare          = 16
)

// inspector is what one inspection leaves to the next.
type inspector struct {
	sync.Mutex
	next   uint64 // the segment to go on from
	credit int    // how many names it may list
}

// Inspect checks that the ledger's files are still there and as long as they were, looks for new ones in the archive,
// and reads a piece of the log back. What is lost is written again if memory still has it. Other history
// becomes a hole, which is saved. Unless the ledger is Inline it does this by itself, twice a second. Any
// goroutine may call it.
func (l *Ledger) Inspect() error {
	l.inspector.Lock()
	defer l.inspector.Unlock()
	failure := l.inspectVitals()
	if err := l.failed(); err != nil {
		return err
	}
	failure = cmp.Or(l.inspectArchive(), failure)
	if err := l.settle(); err != nil || !l.options.Inline {
		return cmp.Or(err, failure)
	}
	return cmp.Or(l.tidy(), failure)
}

func (l *Ledger) inspectArchive() (failure error) {
	a, i := l.archive, &l.inspector
	files, _ := a.catalog.counts()
	if i.credit += namesPerInspection; i.credit >= files {
		added, err := a.list()
		i.credit, failure = 0, cmp.Or(err, a.admitAll(added))
	}
	// Damage makes a segment untidy.
	due := slices.DeleteFunc(a.catalog.untidySegments(), func(segment uint64) bool {
		return !slices.ContainsFunc(a.catalog.list(segment), func(f *file) bool { return f.suspect.Load() })
	})
	count := a.segments() + 1 // The next may have files too.
	for range min(count, segmentsPerInspection) {
		due = append(due, count-1-i.next%count)
		i.next++
	}
	for _, segment := range due {
		failure = cmp.Or(failure, a.inspect(segment))
	}
	a.noteFitted(due)
	return cmp.Or(failure, a.keepPagesOfSome(due, pagedPerInspection))
}

// inspectVitals checks the log and the base. It stops the ledger if one of their files has been removed.
func (l *Ledger) inspectVitals() error {
	l.upkeep.Lock()
	defer l.upkeep.Unlock()
	if _, err := l.lostFiles(); l.fail(err) != nil || l.failed() != nil {
		return l.failed()
	}
	return l.checkLog(logBytesPerInspection)
}

// settle saves a base if there are new holes, which closes those that memory can fill. A node that forgot
// the others in a crash would count as a copy of what it lacks. It does the same for an unnamed pack that has waited long.
func (l *Ledger) settle() error {
	l.upkeep.Lock()
	defer l.upkeep.Unlock()
	if len(l.unnamedPacks) > 0 {
		d := l.unnamedPacks[len(l.unnamedPacks)-1]
		if d.size-d.sizeSeen < int64(l.options.LogBytes/busyShare) {
			l.unnamedSeen++
		}
		d.sizeSeen = d.size
	} else if err := l.packWholeSegment(); err != nil {
		return err
	}
	if err := l.failed(); err != nil || !l.archive.newHoles.Load() && l.unnamedSeen < unnamedInspections {
		return err
	}
	return l.fail(l.moveBase())
}
