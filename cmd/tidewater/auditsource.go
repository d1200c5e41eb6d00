package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/bucket"
	"tidewater.example/tidewater/internal/member/audit"
	"tidewater.example/tidewater/receipt"
	"tidewater.example/tidewater/trade"
)

// openAudited opens what audit is given: an export, a folder of packs, or the URL of a bucket. The lineage of the user's anchor,
// which anchored has, spares a search in packs, and serves for those that begin late.
func openAudited(ctx context.Context, where string, role bool, g *trusted, anchored *receipt.Trust, options audit.Options) (*audit.Export, error) {
	if strings.Contains(where, "://") {
		b, err := bucket.Open(bucket.Settings{URL: where, Region: os.Getenv("AWS_REGION"), Role: role}, g.ID())
		if err != nil {
			return nil, wrongCall("%w", err)
		}
		export, err := audit.OpenPacks(ctx, b, anchored)
		if errors.Is(err, audit.ErrNoPacks) {
			err = exitError{exitNotNow, fmt.Errorf("the bucket: %w; a node uploads one for each 262,144 entries", err)}
		}
		return export, err
	}
	notExport := wrongCall("%s holds no finished export, and no packs of this ledger", where)
	if audit.HoldsExport(where) { // An anchor alone does not tell, since an auditor may keep one beside packs.
		export, err := audit.OpenUnder(where, g.trust)
		if err == nil && (options.Since != 0 || options.Until != 0) {
			return nil, wrongCall("--since and --until need packs, since an export has no snapshots and only one certificate")
		} else if !errors.Is(err, audit.ErrNoAnchor) {
			return export, err
		}
		notExport = unopenedExport(err)
	}
	export, err := audit.OpenPacks(ctx, bucket.OpenFolder(where, g.ID()), anchored)
	if errors.Is(err, audit.ErrNoPacks) {
		err = notExport
	}
	return export, err
}

// parsePeriod reads --since and --until, either of which may be empty. A day counts whole, in UTC.
func parsePeriod(sinceText, untilText string) (since, until entry.Time, err error) {
	if day, notDay := time.Parse(time.DateOnly, sinceText); notDay == nil {
		sinceText = day.Format(time.RFC3339)
	}
	if sinceText != "" {
		if since, err = trade.ParseExpiry(sinceText); err != nil {
			return 0, 0, wrongCall("--since: %w", err)
		}
	}
	if untilText != "" {
		if until, err = trade.ParseExpiry(untilText); err != nil {
			return 0, 0, wrongCall("--until: %w", err)
		} else if until < since {
			return 0, 0, wrongCall("--until is before --since")
		}
	}
	return since, until, nil
}
