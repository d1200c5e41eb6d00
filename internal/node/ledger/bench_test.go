package ledger

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/node/disk"
	"tidewater.example/tidewater/internal/node/platform"
	"tidewater.example/tidewater/merkle"
)

// commitSome appends entries of 200 bytes, and commits them under a certificate of the usual size.
func commitSome(l *Ledger, count int) {
	entries := make([][]byte, count)
	for i := range entries {
		entries[i] = littleEndian.AppendUint64(make([]byte, 192, 200), rand.Uint64())
	}
	l.Append(entries, leafHashes(entries))
	signers := slices.Repeat([]entry.Signer{{Node: "n1"}}, 4)
	l.Commit(&entry.Certificate{Checkpoint: entry.Checkpoint{Size: l.Size(), Root: l.Root()}, Signers: signers})
}

func openOnDisk(b *testing.B, dir string) *Ledger {
	l, err := Open(vfs.Default, dir, Options{})
	must(b, err)
	b.Cleanup(func() { must(b, l.Close()) })
	return l
}

// BenchmarkWrite has seven writers share one disk, each with a batch of 12 entries every half
// millisecond, or as fast as it can go. It sets the ledger beside two plain files. Try -benchtime 20000x.
func BenchmarkWrite(b *testing.B) {
	const batchBytes, writers = 2800, 7
	plainFile := func(b *testing.B, zeroed bool) func() error {
		file, err := vfs.Default.Create(filepath.Join(b.TempDir(), "file"), vfs.WriteCategoryUnspecified)
		must(b, err)
		b.Cleanup(func() { file.Close() })
		data, offset := make([]byte, batchBytes), int64(-batchBytes)
		for i := 0; zeroed && i < b.N; i++ {
			_, err := file.Write(data)
			must(b, err)
		}
		must(b, file.Sync())
		return func() error {
			offset += batchBytes
			return disk.Overwrite(file, data, offset)
		}
	}
	for _, design := range []struct {
		name string
		open func(b *testing.B) (write func() error)
	}{
		{"appending", func(b *testing.B) func() error { return plainFile(b, false) }},
		{"zeroed-beforehand", func(b *testing.B) func() error { return plainFile(b, true) }},
		{"ledger", func(b *testing.B) func() error {
			l := openOnDisk(b, b.TempDir())
			return func() error {
				commitSome(l, 12)
				return l.Write(l.Cut(platform.Stamp{}))
			}
		}},
	} {
		b.Run(design.name, func(b *testing.B) {
			var writes [writers]func() error
			for i := range writes {
				writes[i] = design.open(b)
			}
			waits := make([]time.Duration, writers*b.N)
			var running sync.WaitGroup
			b.ResetTimer()
			for i, write := range writes {
				running.Go(func() {
					for n, first := 0, time.Now(); n < b.N && !b.Failed(); n++ {
						time.Sleep(time.Until(first.Add(time.Duration(n) * 500 * time.Microsecond)))
						began := time.Now()
						if err := write(); err != nil {
							b.Error(err)
						}
						waits[i*b.N+n] = time.Since(began)
					}
				})
			}
			running.Wait()
			slices.Sort(waits)
			for name, rank := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "p999-µs": 0.999, "max-µs": 1} {
				b.ReportMetric(float64(waits[int(rank*float64(len(waits)-1))].Microseconds()), name)
			}
		})
	}
}

func BenchmarkProof(b *testing.B) {
	l := openOnDisk(b, b.TempDir())
	for range 1000 {
		commitSome(l, 1001)
		must(b, l.Write(l.Cut(platform.Stamp{})))
	}
	for name, span := range map[string]Span{"recent": {l.Size() - 1000, l.Size()}, "old": {0, l.Size() / 2}} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					position := span.First + rand.Uint64N(span.End-span.First)
					_, entryErr := l.Entry(position)
					if _, err := merkle.ProveInclusion(l, position, l.Size()); err != nil || entryErr != nil {
						b.Error(errors.Join(err, entryErr))
					}
				}
			})
		})
	}
}
