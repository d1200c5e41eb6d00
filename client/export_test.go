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
