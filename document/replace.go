package document

import (
	"errors"
	"fmt"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/trade"
)

// MatchIssue is Match for a write that issues a bill, or several in place of others. It also returns the issue of this document.
func (d *Document) MatchIssue(w entry.Write, salt []byte) (issue trade.Event, matched *Document, err error) {
	event, _ := trade.ParseEvent(w) // one that is malformed commits to nothing
	err = fmt.Errorf("%w, since the entry issues no bill", ErrNotCompared)
	for _, issue = range event.Issues() {
		if matched, err = d.Match(issue.Write(), salt); matched != nil || !errors.Is(err, ErrMismatch) {
			break
		}
	}
	return issue, matched, err
}
