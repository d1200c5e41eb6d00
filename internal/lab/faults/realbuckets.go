package faults

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/bucket/buckettest"
	"tidewater.example/tidewater/internal/lab/faults/badbucket"
	"tidewater.example/tidewater/internal/lab/faults/record"
	"tidewater.example/tidewater/internal/node/nodedir"
)

const (
	// smallCacheBytes keeps a cache that a short run never fills from hiding the growth of the heap.
	smallCacheBytes = 32 << 20
	// memoryBound is what docs/operations.md allows a node with that cache.
	memoryBound = smallCacheBytes + 850<<20
)

var realCredentials = []string{"AWS_ACCESS_KEY_ID=" + buckettest.AccessKey, "AWS_SECRET_ACCESS_KEY=" + buckettest.Secret, "AWS_SESSION_TOKEN="}

// giveRealBucket gives a node a bucket of its own, if the run has real ones. It needs the mutex.
func (m *machines) giveRealBucket(name string) error {
	if m.real == nil {
		return nil
	} else if m.real[name] == nil {
		server, err := url.Parse(os.Getenv(buckettest.Variable))
		if err != nil || server.Host == "" {
			return fmt.Errorf("the scenario needs a real S3 server: run scripts/s3-server, and set %s to the URL that it prints", buckettest.Variable)
		}
		b, err := badbucket.NewReal(server)
		if err != nil {
			return err
		}
		m.real[name] = b
	}
	return nodedir.EditSettings(m.NodeDir(name), func(s *nodedir.Settings) {
		s.Bucket, s.CacheBytes = &nodedir.Bucket{Settings: m.real[name].Settings(), KeepBytes: 1, SharedForTests: m.keepers == nil}, smallCacheBytes
		if m.keepers[name] {
			s.Bucket.KeepBytes = 0
		}
	})
}

var realTroubles = []badbucket.Trouble{
	{BytesPerSecond: 40_000, Delay: 300 * time.Millisecond}, {Status: http.StatusServiceUnavailable}, {Delay: 10 * time.Second}, {Cut: true}, {Status: http.StatusNotFound},
}

// realBuckets has every voter's bucket turn slow or fail, and a minority of them lose all their packs. Meanwhile clients read old
// history, the leader is killed, and the members vote to replace a voter by a node whose bucket is far away. A keeper is replaced by a keeper.
func realBuckets(l *local, round int) {
	l.grow()
	if round == 0 {
		l.restartEach()
	}
	if !l.awaitDropped(2) || !l.settle() {
		return
	}
	order := l.lineUp(round%2 == 0)
	end := l.begin(record.Fault{Kind: "bad-bucket", Nodes: order})
	for i, name := range order {
		if l.real[name].Impose(realTroubles[(i+round)%len(realTroubles)]); i < l.minority() {
			l.must(l.real[name].LosePacks())
		}
	}
	stop := l.readOldHistory(order)
	time.Sleep(outlast)
	l.checkMemory()
	l.strike("kill", time.Second, l.leader)
	if l.spares() > 0 {
		leaving := []string{order[l.draw.IntN(len(order))]}
		if l.keepers[leaving[0]] {
			l.keepers[nodeName(len(l.Nodes())+1)] = true
		}
		action := l.changeOfNodes(1, leaving)
		l.real[nodeName(len(l.Nodes()))].Impose(badbucket.Trouble{Delay: 300 * time.Millisecond})
		defer l.begin(record.Fault{Kind: "replace", Nodes: leaving})()
		l.pass(action)
	}
	time.Sleep(2 * outlast)
	for _, b := range l.real {
		b.Impose(badbucket.Trouble{})
	}
	stop()
	end()
	if l.checkMemory(); l.settle() {
		l.awaitFirstPacks(l.voters)
		l.awaitDropped(2)
		l.checkMemory()
	}
}

// checkMemory holds each running node to the manual's bound, by the most that it has had resident since its start. It needs Linux.
func (l *local) checkMemory() {
	most := 0
	for _, name := range l.Nodes() {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", l.PID(name)))
		_, peak, _ := strings.Cut(string(status), "VmHWM:")
		var kibibytes int
		if _, err := fmt.Sscan(peak, &kibibytes); err != nil && l.Running(name) {
			l.Incident("the memory of %s cannot be read: %v", name, err)
		} else if kibibytes<<10 > memoryBound {
			l.Incident("%s has taken %d MiB of memory, and the bound is %d", name, kibibytes>>10, memoryBound>>20)
		}
		most = max(most, kibibytes)
	}
	l.Say("the most memory that a running node has taken is %d MiB", most>>10)
}
