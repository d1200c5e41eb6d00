package protocol

import (
	"encoding/json"
	"time"

	"tidewater.example/tidewater/entry"
	"tidewater.example/tidewater/internal/copies"
	"tidewater.example/tidewater/merkle"
	"tidewater.example/tidewater/sig"
)

// Outlook is what a client must know to send its calls to the right node.
type Outlook struct {
	Term uint64
	// Leader is empty if the node knows of none. A node names a leader only while it can get writes to it.
	Leader    string
	Directory merkle.Hash // the hash of the committed directory
}

func (o Outlook) append(b []byte) []byte {
	return append(entry.AppendBytes(entry.AppendUint(b, o.Term), o.Leader), o.Directory[:]...)
}

func readOutlook(r *entry.Reader) Outlook {
	return Outlook{Term: r.Uint(), Leader: r.Text(entry.MaxNameLength), Directory: r.Hash()}
}

// Watch asks for a Pulse as soon as the node's outlook is not Known, or after Wait. Clients keep one
// open at every node, and so hear of a new leader at once. With no Wait it is a ping, which a node
// answers whatever its backlog. Any caller may ask, of a node in any state.
type Watch struct {
	Known Outlook
	Wait  time.Duration
}

// Append appends the call.
func (w *Watch) Append(b []byte) []byte { return appendWait(w.Known.append(b), w.Wait) }

// ParseWatch parses the body of a KindWatch call.
func ParseWatch(b []byte) (Watch, error) {
	r := entry.NewReader(b)
	w := Watch{Known: readOutlook(&r), Wait: readWait(&r)}
	return w, r.Finish("watch")
}

// Pulse answers Watch.
type Pulse struct {
	Outlook
	// Time is the node's best guess at the ledger time of a request that arrived now, not that of its last
	// entry. Clients reckon expiries from their entry node's.
	Time entry.Time
	// Crowded says that the path between the node and its leader is full. Only a client that has asked in its Hello is told.
	Crowded bool
	// Settled is the committed ledger time, as the function Settled gives it. It is 0 until requests may have extras, and unless the client has asked.
	Settled entry.Time
	// Disputed is a time that members' clocks have reached, though the voters' have fallen back. It is normally 0, and comes only with Settled.
	Disputed entry.Time
	// Trip is what the latest packets have taken between the node and its leader, there and back, in whole milliseconds. It is 0 on
	// a short link, and unless the client has asked.
	Trip time.Duration
}

// The flags with which a Pulse may end.
const (
	pulseCrowded = 1 << iota
	pulseSettled
	pulseDisputed
	pulseTrip
)

// longestPulseTrip keeps a trip within a time.Duration.
const longestPulseTrip = time.Hour

// Append appends the reply.
func (p *Pulse) Append(b []byte) []byte {
	b = append(entry.AppendTime(p.append(b), p.Time), 0)
	flags := len(b) - 1
	if p.Crowded {
		b[flags] |= pulseCrowded
	}
	if p.Settled != 0 {
		b[flags] |= pulseSettled
		if b = entry.AppendTime(b, p.Settled); p.Disputed != 0 {
			b[flags] |= pulseDisputed
			b = entry.AppendTime(b, p.Disputed)
		}
	}
	if p.Trip >= time.Millisecond {
		b[flags] |= pulseTrip
		b = entry.AppendUint(b, uint64(min(p.Trip, longestPulseTrip).Milliseconds()))
	}
	if b[flags] == 0 {
		return b[:flags]
	}
	return b
}

// ParsePulse parses the reply to a KindWatch call.
func ParsePulse(b []byte) (Pulse, error) {
	r := entry.NewReader(b)
	p := Pulse{Outlook: readOutlook(&r), Time: r.Time()}
	if r.Len() > 0 {
		flags := r.Below(2 * pulseTrip)
		if p.Crowded = flags&pulseCrowded != 0; flags&pulseSettled != 0 {
			if p.Settled = r.Time(); flags&pulseDisputed != 0 {
				p.Disputed = r.Time()
			}
		}
		if flags&pulseTrip != 0 {
			p.Trip = time.Duration(r.Below(uint64(longestPulseTrip.Milliseconds())+1)) * time.Millisecond
		}
		if flags == 0 || flags&pulseSettled != 0 && p.Settled == 0 || flags&pulseDisputed != 0 && p.Disputed == 0 || flags&pulseTrip != 0 && p.Trip == 0 {
			r.Failf("it spells out a field that is zero")
		}
	}
	return p, r.Finish("pulse")
}

// DirectoryReply proves who the nodes are, from the genesis alone. Any caller may ask, also of a retired node.
type DirectoryReply struct {
	Links     []entry.Link    `json:"links"`     // the whole lineage, up to every set that the node's newest certificate names
	Directory json.RawMessage `json:"directory"` // a governance.Directory
	Root      Inclusion       `json:"root"`      // a root entry that holds the directory's hash
	// More marks a Page that has only links.
	More bool `json:"more,omitempty"`
}

// Status is a node's own account of itself. Nothing in it is proved.
type Status struct {
	Name       string        `json:"name"`
	Role       string        `json:"role"` // voter, joiner, observer or retired
	Term       uint64        `json:"term"`
	Leader     string        `json:"leader,omitempty"`
	Confirmed  bool          `json:"confirmed"`
	Size       uint64        `json:"size"`   // entries in its log
	Commit     uint64        `json:"commit"` // entries committed
	Time       entry.Time    `json:"time"`
	Whole      bool          `json:"whole"`              // it holds all of the history, but for Accepted
	Holes      []copies.Span `json:"holes,omitempty"`    // committed entries that it cannot give with a proof
	Accepted   []copies.Span `json:"accepted,omitempty"` // entries whose loss the members have accepted
	Waiting    string        `json:"waiting,omitempty"`  // what a change of nodes waits for
	Join       *JoinStatus   `json:"join,omitempty"`
	SafeToStop bool          `json:"safe_to_stop,omitempty"` // it has retired and erased its signing key, and the voters hold its history
	Keep       string        `json:"keep,omitempty"`         // why a retired node is not yet safe to switch off
	Code       string        `json:"code,omitempty"`
	Platform   sig.PublicKey `json:"platform,omitzero"` // the key that signs its reports
	Peers      []PeerStatus  `json:"peers,omitempty"`
	Usage      Usage         `json:"usage"`
	Bucket     *BucketStatus `json:"bucket,omitempty"`

	// Supports is the highest version of apply that its release can run.
	Supports int    `json:"supports,omitempty"`
	Causes   Causes `json:"causes,omitempty"` // all that is wrong with it
	// DeniedPacks is how many packs it has no permission to open. They may hold what is in its Holes.
	DeniedPacks int `json:"denied_packs,omitempty"`
	// Checkable has, for retired nodes that it has asked for history, how many of their entries it can check against its tree.
	Checkable map[string]uint64 `json:"checkable,omitempty"`
	// Sets has the voters of the old and of the new set, while a change of nodes needs a majority of each.
	Sets [][]string `json:"sets,omitempty"`
	// Order is the fingerprint of the recovery order which it has installed, if it has one. OrderSigners are the members that signed that.
	Order        string   `json:"order,omitempty"`
	OrderSigners []string `json:"order_signers,omitempty"`
	// BearsDishonestMember says that, by its committed state, no one member can fork the ledger. Otherwise Weakness says why one can.
	BearsDishonestMember bool   `json:"bears_dishonest_member,omitempty"`
	Weakness             string `json:"weakness,omitempty"`
}

// BucketStatus is what a node has in its member's bucket.
type BucketStatus struct {
	Up        bool  `json:"up"`
	Packs     int   `json:"packs"`      // full packs in the bucket
	Bytes     int64 `json:"bytes"`      // of those
	Remote    int   `json:"remote"`     // how many of them the node has dropped from its disk
	Waiting   int   `json:"waiting"`    // full packs that the bucket lacks
	DiskBytes int64 `json:"disk_bytes"` // of history
	KeepBytes int64 `json:"keep_bytes,omitempty"`
	// Dropped is the entries of the Remote packs. A node of 0.5.0 leaves it out.
	Dropped []copies.Span `json:"dropped,omitempty"`
	// SharedForTests says that the node passes its bucket off as a disk.
	SharedForTests bool `json:"shared_for_tests,omitempty"`
}

// JoinStatus is how far a node has got with a snapshot, or with the history behind it.
type JoinStatus struct {
	Phase       string  `json:"phase"`
	Done        uint64  `json:"done"`
	Total       uint64  `json:"total"`
	SecondsLeft float64 `json:"seconds_left"`
}

// PeerStatus is what a node knows of another.
type PeerStatus struct {
	Name        string  `json:"name"`
	Match       uint64  `json:"match"`
	Up          bool    `json:"up"`
	Confirmed   bool    `json:"confirmed"`
	Whole       bool    `json:"whole"`
	RoundTripMS float64 `json:"round_trip_ms"`
	Stalled     bool    `json:"stalled,omitempty"` // at the leader: it answers, but does not store what it is sent
	Trouble     string  `json:"trouble,omitempty"` // why there is no link to it
}

// Signs tells whether the leader that gave this account could get the peer's signature now.
func (p PeerStatus) Signs() bool { return p.Up && p.Confirmed && !p.Stalled }

// Usage is what a node's process has used since it started.
type Usage struct {
	CPUSeconds  float64 `json:"cpu_seconds"`
	MemoryBytes uint64  `json:"memory_bytes"` // resident now
	PeerBytes   uint64  `json:"peer_bytes"`   // sent to other nodes
}
