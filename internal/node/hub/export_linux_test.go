package hub

// Beating tells whether the sockets are read on the beat.
func (h *Hub) Beating() bool {
	h.reader.mu.Lock()
	defer h.reader.mu.Unlock()
	return h.reader.beating
}
