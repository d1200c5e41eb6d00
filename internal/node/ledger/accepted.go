package ledger

// AcceptLoss adds a range whose loss the members have accepted. A hole in it can still be filled,
// but no longer keeps the ledger from being whole. Any goroutine may call it.
func (l *Ledger) AcceptLoss(span Span) { l.archive.holes.accepted.set(span, true) }

// Accepted returns what AcceptLoss was given, in ascending order. The result must not be changed.
func (l *Ledger) Accepted() []Span { return l.archive.holes.accepted.list() }

// Whole tells whether the ledger has no known hole, apart from accepted losses. It does not touch the disk.
func (l *Ledger) Whole() bool {
	for _, hole := range l.Missing() {
		if loss, ok := l.archive.holes.accepted.at(hole.First); !ok || loss.End < hole.End {
			return false
		}
	}
	return true
}
