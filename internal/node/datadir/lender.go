package datadir

import (
	"tidewater.example/tidewater/internal/node/ledger"
	"tidewater.example/tidewater/internal/node/platform"
)

// A node may begin with a copy of another node's data folder, and gives that folder its own label. But the log in it is
// still not the one for which this node has voted and signed. So the label goes on naming the other node, until this node
// has caught up and stamped the log itself.

// lender is the node whose stamp a log bears.
type lender struct {
	Node  string         `json:"node"`
	Stamp platform.Stamp `json:"stamp"` // zero if the log was too damaged to show it
}

// UnknownLender stands for the node from which a log has come without its labels.
const UnknownLender = "(unknown)"

// Lender returns the other node from whose data folder the log comes, or "" if the log is this node's own.
func (d *Data) Lender() string { return d.volumes.lender.Node }

// findLender returns the zero value if no label shows that the log is another node's.
func (c Config) findLender(labels map[string]sighting) (lender, error) {
	found := logLabel(labels)
	// Every release has left a label or a mark in the data folder, and one that leaves a label there has labelled the log first.
	// So a log that lacks those is a copy, and the folder's own label says nothing of it.
	copied := !labels[rootPart].present || found.Node == c.Node && found.Lender.Node == "" && found.labelled()
	if !labels[ledgerPart].present && copied && ledger.HoldsLog(c.FS, c.LedgerDir()) {
		found.label = label{Node: UnknownLender, Part: rootPart}
	}
	if !found.labelled() || found.Node == c.Node && found.Lender.Node == "" {
		return lender{}, nil
	}
	stamp, err := ledger.PeekStamp(c.FS, c.LedgerDir(), c.Ledger)
	if err != nil {
		return lender{}, err
	}
	last := found.lastToStamp(stamp)
	if last.Node == c.Node || c.Counter != nil && stamp.SameCounter(c.Counter.Last()) {
		return lender{}, nil
	}
	return last, nil
}

// lastToStamp returns whose stamp it is that the log under a label bears now.
func (l label) lastToStamp(stamp platform.Stamp) lender {
	var unknown platform.Stamp
	switch {
	case l.Lender.Node == "":
	case stamp == unknown:
		return l.Lender
	case l.Lender.Stamp == unknown || stamp.SameCounter(l.Lender.Stamp):
		return lender{l.Lender.Node, stamp}
	}
	return lender{l.Node, stamp}
}
