package consensus

// TakesOld is Takes for a request of a backlog. Those leave a quarter of the log's room to new writes, which would otherwise
// find it full as often as they do.
func (c *Core) TakesOld() error {
	err := c.Takes()
	if err == nil && c.tail.bytes() > c.limits.UncommittedBytes/4*3 {
		return ErrBusy
	}
	return err
}
