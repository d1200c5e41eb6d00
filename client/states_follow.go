package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/trade"
)

// No node keeps the state that an old event left. So the client works it out, with the rules, from the document's events. A member's
// feed lacks those from before a bill reached it, and they come from the document's history.

const (
	// maxFetched and maxMarks bound the work that one document's past can cost a page of a feed: the events fetched, and those passed over.
	maxFetched = 4096
	maxMarks   = 64_000
	// tracksTogether is how many documents' pasts are fetched at once.
	tracksTogether = 64
)

var errUnfollowable = errors.New("the document's past cannot be followed")

// track is one document's part in a run of events.
type track struct {
	kind     trade.Kind
	id       string
	key      []byte
	steps    []trackStep
	done     int             // how many steps have their states
	document *trade.Followed // after those
	timeline timelineReader  // which may have some of its past at hand
}

// trackStep is an event, and the index of the document's state in its After. A drawing's state follows its credit's.
type trackStep struct {
	*Event
	slot int
}

// tracksOf makes room for the events' states, and returns their documents in order of their first events.
func tracksOf(events []Event) (tracks []*track) {
	byKey := map[string]*track{}
	add := func(e *Event, kind trade.Kind, id string) {
		key := trade.Key(kind, id)
		t := byKey[string(key)]
		if t == nil {
			t = &track{kind: kind, id: id, key: key}
			byKey[string(key)], tracks = t, append(tracks, t)
		}
		t.steps, e.After = append(t.steps, trackStep{e, len(e.After)}), append(e.After, State{})
	}
	for i := range events {
		e, details := &events[i], &events[i].Details
		kind := trade.KindOf(details.Op)
		if !details.Touches(kind, details.Document) {
			continue
		}
		if add(e, kind, details.Document); details.Drawing != "" {
			e.After = append(e.After, State{})
		}
		for _, bill := range details.Bills {
			add(e, trade.KindBill, bill.ID)
		}
		for _, bill := range details.Issued {
			add(e, trade.KindBill, bill.ID)
		}
	}
	return tracks
}

// take follows an event of the document, which is the next step or comes before it.
func (t *track) take(e *Event) error {
	if err := t.document.Follow(e.Position, e.Member, e.Time, e.Write); err != nil {
		return fmt.Errorf("%w: %w", errUnfollowable, err)
	}
	if e.Position == t.steps[t.done].Position {
		t.finishStep()
	}
	return nil
}

func (t *track) finishStep() {
	step := t.steps[t.done]
	state := stateOf(t.document)
	state.Later = t.document.History().ChangedAt > step.Position
	if step.After[step.slot] = state; t.kind == trade.KindCredit && step.Details.Drawing != "" {
		step.After[step.slot+1] = State{Drawing: t.document.Drawing(step.Details.Drawing), Later: state.Later}
	}
	t.done++
}

// follower fills in the states that events have left.
type follower struct {
	timeline timelineReader
	read     Read
	// patience, if set, is how long to wait for a part of a document's past. After that the run's remaining states are later ones.
	patience time.Duration
	gaveUp   atomic.Bool
}

// follow takes, for each track, what an earlier run has encoded of its document, or nil.
func (f *follower) follow(ctx context.Context, tracks []*track, known [][]byte) error {
	var open []*track
	for i, t := range tracks {
		if t.start(known[i]); t.done < len(t.steps) {
			open = append(open, t)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tracksTogether)
	unread := inParallel(slices.Collect(slices.Chunk(open, largeRowsTogether)), func(open []*track) error {
		keys := make([][]byte, len(open))
		for i, t := range open {
			keys[i] = t.key
		}
		rows, err := f.timeline.ledger.Get(ctx, f.read.settled(), keys...)
		if err != nil {
			group.Go(func() error { return err }) // unless a track's error has ended ctx
			return err
		}
		var lacking []trade.Mark
		for i, t := range open {
			lacking = append(lacking, t.recentGap(rows.Values[i])...)
		}
		timeline := f.timeline.withPicked(ctx, lacking)
		for i, t := range open {
			t.timeline = timeline
			group.Go(func() error { return f.finish(ctx, t, rows.Values[i]) })
		}
		return nil
	})
	return cmp.Or(group.Wait(), unread)
}

// recentGap returns the events that a row lists itself, and that the track lacks for its remaining steps.
func (t *track) recentGap(row []byte) []trade.Mark {
	history, err := trade.DecodeHistory(t.kind, row)
	if err != nil || t.isAtPresent(&history) { // finish meets the error
		return nil
	}
	steps := t.steps[t.done:]
	return slices.DeleteFunc(history.Recent(), func(m trade.Mark) bool {
		_, isStep := slices.BinarySearchFunc(steps, m.Position, func(s trackStep, position uint64) int { return cmp.Compare(s.Position, position) })
		return isStep || m.Position <= t.document.History().ChangedAt || m.Position > steps[len(steps)-1].Position
	})
}

// isAtPresent tells whether nothing but notes has happened to a bill since its next step.
func (t *track) isAtPresent(history *trade.History) bool {
	return t.kind == trade.KindBill && slices.Contains(history.Recent(), trade.Mark{Position: t.steps[t.done].Position, Version: history.Version})
}

// start takes the steps that need nothing from a node.
func (t *track) start(known []byte) {
	var err error
	if t.document, err = trade.DecodeFollowed(t.kind, t.id, known); err != nil || t.document.History().ChangedAt >= t.steps[0].Position {
		t.document = trade.NewFollowed(t.kind, t.id)
	}
	for t.done < len(t.steps) && t.document.Continues(&t.steps[t.done].Details) {
		if t.take(t.steps[t.done].Event) != nil {
			t.document = trade.NewFollowed(t.kind, t.id)
			return
		}
	}
}

// finish takes the remaining steps, given the document's row as of any later position.
func (f *follower) finish(ctx context.Context, t *track, row []byte) error {
	present, err := trade.FollowFromRow(t.kind, t.id, row)
	if err != nil {
		return badRow(err)
	}
	history := present.History()
	if t.isAtPresent(history) {
		for t.document = present; t.done < len(t.steps); t.finishStep() {
			history.ChangedAt = t.steps[t.done].Position
		}
		return nil
	}
	switch err := f.replay(ctx, t, history); {
	case err == nil:
		return nil
	case errors.Is(err, errUnfollowable), isLost(err):
	case f.patience == 0, ctx.Err() != nil:
		return err
	default:
		f.gaveUp.Store(true)
	}
	return f.finishWithLater(ctx, t, present)
}

// replay follows the document's history up to the last step.
func (f *follower) replay(ctx context.Context, t *track, history *trade.History) error {
	marks, missing, err := f.marksAhead(ctx, t, history)
	if err != nil {
		return err
	}
	var fetched []Event
	for missing := range slices.Chunk(missing, 64) {
		events, err := f.fetch(ctx, t, missing)
		if err != nil {
			return err
		}
		fetched = append(fetched, events...)
	}
	for _, mark := range marks {
		e := t.steps[t.done].Event
		if mark.Position != e.Position {
			e, fetched = &fetched[0], fetched[1:]
		}
		if err := t.take(e); err != nil {
			return err
		}
	}
	return nil
}

// marksAhead returns the events that have to be followed, which end with the last step, and those of them that are no steps.
func (f *follower) marksAhead(ctx context.Context, t *track, history *trade.History) (ahead, missing []trade.Mark, _ error) {
	reached, steps := *t.document.History(), t.steps[t.done:]
	first := reached.Events
	if t.kind == trade.KindBill { // Its notes have not all been counted, but each version has taken an event.
		first = reached.Version
	}
	const together = 256 * trade.PageEvents
	for end := min(history.Events, first+maxMarks); first < end; first += together {
		marks, err := f.timeline.marks(ctx, f.read, t.key, history, first, min(first+together, end))
		if err != nil {
			return nil, nil, err
		}
		for _, mark := range marks {
			switch {
			case mark.Position == steps[0].Position:
				steps = steps[1:]
			case mark.Position <= reached.ChangedAt, t.kind == trade.KindBill && mark.Version == reached.Version:
				continue
			case mark.Position > steps[0].Position, len(missing) == maxFetched:
				return nil, nil, errUnfollowable
			default:
				missing = append(missing, mark)
			}
			if ahead, reached.Version = append(ahead, mark), mark.Version; len(steps) == 0 {
				return ahead, missing, nil
			}
		}
	}
	return nil, nil, errUnfollowable
}

// fetch bounds the wait for old entries, which a feed can do without. They may lie in a bucket that is down.
func (f *follower) fetch(ctx context.Context, t *track, marks []trade.Mark) ([]Event, error) {
	if f.gaveUp.Load() {
		return nil, errUnfollowable
	} else if f.patience != 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, f.patience)
		defer cancel()
	}
	timeline := t.timeline
	if slices.ContainsFunc(marks, func(m trade.Mark) bool { return timeline.picked[m.Position] == nil }) { // as those on pages are
		timeline = timeline.withPicked(ctx, marks)
	}
	return timeline.events(ctx, t.kind, t.id, marks, false)
}

// finishWithLater gives the remaining steps the state that the document has now. A credit is read again with the
// steps' drawings, so that all are of one moment.
func (f *follower) finishWithLater(ctx context.Context, t *track, present *trade.Followed) error {
	for steps := range slices.Chunk(t.steps[t.done:], largeRowsTogether) {
		if t.document = present; t.kind == trade.KindCredit {
			if err := f.readCredit(ctx, t, steps); err != nil {
				return err
			}
		}
		for range steps {
			t.finishStep()
		}
	}
	return nil
}

func (f *follower) readCredit(ctx context.Context, t *track, steps []trackStep) error {
	keys := [][]byte{t.key}
	for _, step := range steps {
		if step.Details.Drawing != "" {
			keys = append(keys, trade.DrawingKey(t.id, step.Details.Drawing))
		}
	}
	rows, err := f.timeline.ledger.Get(ctx, f.read.settled(), keys...)
	if err != nil {
		return err
	}
	t.document, err = trade.FollowFromRow(t.kind, t.id, rows.Values[0])
	for i := 1; i < len(keys) && err == nil; i++ {
		_, _, number := trade.SplitKey(keys[i])
		err = t.document.AddDrawing(number, rows.Values[i])
	}
	return badRow(err)
}
