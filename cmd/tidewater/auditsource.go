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
	"tidewater.example/tidewater/trade"
)

// openAudited opens what audit is given: an export, a folder of packs, or the URL of a bucket.
func openAudited(ctx context.Context, where string, role bool, g *trusted, options audit.Options) (*audit.Export, error) {
	source, isBucket := bucket.Source(bucket.OpenFolder(where, g.ID())), strings.Contains(where, "://")
	var notExport error
	if isBucket {
		b, err := bucket.Open(bucket.Settings{URL: where, Region: os.Getenv("AWS_REGION"), Role: role}, g.ID())
		if source = b; err != nil {
			return nil, wrongCall("%w", err)
		}
	} else {
		export, err := audit.OpenUnder(where, g.trust)
		if notExport = err; err == nil && (options.Since != 0 || options.Until != 0) {
			return nil, wrongCall("--since and --until need packs, since an export has no snapshots and only one certificate")
		} else if !errors.Is(err, audit.ErrNoAnchor) {
			return export, err
		}
	}
	trust, err := g.trust, error(nil)
	if options.Anchor != nil { // Its lineage spares the search, and serves for packs that begin late.
		g.complete(&options.Anchor.Lineage)
		trust, err = trust.WithAnchor(options.Anchor)
	}
	if err != nil {
		return nil, fmt.Errorf("the anchor: %w", err)
	}
	export, err := audit.OpenPacks(ctx, source, trust)
	if errors.Is(err, audit.ErrNoPacks) && isBucket {
		return nil, exitError{exitNotNow, fmt.Errorf("the bucket: %w; a node uploads one for each 262,144 entries", err)}
	} else if errors.Is(err, audit.ErrNoPacks) {
		return nil, unopenedExport(notExport)
	} else if err != nil {
		return nil, err
	}
	return export, nil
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
