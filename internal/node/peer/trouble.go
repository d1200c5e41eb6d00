package peer

// Trouble returns why there is no link to a node. It is empty if there is one, or no try has failed yet.
func (m *Mesh) Trouble(name string) string {
	if m.Shunned.has(name) {
		return errShunned.Error()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if r := m.remotes[name]; r != nil && len(r.links) > 0 {
		return ""
	}
	return m.trouble[name]
}
