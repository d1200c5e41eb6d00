package feed

import (
	"fmt"
	"strings"

	"tidewater.example/tidewater/client"
	"tidewater.example/tidewater/internal/installed"
)

// A cursor from before a recovery may have no record of what was handed out, as 0.4.0 kept none. A pipe's reader may then have
// handled any later event, and may yet mark any position. A file beside the cursor says so until a person removes it.
// It holds the last place that has surely been kept.
const unknownSuffix = ".unknown"

// noteUnrecorded is called before a cursor leaves its era.
func (r *Reader) noteUnrecorded(at place) error {
	now, _ := parsePlace(r.client.CursorAt(r.query))
	if at.feed == now.feed || !now.followsRecovery() || !at.sameFeedInAnyEra(now) {
		return nil
	}
	if handed, err := loadGiven(r.path, at); handed != nil || err != nil {
		return err
	}
	_, era, _ := strings.Cut(at.feed, "~")
	present := installed.EraOf(r.client.Order())
	if then, follows := present.Back(era); follows && len(then) < len(present) {
		at.last = min(at.last, present[len(then)].Base.Certified()-1) // Past the cursor it may have been on a fork.
	}
	r.unrecorded = &at
	return store(r.path+unknownSuffix, at.cursor())
}

// checkRecorded refuses such a cursor if its reader marks the events itself.
func (r *Reader) checkRecorded() error {
	if r.unrecorded == nil || !r.KeepCursor || r.settles {
		return nil
	}
	wayOn := r.client.CursorAt(client.Query{From: min(r.query.From, r.unrecorded.last+1), Member: r.query.Member})
	return &client.Error{Result: client.Refused, Rule: client.RulePastBase, Reason: fmt.Sprintf(
		"the members have recovered the ledger, and nothing records how far this feed had got before. "+
			"What its reader has handled from position %d on may be void: undo that, and go on from the cursor %s", r.unrecorded.last+1, wayOn)}
}

// checkNoUnknownReader returns ErrAmbiguousMark while that file is there.
func checkNoUnknownReader(path string) error {
	kept, err := readGiven(path + unknownSuffix)
	if kept == nil {
		return err
	}
	return fmt.Errorf("%w, since any position past %d may also have been handed out before the ledger was recovered. "+
		"If no reader from before the recovery still runs, remove %s", ErrAmbiguousMark, kept.newest().last, path+unknownSuffix)
}
