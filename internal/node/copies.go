package node

import (
	"cmp"

	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/internal/protocol"
)

// checkHistory keeps a node from being ready until it holds the whole history. Until then, the next node
// to be taken down may have the last copy of some entry.
func (s *session) checkHistory(causes *protocol.Causes) {
	if wanted := s.transfers.Wanted(); len(wanted) > 0 {
		causes.Add(protocol.CauseHistoryPartial, "it still lacks entries %s of the history, so remove no other node's data", copies.Describe(wanted))
		if denied := s.data.Ledger.Denied(); denied > 0 {
			causes.Add(protocol.CauseHistoryPartial, "it may not open %d of its packs, which its log names; let the node's user read them", denied)
		}
	} else if reason := s.transfers.Unsettled(); reason != "" {
		causes.Add(protocol.CauseHistoryPartial, "%s, so remove no node's data", reason)
	}
	s.transfers.Bucket.Check(causes)
}

// addHistory says what the node holds and, if it is retired, whether the others can do without that.
func (s *session) addHistory(status *protocol.Status) {
	status.Holes, status.Accepted = s.transfers.Holes(), s.transfers.Accepted()
	status.Whole, status.Checkable = len(s.transfers.Wanted()) == 0, s.transfers.Checkable()
	status.Bucket, status.DeniedPacks = s.transfers.Bucket.Status(), s.data.Ledger.Denied()
	if !s.register.Retired(status.Name) {
		return
	}
	status.Keep = s.stillNeeded()
	status.SafeToStop = status.Keep == ""
}

// stillNeeded says why a retired node is not safe to switch off, or is empty.
func (s *session) stillNeeded() string { return cmp.Or(s.transfers.StillNeeded(), s.keyKept()) }
