package state

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// filterPolicy is that of every table. Pebble's reads pass over the last level's filters, which are for frozenFiles.
const filterPolicy = bloom.FilterPolicy(10)

// pebbleOptions tunes Pebble for point reads of small rows. fail hears of errors in the background.
func pebbleOptions(config Config, pace *pace, fail func(error)) *pebble.Options {
	logger := &pebbleLogger{fail: fail, fatal: make(chan error, 1)}
	o := &pebble.Options{
		FS:                 pebbleFS{config.FS, logger, pace},
		FormatMajorVersion: pebble.FormatFlushableIngestExcises, // the last with row-wise blocks, which compact faster here
		DisableWAL:         true,
		CacheSize:          config.blockCacheBytes(),
		Logger:             logger,
		EventListener: &pebble.EventListener{
			BackgroundError: fail,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { fail(info.Details) },
		},
		MemTableSize:                uint64(min(32<<20, max(1<<20, config.blockCacheBytes()/4))),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       hurriedDepth, // Few reads get past the row cache, so many overlapping files cost less than merging them.
		L0StopWritesThreshold:       1000,
		LBaseMaxBytes:               512 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
		TargetByteDeletionRate:      128 << 20,
		DisableTableStats:           true,
	}
	o.TargetFileSizes[0] = 8 << 20
	o.Experimental.ReadSamplingMultiplier = -1
	o.Levels[0].FilterPolicy = filterPolicy
	o.Levels[0].BlockSize = 16 << 10
	o.Levels[0].IndexBlockSize = 256 << 10
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.EnsureDefaults()
	return o
}

// errCannotWrite marks what Pebble calls fatal: it could not write or sync its list of files.
var errCannotWrite = errors.New("the state store cannot write")

// pebbleLogger drops Pebble's diary. Its errors also come as events.
type pebbleLogger struct {
	fail  func(error)
	fatal chan error // for an open that is under way
}

func (*pebbleLogger) Infof(string, ...any)  {}
func (*pebbleLogger) Errorf(string, ...any) {}

// Fatalf must not return. Parking the goroutine lets the node stop in good order and say why.
func (l *pebbleLogger) Fatalf(format string, args ...any) {
	err := fmt.Errorf("%w: %s", errCannotWrite, fmt.Sprintf(format, args...))
	l.fail(err)
	select {
	case l.fatal <- err:
	default:
	}
	select {}
}

// openPebble returns even if Pebble parks on the way.
func openPebble(dir string, options *pebble.Options) (*pebble.DB, error) {
	var db *pebble.DB
	opened := make(chan error, 1)
	go func() {
		var err error
		db, err = pebble.Open(dir, options)
		opened <- err
	}()
	select {
	case err := <-opened:
		return db, err
	case err := <-options.Logger.(*pebbleLogger).fatal:
		return nil, err
	}
}
