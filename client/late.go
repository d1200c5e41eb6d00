package client

import (
	"context"
	"slices"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/trade"
)

// LateNote ends the description of an event whose drawing was presented after its credit's expiry.
const LateNote = " (presented late)"

// largeRowsTogether is how many drawings fit in one answer, though each lists trade.MaxBills bills.
const largeRowsTogether = protocol.MaxPageSize / (trade.MaxBills * 2 * entry.MaxDocumentLength)

// lateAmong returns the positions of the events whose drawings are late. No entry says that, since the rules
// find it out. It never changes, so any node that has reached the session can tell.
func (r timelineReader) lateAmong(ctx context.Context, read Read, events []Event) (map[uint64]bool, error) {
	events = slices.DeleteFunc(slices.Clone(events), func(e Event) bool { return e.Details.Drawing == "" })
	late := map[uint64]bool{}
	for events := range slices.Chunk(events, largeRowsTogether) {
		keys := make([][]byte, len(events))
		for i, e := range events {
			keys[i] = trade.DrawingKey(e.Details.Document, e.Details.Drawing)
		}
		rows, err := r.ledger.Get(ctx, read.settled(), keys...)
		if err != nil {
			return nil, err
		}
		for i, value := range rows.Values {
			drawing, err := trade.DecodeDrawing("", "", value)
			if err != nil {
				return nil, badRow(err)
			}
			late[events[i].Position] = drawing.Late
		}
	}
	return late, nil
}

// findIfLate completes a presentation that is saved. "Not late" lets a bank pay, so it is never a default.
func (s actionSaver) findIfLate(ctx context.Context, done *Done) error {
	late, err := s.timeline.lateAmong(ctx, Read{}, []Event{{Position: done.Position, Details: done.Event}})
	if err != nil {
		return savedButUnread(ctx, done.Saved, "whether the drawing is late", err)
	}
	done.Late = late[done.Position]
	return nil
}

// findLate notes which of a span's events are of late drawings.
func (c *Client) findLate(ctx context.Context, node string, span *Span) (err error) {
	var events []Event
	for _, e := range span.Entries {
		if !e.isOfCredit() {
			continue
		}
		if event, err := e.Event(); err == nil && event.Details.Drawing != "" { // the span's reader meets the error itself
			events = append(events, event)
		}
	}
	span.late, err = c.timeline().lateAmong(ctx, Read{Node: node}, events)
	return err
}

func (e Entry) isOfCredit() bool {
	_, body, err := entry.ParseHeader(e.Bytes)
	if err != nil {
		return false
	}
	w, err := entry.ParseWrite(body)
	return err == nil && w.Op < entry.FirstGovernanceOp && trade.KindOf(w.Op) == trade.KindCredit
}

func (e *Event) markLate(late map[uint64]bool) {
	if e.Late = late[e.Position]; e.Late {
		e.Description += LateNote
	}
}
