package consensus

// certifiedSize is the size of the message's certificate if Prepare found that sound and it ends
// within the entries. Otherwise it is 0.
func (m *Message) certifiedSize() uint64 {
	if m.certifiedBy == nil || m.Certificate.Size > m.Size+uint64(len(m.Entries)) {
		return 0
	}
	return m.Certificate.Size
}

// waiveCertified spares a follower the signatures of entries that are committed already, which are
// most of the cost of catching up. A majority has checked them, and is trusted for that as it is for
// a snapshot. All other rules still run.
//
// The certificate's root must be that of this node's own log followed by those entries, and its set
// still in force at the tip. That is settled before any of them is applied. If it fails, nothing is
// waived, and apply checks the signatures one by one.
func (c *Core) waiveCertified(m *Message) {
	size, position, units := m.certifiedSize(), m.Size, m.units
	for len(units) > 0 && position < c.match() {
		position, units = position+uint64(len(units[0].Entries)), units[1:]
	}
	if size <= position || m.Certificate.Set != c.log.Roster().Current.Number {
		return
	}
	tree, err := c.log.EdgeAt(position)
	if err != nil {
		return
	}
	covered := 0
	for ; covered < len(units) && tree.Size() < size; covered++ {
		for _, leaf := range units[covered].Leaves {
			tree.Append(leaf)
		}
	}
	if tree.Size() == size && tree.Root() == m.Certificate.Root {
		for _, unit := range units[:covered] {
			unit.Waive()
		}
	}
}
