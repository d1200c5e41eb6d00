package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"tidewater.example/tidewater/client/internal/trail"
	"tidewater.example/tidewater/internal/files"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/receipt"
)

// Sessions, and the cursors of 0.5.0, hold only sizes. After a recovery it takes a root to tell whether the base has the same entries up to
// there, so a profile keeps the largest checkpoint that its clients have verified in each era, and a trail of earlier ones. The
// files are not synced, and a failure to write them is not reported: without them, more of what was read is in doubt.

func (p *Profile) seenPath(era string) string {
	return p.path(strings.TrimSuffix("checkpoint-"+era, "-"))
}

func (p *Profile) trailPath(era string) string {
	return p.path(strings.TrimSuffix("trail-"+era, "-"))
}

func (p *Profile) storedTrail(era string) trail.Trail {
	if p.Dir == "" {
		return nil
	}
	file, _ := os.ReadFile(p.trailPath(era)) // A missing file is an empty trail.
	stored := trail.Decode(file)
	if seen := p.storedSeen(era); seen.Size > 0 { // 0.5.0 stores only that.
		return trail.Merge(stored, trail.Trail{seen})
	}
	return stored
}

// trailOf returns the checkpoints of an era that the client or its profile has verified.
func (c *Client) trailOf(ctx context.Context, era string) (trail.Trail, error) {
	stored, err := onDisk(ctx, c.disk, func() (trail.Trail, error) { return c.profile.storedTrail(era), nil })
	return trail.Merge(stored, c.verifier.TrailOf(era)), err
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
	seen := c.verifier.LargestOf(present)
	if c.options.Ephemeral || seen == last {
		return seen
	}
	err := overwrite(c.profile.trailPath(present), trail.Merge(c.profile.storedTrail(present), c.verifier.TrailOf(present)).Encode())
	if seen.Size > c.profile.storedSeen(present).Size { // It has a fixed length, so one write replaces the whole.
		err = errors.Join(err, overwrite(c.profile.seenPath(present), fmt.Appendf(nil, "%-127s\n", protocol.JSON(seen))))
	}
	if err != nil {
		return last
	}
	return seen
}

// overwrite writes a file in place. A temporary file could vanish under a backup of the profile, and fail that.
func overwrite(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if errors.Is(err, fs.ErrPermission) && os.Remove(path) == nil { // Root has used the profile.
		file, err = os.Create(path)
	}
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Truncate(int64(len(data))), file.Close())
}
