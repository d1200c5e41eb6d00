package node

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/internal/protocol"
)

// checks find all that is wrong with a node whose stores are open. /readyz, the log, the metrics and
// 'tidewater status' all show what they add. They run several times a second, on any goroutine and perhaps
// just after the session has ended, so none may wait for the replica or touch a disk.
var checks = []func(*session, *protocol.Causes){
	(*session).checkStanding,
	(*session).checkProgress,
	(*session).checkForwarding,
	(*session).checkTwins,
	(*session).checkClock,
	(*session).checkHistory,
}

// causes returns all that is wrong with the node now.
func (n *node) causes() (causes protocol.Causes) {
	switch s, unaccepted, awaited := n.current.Load(), n.unaccepted.Load(), n.awaited.Load(); {
	case unaccepted != nil:
		causes.Add(protocol.CauseNotAdmitted, "%v", *unaccepted)
	case n.retired():
		causes.Add(protocol.CauseRetired, "it is retired")
	case awaited != nil:
		causes.Add(protocol.CauseAwaitsVolume, "%v", *awaited)
	case s == nil:
		causes.Add(protocol.CauseOpening, "it is opening its stores, or mending them from its peers")
	default:
		for _, check := range checks {
			check(s, &causes)
		}
	}
	return causes
}

// checkStanding names the first thing that keeps the node from following a leader and counting.
func (s *session) checkStanding(causes *protocol.Causes) {
	directory, standing := s.register.Directory(), s.pipeline.Standing()
	if standing.Leader == "" {
		if err := directory.CheckReport(s.mesh.Report); err != nil {
			if _, listed := directory.Node(s.home.Settings.Name); !listed {
				err = fmt.Errorf("%w. If the members have voted it in after a recovery, it needs their order: stop it, and run 'tidewater recover install'", err)
			}
			causes.Add(protocol.CauseNotAdmitted, "%v", err)
			return
		}
		causes.Add(protocol.CauseNoLeader, "it knows no leader; %s", s.describeLinks(directory))
	}
	listed, _ := directory.Node(s.home.Settings.Name)
	switch {
	case standing.Confirmed:
		if standing.Leader != "" && s.lagging.Load() == s {
			causes.Add(protocol.CauseBehind, "it is far behind leader %s, or that has no majority", standing.Leader)
		}
	case standing.Leader == "" && listed.Role == governance.Voter && s.lostCounter && s.emptyDisk:
		causes.Add(protocol.CauseLostCounter, "its data folder is empty or damaged, and its platform counter in %s is missing or new. Nothing shows what it has signed, "+
			"so it counts only once a majority commits without it. If the other voters are too few for that, stop it and put back the folder or the counter. "+
			"If both are gone, the members must sign a recovery order", s.home.Settings.Platform)
	case standing.Leader == "" && listed.Role == governance.Voter && s.lostCounter:
		causes.Add(protocol.CauseLostCounter, "its platform counter in %s is missing or new, so it cannot tell whether its data folder is current, and counts only once a majority "+
			"commits without it. If the other voters are too few for that, stop it and put the counter back. If the counter is gone and this is "+
			"the data folder that it last ran with, run 'tidewater node vouch DIR --for disk'", s.home.Settings.Platform)
	case standing.Leader == "" && listed.Role == governance.Voter && s.lastVitals().ByMark:
		causes.Add(protocol.CauseOldDisk, "its data folder has lost entries that it may have signed, so it votes only for a node that has them, and counts once it has them again. "+
			"Start the other voters, put back the folder that it last ran with if that exists, and empty no other")
	case standing.Leader == "" && listed.Role == governance.Voter && s.lastVitals().CutShort:
		causes.Add(protocol.CauseOldDisk, "its data folder is damaged or a little old, so it counts only once a majority commits without it, or once all voters are up "+
			"and a sound one has all that it has lost. Start the others, put back the folder that it last ran with if that exists, and empty no other. "+
			"If a voter is gone for good and the platform counter has not been restored, run 'tidewater node vouch DIR --for counter'. It has yet to hear from: %s", cmp.Or(strings.Join(s.lastVitals().Unheard, ", "), "nobody"))
	case standing.Leader == "" && len(s.lastVitals().Unheard) > 0:
		causes.Add(protocol.CauseUnconfirmed, "its data folder is from release 0.1.0, which does not say whose a folder is. "+
			"It counts once a majority commits without it, or once it has compared its log with those of %s. "+
			"If one of those is gone for good and this is the folder that it last ran with, run 'tidewater node vouch DIR --for disk'", strings.Join(s.lastVitals().Unheard, ", "))
	case standing.Leader == "" && listed.Role == governance.Voter && s.lastVitals().OldDisk:
		causes.Add(protocol.CauseOldDisk, "its data folder is empty, damaged, an old copy or another node's, so it counts only once a majority commits without it. "+
			"If the other voters are too few for that, put back the folder that it last ran with, and empty no other. "+
			"If that folder is gone and the platform counter has not been restored, run 'tidewater node vouch DIR --for counter'")
	default:
		causes.Add(protocol.CauseUnconfirmed, "it is not yet confirmed since its start")
	}
}

// describeLinks names the voters to which the node has no link, and why.
func (s *session) describeLinks(directory *governance.Directory) string {
	linked, lacking := s.mesh.Linked(), map[string][]string{}
	var reasons []string
	for _, peer := range directory.Nodes {
		if peer.Role == governance.Voter && peer.Name != s.home.Settings.Name && !slices.Contains(linked, peer.Name) {
			reason := cmp.Or(s.mesh.Trouble(peer.Name), "no answer")
			if lacking[reason] = append(lacking[reason], peer.Name); len(lacking[reason]) == 1 {
				reasons = append(reasons, reason)
			}
		}
	}
	if len(reasons) == 0 {
		return "it has links to all other voters"
	}
	for i, reason := range reasons {
		reasons[i] = fmt.Sprintf("%s (%s)", strings.Join(lacking[reason], ", "), reason)
	}
	return "it has no link to " + strings.Join(reasons, ", nor to ")
}

// checkProgress finds the stalls that leave a node its leader and its reads, and yet commit nothing.
func (s *session) checkProgress(causes *protocol.Causes) {
	v := s.lastVitals()
	if silent := time.Since(v.at); silent > stallLimit {
		causes.Add(protocol.CauseStuck, "it has handled no message for %v; look for a disk that hangs", silent.Round(time.Second))
		return
	}
	if v.Refusing {
		causes.Add(protocol.CauseRefusing, "it refuses the leader's entries; its log says why, and a wrong clock is the usual reason")
	}
	if v.SyncWait > stallLimit {
		causes.Add(protocol.CauseDiskStalled, "a sync has taken %v; look at the disks of its data folder and its platform's folder", v.SyncWait.Round(time.Second))
	}
	if wait := max(v.ReadWait, s.toucher.wait()); wait > stallLimit && !causes.Has(protocol.CauseDiskStalled) {
		causes.Add(protocol.CauseDiskStalled, "a read is %v overdue; look at the disks of its data folder", wait.Round(time.Second))
	}
	if wait := v.at.Sub(v.relievedAt); wait > stallLimit {
		causes.Add(protocol.CauseStateStalled, "its state store has not kept up for %v; look at the disk of its data folder", wait.Round(time.Second))
	}
	if wait := v.commitWait(); wait > stallLimit && s.pipeline.Standing().Leader != "" {
		culprits := "too few voters sign"
		if len(v.Stalled) > 0 {
			culprits = "entries are not being stored by " + strings.Join(v.Stalled, ", ")
		}
		causes.Add(protocol.CauseCommitStalled, "an entry has waited %v to commit: %s", wait.Round(time.Second), culprits)
	} else if v.LeaderStalls {
		causes.Add(protocol.CauseCommitStalled, "writes wait at leader %s, and get nowhere; its own status says why", s.pipeline.Standing().Leader)
	}
}

// checkForwarding finds a leader, or a link, that passes over this node's clients.
func (s *session) checkForwarding(causes *protocol.Causes) {
	if wait := s.server.Unanswered(); wait > time.Second {
		causes.Add(protocol.CauseUnanswered, "for %v leader %s has taken none of the writes that it forwards, while others commit",
			wait.Round(time.Second), s.pipeline.Standing().Leader)
	}
}
