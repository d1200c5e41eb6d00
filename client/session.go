package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// sessionFolder holds empty files named by certified sizes, of which the largest counts. Adding a name
// and then removing smaller ones never lowers that, so processes share a profile without a lock.
const sessionFolder = "session"

// Position returns the highest position that this session has seen. No read answers from an earlier one.
func (c *Client) Position() uint64 { return max(c.seen.Load(), 1) - 1 }

// Observe carries on another session, such as a colleague's, which has seen position.
func (c *Client) Observe(position uint64) { c.observeSize(position + 1) }

func (c *Client) observeSize(size uint64) {
	for {
		if seen := c.seen.Load(); size <= seen || c.seen.CompareAndSwap(seen, size) {
			return
		}
	}
}

func (c *Client) loadSession() error {
	if c.options.Ephemeral {
		return nil
	}
	sizes, err := c.storedSizes()
	for _, size := range sizes {
		c.observeSize(size)
	}
	c.stored = c.seen.Load()
	return err
}

func (c *Client) storedSizes() ([]uint64, error) {
	files, err := os.ReadDir(c.profile.path(sessionFolder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading the session: %w", err)
	}
	var sizes []uint64
	for _, file := range files {
		if size, err := strconv.ParseUint(file.Name(), 10, 64); err == nil {
			sizes = append(sizes, size)
		}
	}
	return sizes, nil
}

// keepSession limits what a program that never closes its client can forget.
func (c *Client) keepSession() {
	for c.sleep(time.Second, nil) {
		_ = c.storeSession() // Close tries again, and reports
	}
}

func (c *Client) storeSession() error {
	seen := c.seen.Load()
	if c.options.Ephemeral || seen == c.stored {
		return nil
	}
	folder := c.profile.path(sessionFolder)
	name := func(size uint64) string { return filepath.Join(folder, strconv.FormatUint(size, 10)) }
	if err := errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(name(seen), nil, 0o600)); err != nil {
		return fmt.Errorf("storing the session: %w", err)
	}
	c.stored = seen
	sizes, err := c.storedSizes()
	for _, size := range sizes {
		if size < seen {
			_ = os.Remove(name(size)) // another process may have been quicker
		}
	}
	return err
}
