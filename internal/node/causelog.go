package node

import (
	"log/slog"
	"time"

	"tidewater.example/tidewater/internal/protocol"
)

const (
	// Starts and elections are over sooner than this, and deserve no warning.
	logCauseAfter = time.Second
	// A cause that comes back within this time never ended, so one that flickers is logged once.
	forgetCauseAfter = 3 * time.Second
)

// causeLog says once that a cause has begun, and once that it is over.
type causeLog struct {
	log  *slog.Logger
	seen map[protocol.CauseCode]*sighting
}

type sighting struct {
	first, last time.Time
	logged      bool
}

func (l causeLog) note(causes protocol.Causes, now time.Time) {
	for _, cause := range causes {
		seen := l.seen[cause.Code]
		if seen == nil {
			seen = &sighting{first: now}
			l.seen[cause.Code] = seen
		}
		if seen.last = now; seen.logged || now.Sub(seen.first) < logCauseAfter || cause.Code == protocol.CauseRetired {
			continue
		}
		message := "not ready"
		if cause.Level == protocol.Warning {
			message = "needs attention"
		}
		l.log.Warn(message, "cause", cause.Code, "detail", cause.Detail)
		seen.logged = true
	}
	for code, seen := range l.seen {
		if now.Sub(seen.last) >= forgetCauseAfter {
			if delete(l.seen, code); seen.logged {
				l.log.Info("trouble is over", "cause", code, "lasted", seen.last.Sub(seen.first).Round(time.Second), "ready", causes.Ready())
			}
		}
	}
}
