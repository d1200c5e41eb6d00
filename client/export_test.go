package client

// OpenCalls returns how many calls the client still holds, on all its links.
func (c *Client) OpenCalls() (count int) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	for _, n := range c.network.nodes {
		for _, l := range n.openLinks() {
			l.mu.Lock()
			count += len(l.calls)
			l.mu.Unlock()
		}
	}
	return count
}

// NoteLosses stands for the system's counts on the connections to distant nodes.
func (c *Client) NoteLosses(packets, lost int) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	c.network.crossing.note(c.elapsed(), packets, lost)
}
