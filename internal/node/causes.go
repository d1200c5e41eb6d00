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
		causes.Add(protocol.CauseOpening, "%s", cmp.Or(n.unmendable(), "it is opening its stores, or mending them from its peers"))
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
	leaderlessVoter, v, counter := standing.Leader == "" && listed.Role == governance.Voter, s.lastVitals(), s.home.Settings.Platform
	switch {
	case standing.Confirmed:
		if standing.Leader != "" && s.lagging.Load() == s {
			causes.Add(protocol.CauseBehind, "it cannot answer up-to-date reads: either it is far behind leader %s, or the leader cannot reach a majority of the voters. "+
				"Check that the other voters are up, and then check this node's network and processor load", standing.Leader)
		}
	case leaderlessVoter && s.lostCounter && s.emptyDisk:
		causes.Add(protocol.CauseLostCounter, "it cannot vote, because its data folder is empty or damaged and its platform counter in %s is missing or new. "+startTheOthers+
			"If too few of them are left, stop this node and put back its latest data folder or its counter. "+
			"If both are gone, the members must sign a recovery order: see 'tidewater recover --help'", counter)
	case leaderlessVoter && s.lostCounter:
		causes.Add(protocol.CauseLostCounter, "it cannot vote, because its platform counter in %s is missing or new, and only the counter shows that its data folder is up to date. "+startTheOthers+
			"If too few of them are left, stop this node and put the counter back. If the counter is gone"+vouchForDisk, counter)
	case leaderlessVoter && v.ByMark:
		causes.Add(protocol.CauseOldDisk, "its data folder has lost entries that it may have signed, so it can only help to elect a voter that still has them. "+
			"Start all other voters: this node rejoins by itself once it has fetched those entries. "+
			"If you still have the folder that it last ran with, stop this node and put that folder back. Do not wipe any other node")
	case leaderlessVoter && v.CutShort:
		causes.Add(protocol.CauseOldDisk, "it cannot vote, because its data folder is damaged or lacks its newest entries. "+
			"Start all other voters: this node rejoins by itself once they commit without it, or once it has heard from all of them and an undamaged one has those entries. "+
			"Voters that it has yet to hear from: %s. If you still have the folder that it last ran with, stop this node and put that folder back. Do not wipe any other node. "+
			"If a voter is gone for good"+vouchForCounter, cmp.Or(strings.Join(v.Unheard, ", "), "none"))
	case standing.Leader == "" && len(v.Unheard) > 0:
		causes.Add(protocol.CauseUnconfirmed, "it cannot vote yet, because its data folder is from release 0.1.0, which did not record which node a folder belongs to. "+
			"Start all other voters: this node rejoins by itself once they commit without it, or once it has compared its entries with those of %s. "+
			"If one of those nodes is gone for good"+vouchForDisk, strings.Join(v.Unheard, ", "))
	case leaderlessVoter && v.OldDisk:
		causes.Add(protocol.CauseOldDisk, "it cannot vote, because its data folder is empty, damaged, an old copy or another node's. "+startTheOthers+
			"If too few of them are left, stop this node and put back the folder that it last ran with. Do not wipe any other node. "+
			"If that folder is gone"+vouchForCounter)
	default:
		causes.Add(protocol.CauseUnconfirmed, "it has started, and has yet to confirm that its data is up to date. Wait for it to catch up")
	}
}

// Advice that several causes share. To vouch falsely can lose saved writes, so it always comes last, and with its condition.
const (
	startTheOthers  = "Start all other voters: this node rejoins by itself once they commit without it. "
	vouchForDisk    = ", and you are sure that this is the data folder that the node last ran with, stop the node and run 'tidewater node vouch DIR --for disk'"
	vouchForCounter = ", and you are sure that this node's platform counter was not restored from a copy, stop the node and run 'tidewater node vouch DIR --for counter'"
)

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
