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
func (l *Ledger) Whole() bool { return l.wholeWith(Span{}) }

// wholeWith tells whether the ledger would be whole if it had a span.
func (l *Ledger) wholeWith(span Span) bool {
	holes := &l.archive.holes
	excused := func(s Span) bool {
		loss, ok := holes.accepted.at(s.First)
		return s.First >= s.End || ok && loss.End >= s.End && len(holes.returned.within(s)) == 0
	}
	for _, hole := range l.Missing() {
		if !excused(Span{hole.First, min(hole.End, span.First)}) || !excused(Span{max(hole.First, span.End), hole.End}) {
			return false
		}
	}
	return true
}
