package rowlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/journal/store-prototype/direct"
	"tidewater.example/tidewater/journal/store-prototype/kv"
)

// Each flush saves a few shards of the index, each with the log's tail at that moment. A start replays the log
// from the oldest of those.
const shardsPerFlush = 2

// boundsKey is the row that holds the log's head and tail.
var boundsKey = []byte("log")

// flushJob is what must be written around one flush of the other rows.
type flushJob struct {
	tail   uint64
	first  int
	shards [shardsPerFlush][]byte
}

func shardName(i int) string { return fmt.Sprintf("%d.shard", i) }

func (s *Store) appendShard(b []byte, i int) []byte {
	size := len(s.index) / shardCount
	return binary.LittleEndian.AppendUint64(append(b, s.index[i*size:][:size]...), s.tail)
}

// beginFlush ends the page, queues a job, and returns the row that records the log's bounds.
func (s *Store) beginFlush(position uint64) (kv.Row, error) {
	err := s.endPage()
	job := <-s.spareJobs
	job.tail, job.first = s.tail, int(position/s.flushWrites*shardsPerFlush%shardCount)
	for i := range job.shards {
		job.shards[i] = s.appendShard(job.shards[i][:0], job.first+i)
	}
	s.jobs <- job
	bounds := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.head), s.tail)
	return kv.Row{Key: boundsKey, Value: bounds, Class: kv.Final}, err
}

// aroundFlush keeps the order that a crash needs: the pages, then the bounds that cover them, then shards that rest on those.
func (s *Store) aroundFlush(flush func() error) error {
	job := <-s.jobs
	defer func() { s.spareJobs <- job }()
	err := s.writePages(job.tail)
	if err == nil {
		err = flush()
	}
	for i := 0; i < len(job.shards) && err == nil; i++ {
		err = direct.Replace(s.dir, shardName(job.first+i), job.shards[i])
	}
	return err
}

func (s *Store) readShard(i int) (tail uint64, err error) {
	file, err := direct.Open(filepath.Join(s.dir, shardName(i)))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	size := len(s.index) / shardCount
	var stamp [8]byte
	_, shardErr := direct.ReadAt(file, s.index[i*size:][:size], 0)
	_, err = direct.ReadAt(file, stamp[:], int64(size))
	return binary.LittleEndian.Uint64(stamp[:]), errors.Join(shardErr, err)
}

// step is a record, as the index needs it.
type step struct {
	hash     uint64
	from, to place
}

func (s *Store) recover() error {
	bounds := []kv.Read{{Key: boundsKey}}
	if err := s.rest.Fetch(bounds); err != nil || bounds[0].Value == nil {
		return err
	}
	s.head, s.tail = binary.LittleEndian.Uint64(bounds[0].Value), binary.LittleEndian.Uint64(bounds[0].Value[8:])
	var saved [shardCount]uint64
	err := parallel(shardCount, func(i int) (err error) {
		saved[i], err = s.readShard(i)
		return err
	})
	// Each round decodes a stretch of the log on all cores, and then applies it on all cores, shard by shard.
	const share = 1024
	steps := make([][shardCount][]step, runtime.GOMAXPROCS(0))
	for start := slices.Min(saved[:]); start < s.tail && err == nil; start += share * uint64(len(steps)) {
		err = parallel(len(steps), func(part int) error {
			from := start + share*uint64(part)
			return s.decode(&steps[part], &saved, from, min(from+share, s.tail))
		})
		err = errors.Join(err, parallel(shardCount, func(i int) error {
			for part := range steps {
				for _, step := range steps[part][i] {
					if err := s.shards[i].apply(step.hash, step.from, step.to); err != nil {
						return err
					}
				}
				steps[part][i] = steps[part][i][:0]
			}
			return nil
		}))
	}
	return err
}

func (s *Store) decode(steps *[shardCount][]step, saved *[shardCount]uint64, from, to uint64) (err error) {
	var window direct.Window
	defer window.Release()
	var records []record
	for page := from; page < to && err == nil; page++ {
		records, err = s.appendRecords(records[:0], &window, page)
		for _, r := range records {
			if hash := kv.Hash(r.key); page >= saved[shardOf(hash)] {
				steps[shardOf(hash)] = append(steps[shardOf(hash)], step{hash, r.from, r.to(s.placeOf(page))})
			}
		}
	}
	return err
}

func parallel(count int, task func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range count {
		group.Go(func() error { return task(i) })
	}
	return group.Wait()
}
