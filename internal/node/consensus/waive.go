package consensus

import "tidewater.example/tidewater/entry"

// certifiedSize is the size of the message's certificate if Prepare found that sound and it ends
// within the entries. Otherwise it is 0.
func (m *Message) certifiedSize() uint64 {
	if m.certifiedBy == nil || m.Certificate.Size > m.end() {
		return 0
	}
	return m.Certificate.Size
}

// waiveCertified spares a follower the signatures of entries that are committed already, which are
// most of the cost of catching up. A majority has checked them, and is trusted for that as it is for
// a snapshot. All other rules still run.
//
// The certificate must be one that would commit this node's own log followed by those entries. That is
// settled before any of them is applied. So the sets that must sign are known only if they are those at
// the tip, and neither these entries nor a tail that they may replace changes them. Otherwise nothing is
// waived, and apply checks the signatures one by one.
func (c *Core) waiveCertified(m *Message) {
	size, position, units, roster := m.certifiedSize(), m.Size, m.units, c.log.Roster()
	for len(units) > 0 && position < c.match() {
		position, units = position+uint64(len(units[0].Parts().Entries)), units[1:]
	}
	if size <= position || roster.ChangedAt >= position {
		return
	}
	tree, err := c.log.EdgeAt(position)
	if err != nil {
		return
	}
	for i := range units {
		unit := units[i].Parts()
		if unit.Kind == entry.KindTransition || unit.Kind == entry.KindHandover {
			return
		}
		for _, leaf := range unit.Leaves {
			tree.Append(leaf)
		}
		if tree.Size() < size {
			continue
		}
		if tree.Size() == size && unit.Root != nil && c.certifies(m, RootEnd{size, tree.Root(), unit.Root, roster}.checkpoint()) {
			for _, covered := range units[:i+1] {
				covered.Waive()
			}
		}
		return
	}
}
