package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// Sessions and cursors hold only sizes. After a recovery it takes a root to tell whether the base has the same entries up to
// there, so a profile keeps the largest checkpoint that its clients have verified in each era. The file is not synced, and a failure
// to write it is not reported: without it, a place near the end of the base is only in doubt.

func (p *Profile) seenPath(era string) string {
	return p.path(strings.TrimSuffix("checkpoint-"+era, "-"))
}

// storedSeen returns zero if the file is missing or torn.
func (p *Profile) storedSeen(era string) (seen merkle.Prefix) {
	if p.Dir == "" || files.ReadJSON(p.seenPath(era), &seen) != nil {
		return merkle.Prefix{}
	}
	return seen
}

// StoredCheckpoint returns the largest checkpoint that a profile has verified under a trust, or zero. It asks no node.
func StoredCheckpoint(p *Profile, trust *receipt.Trust) merkle.Prefix {
	return p.storedSeen(era(trust))
}

// seen returns the largest checkpoint of an era that the client or its profile has verified. With an error, it is the client's own.
func (c *Client) seen(ctx context.Context, era string) (merkle.Prefix, error) {
	stored, err := onDisk(ctx, c.disk, func() (merkle.Prefix, error) { return c.profile.storedSeen(era), nil })
	if own := c.verifier.LargestOf(era); own.Size >= stored.Size {
		return own, err
	}
	return stored, nil
}

// storeSeen brings the profile's file up to date. It takes and returns the checkpoint that it dealt with last.
func (c *Client) storeSeen(last merkle.Prefix) merkle.Prefix {
	present := era(c.Order())
	seen, path := c.verifier.LargestOf(present), c.profile.seenPath(present)
	if c.options.Ephemeral || seen == last || seen.Size <= c.profile.storedSeen(present).Size {
		return seen
	}
	// One write of a fixed length replaces the whole. A temporary file could vanish under a backup of the profile, and fail that.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if errors.Is(err, fs.ErrPermission) && os.Remove(path) == nil { // Root has used the profile.
		file, err = os.Create(path)
	}
	if err != nil {
		return last
	}
	if _, err = fmt.Fprintf(file, "%-127s\n", protocol.JSON(seen)); errors.Join(err, file.Close()) != nil {
		return last
	}
	return seen
}
