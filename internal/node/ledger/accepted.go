package ledger

// AcceptLoss adds a range whose loss the members have accepted. A hole in it can still be filled,
// but no longer keeps the ledger from being whole. Any goroutine may call it.
func (l *Ledger) AcceptLoss(span Span) { l.archive.holes.accepted.set(span, true) }

// Accepted returns what AcceptLoss was given, in ascending order. The result must not be changed.
func (l *Ledger) Accepted() []Span { return l.archive.holes.accepted.list() }

// SetReturned names the accepted losses that another node has turned out to hold. They are wanted like any
// other history, for as long as that lasts. Any goroutine may call it.
func (l *Ledger) SetReturned(spans []Span) { l.archive.holes.returned.spans.Store(&spans) }

// Whole tells whether the ledger has no known hole, apart from accepted losses that have not returned. It does
// not touch the disk.
func (l *Ledger) Whole() bool {
	holes := &l.archive.holes
	for _, hole := range holes.list() {
		if loss, _ := holes.accepted.at(hole.First); !loss.contains(hole) || len(holes.returned.within(hole)) > 0 {
			return false
		}
	}
	return true
}
