// Package record is the evidence of a fault run: all that clients sent and got back, the faults
// that were in force, and the ledger that the nodes ended with. Package check judges it.
package record

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/governance"
	"tidewater.example/tidewater/merkle"
)

// Instant is a time in nanoseconds since the Unix epoch.
type Instant int64

var origin = time.Now()

// WrongStart is the kind of fault in which half of the voters or more start with wrong clocks.
const WrongStart = "wrong-start"

// Now reads a clock that starts at the wall time and never steps.
func Now() Instant { return InstantOf(time.Now()) }

// InstantOf converts a reading of time.Now to that clock. The zero time gives 0.
func InstantOf(t time.Time) Instant {
	if t.IsZero() {
		return 0
	}
	return Instant(origin.UnixNano() + int64(t.Sub(origin)))
}

// Add returns the instant d later.
func (i Instant) Add(d time.Duration) Instant { return i + Instant(d) }

// Sub returns the time since earlier.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

func (i Instant) String() string { return time.Unix(0, int64(i)).UTC().Format("15:04:05.000") }

// Fingerprint stands for bytes that are too many to keep. Zero stands for nothing. Two of ten
// million collide in about one run of 400,000, which would raise a false alarm.
type Fingerprint uint64

// FingerprintOf returns the fingerprint of a text.
func FingerprintOf(text string) Fingerprint {
	sum := sha256.Sum256([]byte(text))
	return Fingerprint(binary.BigEndian.Uint64(sum[:]))
}

// Identify returns what makes two writes the same write: the member and the body.
func Identify(member string, body []byte) Fingerprint {
	return FingerprintOf(member + "\x00" + string(body))
}

// Claim returns what a write uses up: its member's reference, or else a version of its document.
func Claim(member string, write entry.Write) Fingerprint {
	if write.Ref != "" {
		return FingerprintOf("reference\x00" + member + "\x00" + write.Ref)
	}
	return FingerprintOf(string(entry.AppendUint([]byte("version\x00"+write.Document+"\x00"), write.Version)))
}

// Result is the answer to a write.
type Result uint8

// The four answers that a write can get.
const (
	Unknown Result = iota
	Saved
	Refused
	NotNow
)

func (r Result) String() string { return [...]string{"unknown", "saved", "refused", "not now"}[r] }

// Write is one sending of a write. A duplicate is another Write with the same ID.
type Write struct {
	ID      Fingerprint
	Session int // 0 outside a session
	// Key and Value say what a read of the document must show while this write is its latest.
	Key, Value Fingerprint
	// Contested marks a write that the rules may turn down, such as one side of a race.
	Contested bool
	// Race is the Claim that a valid write races another for. One of them must win it.
	Race Fingerprint
	// Flood marks a write of a member that offers far more than its share, and so may wait or be turned away.
	Flood bool
	// Register marks a plain put whose key goes to the linearizability checker.
	Register bool
	// Region is the client's, from 1, if the run has regions.
	Region uint8
	// First marks a gateway's answer that no earlier copy had been saved.
	First        bool
	Call, Return Instant // Call is the scheduled moment, so a late sender hides no wait
	Result       Result
	Position     uint64      // if saved
	Leaf         Fingerprint // of the entry in the receipt, if saved
	AsOf         uint64      // if denied: the number of entries that are said not to hold it
	Reason       string      // if not saved
	Undecided    bool        // it is "not now" because the clocks disagree
	Attempts     []Attempt   // if it was Slow, and did not go through a gateway
}

// Slow is the wait past which the attempts at a write are kept.
const Slow = time.Second

// Attempt is one copy of a write that the SDK sent to a node.
type Attempt struct {
	Node   string  `json:"node"`
	Sent   Instant `json:"sent"`
	Ended  Instant `json:"ended,omitempty"` // 0 if it was still under way when the write ended
	Answer string  `json:"answer,omitempty"`
}

// Read is a read that got an answer.
type Read struct {
	Session      int
	Node         string // empty if the client chose
	Key, Value   Fingerprint
	Linearizable bool
	Replayed     bool // Value follows from the rules of trade, not from one Write
	Call, Return Instant
	Size         uint64 // the answer claims to be the state after this many entries
}

// Certificate is a certificate as a client first saw it.
type Certificate struct {
	Seen Instant
	entry.Certificate
}

// Proof is the Merkle part of a receipt, with the checkpoint that it leads to.
type Proof struct {
	Position uint64
	Entry    []byte
	Path     []merkle.Hash
	Size     uint64
	Root     merkle.Hash
	Rejected string // why the offline verifier turned the whole receipt down, if it did
}

// Roster is who took part, and under which rules, as a node reported it at a size.
type Roster struct {
	Size    uint64
	Members []string // in ascending order
	Voters  []string // likewise
	Rules   governance.Rules
}

// Copy is the root of the first Size entries that one node served, as hashed by the driver.
type Copy struct {
	Node string
	Size uint64
	Root merkle.Hash
}

// Fault is something done to the network. Only Down, Cut and Backlog excuse a wait.
type Fault struct {
	Kind  string      `json:"kind"`
	From  Instant     `json:"from"`
	To    Instant     `json:"to"`
	Nodes []string    `json:"nodes,omitempty"` // whom it was aimed at
	Down  []string    `json:"down,omitempty"`  // nodes that don't count as up meanwhile
	Cut   [][2]string `json:"cut,omitempty"`   // pairs that don't count as connected meanwhile
	// Backlog says that the writes which pile up during this fault, while there is no majority, may take longer
	// than the bound to be saved. Those that are submitted with the majorities up may not.
	Backlog bool `json:"backlog,omitempty"`
	// Trickle says that the links of Cut still carry a part of the load, so some write must be saved within each bound.
	Trickle bool `json:"trickle,omitempty"`
}

func (f Fault) String() string { return fmt.Sprintf("%s %v %v–%v", f.Kind, f.Nodes, f.From, f.To) }

// Incident is a failure that the driver saw for itself, such as a node that crashed unprovoked.
type Incident struct {
	At   Instant
	What string
	Late bool // all that is wrong is that an answer has not come within the bound
}

// Pressure is a sample of how busy the driver's machine was. It excuses nothing.
type Pressure struct {
	At    Instant
	Load  float64       // the one-minute load average
	Stall time.Duration // the longest that the driver itself overslept since the last sample
	Sync  time.Duration // how long it took to sync one byte beside the evidence
}

// Survey is what the links of one region did during a run with real packets. It excuses nothing.
type Survey struct {
	Region uint8
	Echoes []time.Duration // bare round trips to the nearest majority
	Mbit   float64         // the most that it sent to one other region, in a second on average
}

// Record is a whole run, or a stretch of one.
type Record struct {
	Writes       []Write
	Reads        []Read
	Certificates []Certificate
	Proofs       []Proof
	Rosters      []Roster
	Copies       []Copy
	Faults       []Fault
	Incidents    []Incident
	Pressure     []Pressure
	Denials      []Denial
	Told         []Told
	Pages        []Page
	Lists        []List
	Checkpoints  []Answer
	Audits       []Audit
	Flips        []Flip
	Surveys      []Survey
	// RoundTrip is that between any two of the Regions of the nodes, if the run has regions.
	RoundTrip time.Duration
	Regions   map[string]uint8
	// Office says that the clients of package office ran, so that their evidence must be there.
	Office bool
	// Before is the size of the ledger when the run began. Other clients wrote those entries.
	Before uint64
}

// Merge adds another stretch of the same run.
func (r *Record) Merge(other *Record) {
	r.Writes = append(r.Writes, other.Writes...)
	r.Reads = append(r.Reads, other.Reads...)
	r.Certificates = append(r.Certificates, other.Certificates...)
	r.Proofs = append(r.Proofs, other.Proofs...)
	r.Rosters = append(r.Rosters, other.Rosters...)
	r.Copies = append(r.Copies, other.Copies...)
	r.Faults = append(r.Faults, other.Faults...)
	r.Incidents = append(r.Incidents, other.Incidents...)
	r.Pressure = append(r.Pressure, other.Pressure...)
	r.Denials = append(r.Denials, other.Denials...)
	r.Told = append(r.Told, other.Told...)
	r.Pages = append(r.Pages, other.Pages...)
	r.Lists = append(r.Lists, other.Lists...)
	r.Checkpoints = append(r.Checkpoints, other.Checkpoints...)
	r.Audits = append(r.Audits, other.Audits...)
	r.Flips = append(r.Flips, other.Flips...)
	r.Surveys = append(r.Surveys, other.Surveys...)
	if other.Regions != nil {
		r.RoundTrip, r.Regions = other.RoundTrip, other.Regions
	}
	r.Office = r.Office || other.Office
	r.Before = max(r.Before, other.Before)
}
