package bench

import (
	"io/fs"
	"math"
	"path/filepath"
	"syscall"
	"time"

	"tidewater.example/tidewater/client"
)

// Cost is what a run used for each write or read, warm-up and side loads included. Nodes that did not
// last through the run are left out.
type Cost struct {
	Nodes         int     `json:"nodes"`
	NodeCPU       float64 `json:"node_cpu_s_per_million"` // all nodes together
	ClientCPU     float64 `json:"client_cpu_s_per_million"`
	ClientBytes   float64 `json:"client_wire_bytes"` // both ways, with TLS
	PeerBytes     float64 `json:"peer_wire_bytes"`   // among all nodes
	EntryBytes    float64 `json:"entry_bytes"`       // the ledger's growth, root entries included
	DiskBytes     float64 `json:"disk_bytes"`        // one node's whole folder, over all of its entries
	MostMemoryMiB uint64  `json:"node_memory_mib"`   // of the largest node, at the end
}

type usage struct {
	nodes  map[string]client.NodeStatus
	commit uint64
	cpu    time.Duration
	wire   uint64
}

// ProcessCPU returns the processor time that this process has used.
func ProcessCPU() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // fails only on a bad argument
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// usage also finds the nodes to read from.
func (s *session) usage() usage {
	u := usage{nodes: map[string]client.NodeStatus{}, cpu: ProcessCPU(), wire: s.wire.Load()}
	s.voters = nil
	if status, err := s.clients[0].Status(s.calls); err == nil {
		u.commit = status.Commit
		for _, node := range status.Nodes {
			if node.Up {
				u.nodes[node.Name] = node
			}
			if node.Up && node.Confirmed && node.Role == "voter" {
				s.voters = append(s.voters, node.Name)
			}
		}
	}
	if s.Node != "" || s.voters == nil {
		s.voters = []string{s.Node}
	}
	return u
}

func (s *session) cost(before, after usage, items int) (cost Cost) {
	if items == 0 {
		return cost
	}
	each := func(total float64) float64 { return math.Round(10*total/float64(items)) / 10 }
	var cpu, sent float64
	for name, node := range after.nodes {
		if was, ok := before.nodes[name]; ok && node.Usage.CPUSeconds >= was.Usage.CPUSeconds && node.Usage.PeerBytes >= was.Usage.PeerBytes {
			cost.Nodes++
			cpu += node.Usage.CPUSeconds - was.Usage.CPUSeconds
			sent += float64(node.Usage.PeerBytes - was.Usage.PeerBytes)
		}
		cost.MostMemoryMiB = max(cost.MostMemoryMiB, node.Usage.MemoryBytes>>20)
	}
	cost.NodeCPU, cost.ClientCPU = each(cpu*1e6), each((after.cpu-before.cpu).Seconds()*1e6)
	cost.ClientBytes, cost.PeerBytes = each(float64(after.wire-before.wire)), each(sent)
	if s.Reads || before.commit == 0 || after.commit <= before.commit {
		return cost
	}
	grown := after.commit - before.commit
	cost.EntryBytes = each(s.meanEntrySize(before.commit, grown) * float64(grown))
	if s.DataDir != "" {
		cost.DiskBytes = math.Round(float64(folderSize(s.DataDir)) / float64(after.commit))
	}
	return cost
}

// meanEntrySize samples a stretch of the ledger. It returns 0 if it cannot.
func (s *session) meanEntrySize(from, count uint64) float64 {
	const samples = 16
	var bytes, entries int
	for i := range uint64(samples) {
		span, err := s.clients[0].Entries(s.calls, client.Query{From: from + i*count/samples, Limit: int(min(500, max(1, count/samples)))})
		if err != nil {
			return 0
		}
		for _, e := range span.Entries {
			bytes, entries = bytes+len(e.Bytes), entries+1
		}
	}
	return float64(bytes) / float64(max(entries, 1))
}

func folderSize(dir string) (total int64) {
	_ = filepath.WalkDir(dir, func(_ string, file fs.DirEntry, err error) error {
		if err != nil {
			return nil // the store removes files as it goes
		}
		if info, err := file.Info(); err == nil && info.Mode().IsRegular() {
			total += info.Size()
		}
		return nil
	})
	return total
}
