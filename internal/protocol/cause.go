package protocol

import (
	"fmt"
	"maps"
	"slices"
)

// Cause is one thing that is wrong with a node.
type Cause struct {
	Code   CauseCode `json:"code"`
	Level  Level     `json:"level"`
	Detail string    `json:"detail"` // for people: what is wrong, and what to do
}

// Level says what a cause keeps a node from doing.
type Level string

// The levels.
const (
	Halted  Level = "halted"  // it could not sign a write now, so it is not ready and counts toward no margin
	Unready Level = "unready" // it signs, but no other node should be taken down yet
	Warning Level = "warning" // it works, and an operator should look
)

// CauseCode names a kind of cause. It is also a label of a metric.
type CauseCode string

// The kinds of cause.
const (
	CauseOpening        CauseCode = "opening"
	CauseAwaitsVolume   CauseCode = "awaits-volume"
	CauseRetired        CauseCode = "retired"
	CauseNotAdmitted    CauseCode = "not-admitted"
	CauseNoLeader       CauseCode = "no-leader"
	CauseOldDisk        CauseCode = "old-disk"
	CauseLostCounter    CauseCode = "lost-counter"
	CauseUnconfirmed    CauseCode = "unconfirmed"
	CauseBehind         CauseCode = "behind"
	CauseRefusing       CauseCode = "refusing"
	CauseDiskStalled    CauseCode = "disk-stalled"
	CauseStateStalled   CauseCode = "state-stalled"
	CauseCommitStalled  CauseCode = "commit-stalled"
	CauseStuck          CauseCode = "stuck"
	CauseHistoryPartial CauseCode = "history-partial"
	CauseUnanswered     CauseCode = "unanswered"
	CauseTwin           CauseCode = "twin"
	CauseBucketFailing  CauseCode = "bucket-failing"
	CauseFewKeepers     CauseCode = "few-keepers"
	CauseClockJump      CauseCode = "clock-jump"
	CauseClockLeap      CauseCode = "clock-leap"
	CauseClockHeld      CauseCode = "clock-held"
)

var levels = map[CauseCode]Level{
	CauseOpening:        Halted,
	CauseAwaitsVolume:   Halted,
	CauseRetired:        Halted,
	CauseNotAdmitted:    Halted,
	CauseNoLeader:       Halted,
	CauseOldDisk:        Halted,
	CauseLostCounter:    Halted,
	CauseUnconfirmed:    Halted,
	CauseBehind:         Halted,
	CauseRefusing:       Halted,
	CauseDiskStalled:    Halted,
	CauseStateStalled:   Halted,
	CauseCommitStalled:  Halted,
	CauseStuck:          Halted,
	CauseClockLeap:      Halted,
	CauseHistoryPartial: Unready,
	CauseUnanswered:     Warning,
	CauseTwin:           Warning,
	CauseBucketFailing:  Warning,
	CauseFewKeepers:     Warning,
	CauseClockJump:      Warning,
	CauseClockHeld:      Warning,
}

// CauseCodes returns every kind of cause, in order of name.
func CauseCodes() []CauseCode { return slices.Sorted(maps.Keys(levels)) }

// Level returns the level of every cause of this kind.
func (c CauseCode) Level() Level { return levels[c] }

// Causes is all that is wrong with a node, with the most basic first.
type Causes []Cause

// Add appends a cause.
func (c *Causes) Add(code CauseCode, format string, args ...any) {
	*c = append(*c, Cause{Code: code, Level: code.Level(), Detail: fmt.Sprintf(format, args...)})
}

// Has tells whether there is a cause of one of these kinds.
func (c Causes) Has(codes ...CauseCode) bool {
	return slices.ContainsFunc(c, func(cause Cause) bool { return slices.Contains(codes, cause.Code) })
}

// Halt tells whether the node could not sign a write now.
func (c Causes) Halt() bool {
	return slices.ContainsFunc(c, func(cause Cause) bool { return cause.Level == Halted })
}

// Ready tells whether the node commits, and another may be taken down as far as it knows.
func (c Causes) Ready() bool {
	return !slices.ContainsFunc(c, func(cause Cause) bool { return cause.Level != Warning })
}
