package node

import (
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
	"tidewater.example/tidewater/internal/version"
)

// closedStatus is what a node knows of itself without its stores.
func (n *node) closedStatus() *protocol.Status {
	status := &protocol.Status{
		Name: n.home.Settings.Name, Role: "not admitted", Code: version.Code, Platform: n.platform.Key(),
	}
	if listed, ok := n.register.Directory().Node(status.Name); ok {
		status.Role = string(listed.Role)
	}
	if order := n.register.Installed().Order(); order != nil {
		status.Order, status.OrderSigners = n.register.Installed().Fingerprint(), order.Signers()
	}
	status.Supports, status.Causes = governance.MaxApplyVersion, n.causes()
	return status
}

func (s *session) status() *protocol.Status {
	status := s.closedStatus()
	if status.Causes.Has(protocol.CauseStuck) {
		return status // the replica would not answer
	}
	core, peers := s.pipeline.Inspect()
	health, _ := s.pipeline.Health(stallLimit) // a sample could name the sets of a change that is over
	status.Sets = health.Sets
	status.Term, status.Leader, status.Confirmed = core.Term, core.Leader, core.Confirmed
	status.Size, status.Commit, status.Waiting = core.Size, core.Commit, core.Waiting
	status.Time, status.Join = s.pipeline.Time(), s.transfers.Progress()
	s.addHistory(status)
	view := s.data.State.View()
	status.Weakness = view.Weakness()
	status.BearsDishonestMember = status.Weakness == ""
	view.Release()
	status.Usage.PeerBytes = s.mesh.SentBytes()
	for _, p := range peers {
		status.Peers = append(status.Peers, protocol.PeerStatus{
			Name: p.Name, Match: p.Match, Up: p.Up, Confirmed: p.Confirmed, Whole: p.Whole,
			RoundTripMS: float64(p.RoundTrip) / float64(time.Millisecond),
			Stalled:     slices.Contains(health.Stalled, p.Name), Trouble: s.mesh.Trouble(p.Name),
		})
	}
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		status.Usage.CPUSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	if self, err := procfs.Self(); err == nil {
		if stat, err := self.Stat(); err == nil {
			status.Usage.MemoryBytes = uint64(stat.ResidentMemory())
		}
	}
	return status
}
