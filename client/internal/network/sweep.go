package network

// Sweep gives sift the calls of each link that were open at the last sweep already, by their numbers. It forgets those that sift leaves.
func (w *Network) Sweep(sift func(old map[uint64]Waiter)) {
	for _, l := range w.openLinks() {
		old := l.oldWaiters()
		sift(old)
		for number := range old {
			l.forget(number)
		}
	}
}

// OpenCalls returns how many calls are held on all links.
func (w *Network) OpenCalls() (count int) {
	for _, l := range w.openLinks() {
		l.mu.Lock()
		count += len(l.calls)
		l.mu.Unlock()
	}
	return count
}

func (w *Network) openLinks() (links []*Link) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, n := range w.nodes {
		links = append(links, n.openLinks()...)
	}
	return links
}

func (l *Link) oldWaiters() map[uint64]Waiter {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := map[uint64]Waiter{}
	for number, call := range l.calls {
		if number <= l.swept {
			old[number] = call.waiter
		}
	}
	l.swept = l.lastCall
	return old
}
